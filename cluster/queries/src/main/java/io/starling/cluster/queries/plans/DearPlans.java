package io.starling.cluster.queries.plans;

import io.starling.api.v1.DearQuery;
import io.starling.api.v1.GatewayStatus;
import io.starling.index.QueryCost;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Knows which plans cost most, at the gateway and at the hosts. Nearest queries that differ only in their place may be
 * dear together though none is alone, and one of them then stands for all.
 */
final class DearPlans {
    private static final long HALVING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A byte of traffic takes about 2 ns, and the counts hold about 0.75 s of it. */
    static final double LOAD_PER_BYTE = 2e-9 / 0.75;

    private static final double LEAST_NAMED_LOAD = 0.002;

    /** One part is looked at for this much load, so cheap ones are hardly read. */
    private static final double LOAD_PER_SAMPLE = LEAST_NAMED_LOAD / 4;

    static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** So many of a mirror's guests can be shed at a time. */
    private static final int MOST_DEAR_GUESTS = 2000;

    /** The share of the gateway's thread that a guest takes, or the changes of the part with this id. */
    record Cost(Plan plan, long part, double load) {}

    private record Note(double load, double queries, long nanos) {}

    /** The plans with one search, as far as a sample has met them. */
    private static final class Kind {
        final Plan example;
        double load;
        double queries;

        Kind(Plan example) {
            this.example = example;
        }
    }

    private final PartTable table;
    private final List<Mirror> mirrors;
    private final Map<Plan, Note> notes = new LinkedHashMap<>();
    private long halvedNanos;

    DearPlans(PartTable table, List<Mirror> mirrors, long nowNanos) {
        this.mirrors = mirrors;
        this.table = table;
        halvedNanos = nowNanos;
    }

    void note(Plan plan, double load, long nowNanos) {
        note(plan, new Note(load, 1, nowNanos));
    }

    private void note(Plan plan, Note note) {
        if (!plan.once) {
            notes.merge(plan, note, (old, next) -> old.load > 2 * next.load ? old : next);
            if (notes.size() > Plans.MOST_NAMED) {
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
            notes.values().removeIf(note -> note.queries > 1);
            for (Kind kind : sampleAndHalve()) {
                if (kind.load > LEAST_NAMED_LOAD) {
                    note(kind.example, new Note(kind.load, Math.rint(kind.queries), nowNanos));
                }
            }
            for (Cost cost : ofGuests(Plans.MOST_NAMED)) {
                if (cost.load > LEAST_NAMED_LOAD) {
                    note(cost.plan, cost.load, nowNanos);
                }
            }
        }
    }

    /** The share of the gateway's thread that all guests take, and the changes of all parts. */
    double totalAtGateway() {
        return IntStream.range(0, table.slots()).mapToDouble(this::loadAt).sum()
                + mirrors.stream()
                                .mapToLong(mirror -> mirror.index.queryNanosPerSecond())
                                .sum()
                        / 1e9;
    }

    /** What is dear for the gateway's thread, dearest first. A mirror's source is not, since it serves many. */
    List<Cost> atGateway() {
        List<Cost> costs = ofGuests(MOST_DEAR_GUESTS);
        for (int slot = 0; slot < table.slots(); slot++) {
            if (loadAt(slot) >= QueryCost.DEAR_NANOS_PER_SECOND / 1e9 && !(table.plan(slot) instanceof MirrorSource)) {
                costs.add(new Cost(table.plan(slot), table.id(slot), loadAt(slot)));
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
                        .setOthersLikeIt((int) Math.max(0, Objects.requireNonNull(notes.get(plan)).queries - 1))
                        .setResting(
                                plan.state() == Plan.State.RESTING && plan.trouble != null
                                        ? plan.trouble.describe()
                                        : "")));
    }

    private List<Cost> ofGuests(int mostOfEach) {
        List<Cost> costs = new ArrayList<>();
        for (Mirror mirror : mirrors) {
            for (QueryCost cost : mirror.index.dearest(mostOfEach)) {
                Plan guest = mirror.guests.readerOf(cost.tag());
                if (guest != null) {
                    costs.add(new Cost(guest, 0, cost.nanosPerSecond() / 1e9));
                }
            }
        }
        return costs;
    }

    private Collection<Kind> sampleAndHalve() {
        Map<Object, Kind> kinds = new LinkedHashMap<>();
        double passed = 0;
        for (int slot = 0; slot < table.slots(); slot++) {
            double load = loadAt(slot);
            table.halveTraffic(slot);
            passed += Math.min(load, LOAD_PER_SAMPLE);
            if (passed >= LOAD_PER_SAMPLE && load > 0) {
                passed -= LOAD_PER_SAMPLE;
                Plan plan = table.plan(slot);
                Kind kind = kinds.computeIfAbsent(
                        plan.search.isNearest() ? plan.search.encoded : plan, same -> new Kind(plan));
                double parts = Math.max(1, LOAD_PER_SAMPLE / load);
                kind.load += parts * load;
                kind.queries += parts / activeParts(plan, slot);
            }
        }
        return kinds.values();
    }

    private int activeParts(Plan plan, int sampled) {
        int active = 0;
        for (int part = plan.firstPart; part != PartTable.NONE; part = table.next(part)) {
            active += part == sampled || table.traffic(part) > 0 ? 1 : 0;
        }
        return active;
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
