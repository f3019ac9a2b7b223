package io.starling.cluster.simulation;

import io.starling.api.v1.Query;
import io.starling.api.v1.Watch;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A subscriber that keeps a few standing queries, changes them, reads slowly at times, and reconnects. */
final class Rider {
    private final Cluster cluster;
    private final Inputs inputs;
    private final History history;
    private final SplittableRandom random;
    private final int names;
    private final Map<String, Watch> watches = new TreeMap<>();
    private @Nullable WatchSession session;
    private long version;

    Rider(Cluster cluster, Inputs inputs, History history) {
        this.cluster = cluster;
        this.inputs = inputs;
        this.history = history;
        this.random = cluster.world.random().split();
        // Hundreds of queries on one spot make the cluster mirror a region.
        boolean crowd = random.nextInt(200) == 0;
        this.names = crowd ? 400 : random.nextInt(1, inputs.scarce == null ? 10 : 30);
        Query shared = inputs.query();
        for (int i = 0; i < names; i++) {
            Watch watch = revise("q" + i);
            if (crowd) {
                watches.put(watch.getName(), watch.toBuilder().setQuery(shared).build());
            }
        }
    }

    /** Reconnects if it must, or in its own time if it is pointed elsewhere, and pings. */
    void keepUp() {
        if (session == null || session.broken() || (cluster.isUnlisted(session.gateway) && random.nextInt(4) == 0)) {
            reconnect();
        }
        if (session != null) {
            session.ping();
        }
    }

    void act() {
        if (session == null || session.broken()) {
            return;
        }
        String name = "q" + random.nextInt(names);
        int choice = random.nextInt(40);
        if (choice == 0) {
            reconnect();
        } else if (choice < 3 || (session.slow && choice < 16)) {
            session.slow = !session.slow;
        } else if (choice < 8) {
            watches.remove(name);
            session.unwatch(name);
        } else {
            session.watch(revise(name));
        }
    }

    void readQuickly() {
        if (session != null) {
            session.slow = false;
        }
    }

    boolean freshSince(long nanos) {
        return session != null && session.freshSince(nanos);
    }

    void close() {
        if (session != null) {
            session.close();
            session = null;
        }
    }

    private Watch revise(String name) {
        Watch old = watches.get(name);
        Watch watch = Watch.newBuilder()
                .setName(name)
                .setVersion(++version)
                .setQuery(old != null && random.nextBoolean() ? inputs.moved(old.getQuery()) : inputs.query())
                .setMoves(random.nextBoolean())
                .build();
        watches.put(name, watch);
        return watch;
    }

    private void reconnect() {
        close();
        cluster.anyGateway().ifPresent(gateway -> {
            session = new WatchSession(gateway, cluster.world, history);
            watches.values().forEach(session::watch);
        });
    }

    @Override
    public String toString() {
        return String.valueOf(session);
    }
}
