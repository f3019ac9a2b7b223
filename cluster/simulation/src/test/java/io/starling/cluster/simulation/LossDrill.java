package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.Watch;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Violation.Promise;
import java.util.List;

/** Bounds how long the other gateways' queries stay stale when a whole cluster loses some nodes without a word. */
final class LossDrill {
    private static final long BETWEEN_PROGRESS_NANOS = millis(100);

    private final World world;
    private final List<String> victims;
    private final List<WatchSession> sessions;
    private final long startNanos;
    private long excusedNanos;

    /** Each gateway gets a query for the whole fleet, and so many others. */
    LossDrill(Cluster cluster, Inputs inputs, History history, List<String> victims, int others) {
        this.world = cluster.world;
        this.victims = victims;
        startNanos = world.nanos();
        sessions = cluster.servingGateways().stream()
                .filter(gateway -> !victims.contains(gateway.machine.name()))
                .map(gateway -> new WatchSession(gateway, world, history))
                .toList();
        for (WatchSession session : sessions) {
            for (int i = 0; i <= others; i++) {
                session.watch(Watch.newBuilder()
                        .setName("q" + i)
                        .setVersion(1)
                        .setQuery(i == 0 ? Inputs.everything() : inputs.query())
                        .build());
            }
            session.ping();
        }
    }

    boolean ready() {
        return sessions.stream().allMatch(session -> session.freshSince(startNanos));
    }

    int gateways() {
        return sessions.size();
    }

    /** A stale spell that has begun counts only from now. */
    void excuseSoFar() {
        excusedNanos = world.nanos();
    }

    /** Watches for so long, and then until every query is fresh again. Returns the longest stale spell. */
    long watch(long leastNanos, long limitNanos) {
        long longestNanos = 0;
        long endNanos = world.nanos() + leastNanos;
        while (world.nanos() < endNanos
                || sessions.stream().anyMatch(session -> session.staleNanos() > BETWEEN_PROGRESS_NANOS)) {
            world.runFor(millis(10));
            for (WatchSession session : sessions) {
                long staleNanos = Math.min(session.staleNanos(), world.nanos() - excusedNanos);
                longestNanos = Math.max(longestNanos, staleNanos);
                if (staleNanos > limitNanos) {
                    throw new Violation(
                            Promise.PROGRESS,
                            "after the loss of %s, stale for over %d ms at %d ms: %s"
                                    .formatted(victims, limitNanos / 1_000_000, world.nanos() / 1_000_000, session));
                }
            }
        }
        sessions.forEach(WatchSession::close);
        return longestNanos;
    }

    /** Watches for so long, in which no query may be called stale even once. */
    void requireFresh(long nanos) {
        sessions.forEach(session -> session.staleMarks = 0);
        watch(nanos, BETWEEN_PROGRESS_NANOS);
        if (sessions.stream().anyMatch(session -> session.staleMarks > 0)) {
            throw new Violation(Promise.PROGRESS, "some queries were stale, because of " + victims);
        }
    }

    @Override
    public String toString() {
        return sessions.toString();
    }
}
