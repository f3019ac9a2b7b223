package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;

import io.starling.client.StandingQuery;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the clients of a {@link City} wait for, as the bench measures it, in one span of time after another. */
final class Waits {
    /**
     * Times are in milliseconds.
     *
     * @param staleSeconds the seconds for which queries were stale, summed over them
     * @param unapplied of the sampled writes
     */
    record Figures(
            long freshP50,
            long freshP99,
            long ackP99,
            long longestWrite,
            long longestStale,
            double staleSeconds,
            int applied,
            int unapplied) {}

    private record Pair(long dueNanos, long snapshot, StandingQuery query) {}

    private final World world;
    private final List<Pair> waiting = new ArrayList<>();
    private final List<Long> freshNanos = new ArrayList<>();
    private final List<Long> ackNanos = new ArrayList<>();
    private final Map<StandingQuery, Long> staleSinceNanos = new HashMap<>();
    private long startNanos;
    private long longestStaleNanos;
    private long staleNanos;
    private int unapplied;
    private long newestApplied;

    Waits(World world) {
        this.world = world;
        poll();
    }

    /** Takes a write that was applied, and a query that should now show it. */
    void onApplied(long dueNanos, long snapshot, StandingQuery query) {
        ackNanos.add(world.nanos() - dueNanos);
        newestApplied = Math.max(newestApplied, snapshot);
        if (query.version() > 0) {
            waiting.add(new Pair(dueNanos, snapshot, query));
        }
    }

    void onUnapplied() {
        unapplied++;
    }

    void onStale(StandingQuery query, boolean stale) {
        if (stale) {
            staleSinceNanos.put(query, world.nanos());
        } else {
            countSpell(staleSinceNanos.remove(query));
        }
    }

    boolean anyStale() {
        return !staleSinceNanos.isEmpty();
    }

    /** The snapshot of the newest write that was applied. */
    long newestApplied() {
        return newestApplied;
    }

    boolean anyStaleBefore(long snapshot) {
        return staleSinceNanos.keySet().stream().anyMatch(query -> query.exactThrough() < snapshot);
    }

    /** Ends a span and begins the next. What still waits counts in both. */
    Figures take() {
        staleSinceNanos.values().forEach(this::countSpell);
        waiting.forEach(pair -> freshNanos.add(world.nanos() - pair.dueNanos));
        var figures = new Figures(
                percentile(freshNanos, 0.5),
                percentile(freshNanos, 0.99),
                percentile(ackNanos, 0.99),
                percentile(ackNanos, 1),
                longestStaleNanos / 1_000_000,
                staleNanos / 1e9,
                ackNanos.size(),
                unapplied);
        freshNanos.clear();
        ackNanos.clear();
        startNanos = world.nanos();
        longestStaleNanos = 0;
        staleNanos = 0;
        unapplied = 0;
        return figures;
    }

    private void countSpell(long sinceNanos) {
        long spellNanos = world.nanos() - Math.max(sinceNanos, startNanos);
        longestStaleNanos = Math.max(longestStaleNanos, spellNanos);
        staleNanos += spellNanos;
    }

    private void poll() {
        world.after(millis(2), this::poll);
        waiting.removeIf(
                pair -> pair.query.exactThrough() >= pair.snapshot && freshNanos.add(world.nanos() - pair.dueNanos));
    }

    private static long percentile(List<Long> nanos, double share) {
        nanos.sort(null);
        return nanos.isEmpty() ? -1 : nanos.get((int) (share * (nanos.size() - 1))) / 1_000_000;
    }
}
