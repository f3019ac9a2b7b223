package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.ClusterStatus;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Five nodes under a part of the {@link City}'s load, whose links or disks are capped by what the busiest one needs. Bytes
 * are as large as they really are, and work takes no time.
 */
final class Shortage {
    enum Resource {
        LINKS,
        DISKS
    }

    /**
     * @param applied the share of the reports
     * @param kilobytes between nodes
     */
    record Span(double applied, double citySeconds, long freshP99, Map<String, Long> kilobytes) {
        boolean isFresh() {
            return applied == 1 && citySeconds == 0;
        }
    }

    /** Longer than a round of checkpoints. */
    private static final int NEED_SECONDS = 7;

    private static final Network.Tap UNTOUCHED = (from, to, message) -> message;

    final World world;
    final Cluster cluster;
    private final Resource resource;
    private final Waits waits;
    private final City city;
    private final double neededBytesPerSecond;

    /** Plays one in so many of the city's objects and queries. */
    Shortage(long seed, Resource resource, int oneIn) {
        this(seed, resource, oneIn, UNTOUCHED);
    }

    /** @param whileMeasured sees the messages until the load's need is known */
    Shortage(long seed, Resource resource, int oneIn, Network.Tap whileMeasured) {
        this.resource = resource;
        world = new World(seed);
        world.network().tap(whileMeasured);
        cluster = new Cluster(world, 5, 1);
        waits = new Waits(world);
        world.runFor(millis(10_000));
        city = new City(cluster, oneIn, 1, waits);
        run(3);
        city.addQueries(1);
        run(6);
        long[] before = used();
        run(NEED_SECONDS);
        long[] after = used();
        neededBytesPerSecond = IntStream.range(0, after.length)
                        .mapToDouble(i -> (double) (after[i] - before[i]))
                        .max()
                        .orElseThrow()
                / NEED_SECONDS;
        world.network().tap(UNTOUCHED);
    }

    void cap(double shareOfNeed) {
        double megabytes = shareOfNeed * neededBytesPerSecond / 1e6;
        for (SimNode node : world.nodes()) {
            switch (resource) {
                case LINKS -> world.network().capacity(node.name(), 8 * megabytes);
                case DISKS -> node.diskCapacity(megabytes);
            }
        }
    }

    Span run(int seconds) {
        Map<String, Long> before = sent();
        world.runFor(millis(1000L * seconds));
        Map<String, Long> kilobytes = sent();
        kilobytes.replaceAll((kind, bytes) -> (bytes - before.getOrDefault(kind, 0L)) / 1000);
        kilobytes.values().removeIf(count -> count < 20);
        Waits.Figures figures = waits.take();
        return new Span(
                (double) figures.applied() / Math.max(1, figures.applied() + figures.unapplied()),
                figures.staleSeconds() / Math.max(1, city.queryCount()),
                figures.freshP99(),
                kilobytes);
    }

    ClusterStatus status() {
        cluster.askStatus();
        world.runUntil(() -> cluster.status().getNodesCount() > 0, millis(1000));
        return cluster.status();
    }

    private Map<String, Long> sent() {
        Map<String, Long> bytes = new TreeMap<>();
        for (Traffic traffic : Traffic.values()) {
            world.network().bytes(traffic).forEach((kind, count) -> bytes.put(traffic + " " + kind, count));
        }
        return bytes;
    }

    private long[] used() {
        return world.nodes().stream()
                .flatMapToLong(node -> resource == Resource.DISKS
                        ? LongStream.of(node.bytesWritten())
                        : LongStream.of(
                                world.network().bytesFrom(node.name()),
                                world.network().bytesTo(node.name())))
                .toArray();
    }
}
