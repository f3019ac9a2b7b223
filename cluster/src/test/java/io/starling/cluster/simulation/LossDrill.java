package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.Watch;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Violation.Promise;
import java.util.List;

/** Loses one node of a whole cluster without a word, and bounds how long the other gateways' queries stay stale. */
final class LossDrill {
    private static final int QUERIES = 3;

    private final Cluster cluster;
    private final World world;
    private final String victim;
    private final List<WatchSession> sessions;
    private final long startNanos;

    LossDrill(Cluster cluster, Inputs inputs, History history, String victim) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.victim = victim;
        startNanos = world.nanos();
        sessions = cluster.servingGateways().stream()
                .filter(gateway -> !gateway.machine.name().equals(victim))
                .map(gateway -> new WatchSession(gateway, world, history))
                .toList();
        for (WatchSession session : sessions) {
            for (int i = 0; i < QUERIES; i++) {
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

    /** Watches from the loss until a while after every query is fresh again. */
    void watch() {
        long limitNanos = millis(cluster.names().size() == 3 ? 3_000 : 1_000);
        long endNanos = world.nanos() + millis(1_500);
        while (world.nanos() < endNanos || sessions.stream().anyMatch(session -> session.staleNanos() > millis(100))) {
            world.runFor(millis(10));
            for (WatchSession session : sessions) {
                if (session.staleNanos() > limitNanos) {
                    throw new Violation(
                            Promise.PROGRESS,
                            "after the loss of %s, stale for over %d ms at %d ms: %s"
                                    .formatted(victim, limitNanos / 1_000_000, world.nanos() / 1_000_000, session));
                }
            }
        }
        sessions.forEach(WatchSession::close);
    }

    @Override
    public String toString() {
        return sessions.toString();
    }
}
