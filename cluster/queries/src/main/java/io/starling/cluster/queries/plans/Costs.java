package io.starling.cluster.queries.plans;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Estimates what a plan takes, in cores: at the gateway by the bytes of its changes, and at a host by what that has
 * measured. Hosts tell that only of their dearest parts.
 */
public final class Costs {
    private record Measure(double load, long nanos) {}

    private final PartTable table;

    /** By the part's id. */
    private final Long2ObjectOpenHashMap<Measure> atHosts = new Long2ObjectOpenHashMap<>();

    Costs(PartTable table) {
        this.table = table;
    }

    public double of(Plan plan) {
        if (plan.isResting() && plan.trouble != null) {
            return plan.trouble.measuredLoad;
        }
        double cores = plan.mirror == null ? 0 : plan.mirror.guests.loadOf(plan);
        for (int part = plan.firstPart; part != PartTable.NONE; part = table.next(part)) {
            Measure measure = atHosts.get(table.id(part));
            cores += table.traffic(part) * DearPlans.LOAD_PER_BYTE + (measure == null ? 0 : measure.load);
        }
        return cores;
    }

    void onDear(long part, double load, long nowNanos) {
        atHosts.put(part, new Measure(load, nowNanos));
    }

    void tick(long nowNanos) {
        atHosts.values().removeIf(measure -> nowNanos - measure.nanos > DearPlans.MEMORY_NANOS);
    }
}
