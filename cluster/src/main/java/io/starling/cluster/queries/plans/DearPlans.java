package io.starling.cluster.queries.plans;

import io.starling.api.v1.DearQuery;
import io.starling.api.v1.GatewayStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Knows which plans cost most, at the gateway and at the hosts. */
final class DearPlans {
    private static final long HALVING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A byte of traffic takes about 2 ns, and the counts hold about 0.75 s of it. */
    private static final double LOAD_PER_BYTE = 2e-9 / 0.75;

    private static final double LEAST_NAMED_LOAD = 0.002;
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MOST_NAMED = 5;

    /** A part's id, and the share of the gateway's thread that its changes take. */
    record Cost(long part, double load) {}

    private record Note(double load, long nanos) {}

    private final PartTable table;
    private final Map<Plan, Note> notes = new LinkedHashMap<>();
    private long halvedNanos;

    DearPlans(PartTable table, long nowNanos) {
        this.table = table;
        halvedNanos = nowNanos;
    }

    void note(Plan plan, double load, long nowNanos) {
        if (!plan.once) {
            notes.merge(plan, new Note(load, nowNanos), (old, next) -> old.load > 2 * next.load ? old : next);
            if (notes.size() > MOST_NAMED) {
                notes.remove(Collections.min(notes.keySet(), byLoad()));
            }
        }
    }

    void tick(long nowNanos) {
        notes.entrySet()
                .removeIf(note -> note.getKey().state() == Plan.State.IDLE
                        || (note.getKey().state() != Plan.State.RESTING
                                && nowNanos - note.getValue().nanos > MEMORY_NANOS));
        if (nowNanos - halvedNanos >= HALVING_NANOS) {
            halvedNanos = nowNanos;
            for (int slot = 0; slot < table.slots(); slot++) {
                if (loadAt(slot) > LEAST_NAMED_LOAD) {
                    note(table.plan(slot), loadAt(slot), nowNanos);
                }
                table.halveTraffic(slot);
            }
        }
    }

    /** The parts that take any of the gateway's thread, dearest first. */
    List<Cost> atGateway() {
        List<Cost> costs = new ArrayList<>();
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.traffic(slot) > 0) {
                costs.add(new Cost(table.id(slot), loadAt(slot)));
            }
        }
        costs.sort(Comparator.comparingDouble(Cost::load).reversed());
        return costs;
    }

    void describe(GatewayStatus.Builder status) {
        notes.keySet().stream()
                .filter(plan -> plan.state() != Plan.State.IDLE)
                .sorted(byLoad().reversed())
                .forEach(plan -> status.addDearest(DearQuery.newBuilder()
                        .setName(plan.name())
                        .setBusy(loadOf(plan))
                        .setResting(
                                plan.state() == Plan.State.RESTING && plan.trouble != null
                                        ? plan.trouble.describe()
                                        : "")));
    }

    private double loadAt(int slot) {
        return table.traffic(slot) * LOAD_PER_BYTE;
    }

    private Comparator<Plan> byLoad() {
        return Comparator.comparingDouble(this::loadOf);
    }

    private double loadOf(Plan plan) {
        Note note = notes.get(plan);
        return note == null ? 0 : note.load;
    }
}
