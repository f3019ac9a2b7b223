package io.starling.cluster.feed;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Prints how the feeds of a {@link FeedMesh} at 80% of its links get through one trouble after another. Run by hand, with seeds. */
final class FeedTrials {
    private static final int SLOTS = 15_000;
    private static final int AFTER_MILLIS = 20_000;

    private FeedTrials() {}

    public static void main(String[] seeds) {
        System.out.println(
                "Trouble, seed: the others' worst lag in ms, ms until all are fresh, extra seconds' worth of bytes, regions lost");
        for (String text : seeds) {
            long seed = Long.parseLong(text);
            trial("A node freezes for 3 s", seed, 3_000, mesh -> mesh.freeze("n0"));
            trial("A node freezes for 7 s", seed, 7_000, mesh -> mesh.freeze("n0"));
            trial(
                    "A node is cut off for 12 s",
                    seed,
                    12_000,
                    mesh -> mesh.world.network().isolate(List.of("n0")));
            trial(
                    "One node's links at 10% for 5 s",
                    seed, 5_000, mesh -> mesh.world.network().capacity("n0", mesh.neededMbit / 10));
            trial("All links at 45% for 2 s", seed, 2_000, mesh -> mesh.cap(0.45));
            trial("All links at 90% for 5 s", seed, 5_000, mesh -> mesh.cap(0.9));
        }
    }

    private static void trial(String name, long seed, int millis, Consumer<FeedMesh> trouble) {
        var mesh = new FeedMesh(seed, SLOTS, false);
        mesh.cap(1.25);
        mesh.run(1_000);
        long bytes = mesh.sentBytes();
        trouble.accept(mesh);
        long worst = Collections.max(mesh.run(millis, mesh.hosts.subList(1, mesh.hosts.size())));
        mesh.world.node("n0").resume();
        mesh.world.network().heal();
        mesh.cap(1.25);
        int until = FeedMesh.millisUntilFresh(mesh.run(AFTER_MILLIS));
        System.out.printf(
                "%-34s %d: %6d %6d %6.1f %3d%n",
                name,
                seed,
                worst,
                until,
                (double) (mesh.sentBytes() - bytes) / mesh.usualBytes - (millis + AFTER_MILLIS) / 1e3,
                mesh.hosts.stream()
                        .flatMap(host -> host.regions.stream())
                        .filter(region -> region.feed.isLost())
                        .count());
    }
}
