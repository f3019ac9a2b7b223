package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.queries.Callers.square;
import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.Query;
import io.starling.cluster.sim.Network;
import io.starling.model.geo.Degrees;
import java.util.List;

/**
 * Prints how one gateway gets over each kind of trouble, in simulated time. Results take 80% of its link and of its
 * subscriber's pace. Objects report every 2 s, and a tenth of the riders move each second.
 */
public final class SlowWayBenchmark {
    private static final int OBJECTS = 8000;
    private static final int QUERIES = 6000;
    private static final int AFTER_MILLIS = 20_000;

    private final Rig rig;
    private final Network network;
    private final CheckingSubscriber subscriber;
    private long readBytesPerSecond = 1L << 40;
    private int installs;

    private SlowWayBenchmark(long seed) {
        rig = new Rig(seed, OBJECTS).withTwins();
        rig.changesPerCut = OBJECTS / 200;
        network = rig.world.network();
        subscriber = new CheckingSubscriber(rig, true);
        subscriber.checksOneIn = 2000;
        subscriber.throttle(() -> readBytesPerSecond);
        for (int i = 0; i < QUERIES; i++) {
            subscriber.watch(
                    "q" + i, i < QUERIES / 5 ? square(rig.town.place(), rig.town.place(), 3) : rider(), false, 0);
        }
        network.tap((from, to, message) -> {
            installs += Installs.in(message).size();
            return message;
        });
    }

    /** Takes a seed, and then any of the troubles. */
    public static void main(String[] args) {
        List<String> all = List.of("none", "narrow-link", "slow-reader", "paused-reader", "paused-host", "dead-host");
        for (String trouble : args.length > 1 ? List.of(args).subList(1, args.length) : all) {
            new SlowWayBenchmark(Long.parseLong(args[0])).measure(trouble);
        }
    }

    private void measure(String trouble) {
        run(2000);
        long linkBytes = -network.bytesTo(Rig.GATEWAY);
        long readBytes = -subscriber.bytes;
        run(1000);
        linkBytes += network.bytesTo(Rig.GATEWAY);
        readBytes += subscriber.bytes;
        installs = 0;
        subscriber.mostBehindMicros = 0;
        network.capacity(Rig.GATEWAY, linkBytes * 8e-6 * (trouble.equals("narrow-link") ? 0.45 : 1.25));
        readBytesPerSecond = readBytes * 5 / 4;
        switch (trouble) {
            case "slow-reader" -> readBytesPerSecond = readBytes * 45 / 100;
            case "paused-reader" -> readBytesPerSecond = 0;
            case "paused-host" -> rig.world.node("h0").pause();
            case "dead-host" -> rig.world.node("h0").crash();
            default -> {}
        }
        run(trouble.startsWith("paused") ? 3000 : 10_000);
        rig.world.node("h0").resume();
        network.capacity(Rig.GATEWAY, linkBytes * 8e-6 * 1.25);
        readBytesPerSecond = readBytes * 5 / 4;
        System.out.printf(
                "%-14s %.1f MB/s; stale until %5d ms after; at most %5d ms behind; %6d installs%n",
                trouble, linkBytes / 1e6, run(AFTER_MILLIS), subscriber.mostBehindMicros / 1000, installs);
    }

    /** Returns after how many of those milliseconds a query was last over 500 ms behind. */
    private int run(int millis) {
        int staleUntil = 0;
        for (int at = 50; at <= millis; at += 50) {
            for (int i = 0; i < QUERIES / 250; i++) {
                subscriber.watch("q" + rig.random.nextInt(QUERIES / 5, QUERIES), rider(), false, 0);
            }
            rig.world.runFor(millis(50));
            staleUntil = subscriber.behindMicros() > 500_000 ? at : staleUntil;
        }
        return staleUntil;
    }

    private Query rider() {
        Query.Builder query = nearest(rig.town.place() + rig.random.nextInt(Town.STEP_E7), 5).toBuilder();
        query.getNearestBuilder().setLat(Degrees.fromE7(rig.town.place()));
        return query.build();
    }
}
