package io.starling.cli.demo;

import io.starling.bench.city.City;
import io.starling.bench.load.Load;
import io.starling.bench.load.Part;
import io.starling.bench.oracle.BackgroundCheck;
import io.starling.bench.oracle.Oracle;
import io.starling.bench.oracle.Verdict;
import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Scenario;
import io.starling.client.ClientOptions;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.function.Consumer;

/** One run of the demo, from the cluster's start to the verdict. */
final class Demo {
    // Small enough for three nodes, the city and a browser to share two cores.
    private static final double SCALE = 0.002;
    private static final double DENSITY = 0.3;

    private static final int WARMUP_SECONDS = 8;
    private static final int CROWD_TRAVEL_SECONDS = 60;
    private static final int CHECK_LAG_SECONDS = 1;

    /** Fresh nodes on a busy machine may hold several elections before they answer. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final DemoCluster cluster;
    private final Ending ending;
    private final City city;
    private final Oracle oracle;

    Demo(DemoCluster cluster, Ending ending, int seconds) throws IOException {
        this.cluster = cluster;
        this.ending = ending;
        var crowd = new Plan.Crowd(CROWD_TRAVEL_SECONDS, Plan.Visit.ON_CALL);
        city = City.build(new Plan(1, Scenario.STADIUM, SCALE, DENSITY, WARMUP_SECONDS, seconds, 1, crowd, null, 0));
        oracle = new Oracle(city, complaint -> System.out.println("WRONG " + complaint));
    }

    /** Returns the exit code. */
    int run(int mapPort, Consumer<URI> show) throws IOException, InterruptedException {
        try (var server = new DemoServer(mapPort, cluster.gateways())) {
            System.err.println("Starting " + cluster.gateways().size() + " nodes in " + cluster.folder());
            cluster.start();
            if (ending.isRequested()) {
                return 1;
            }
            play(server, show);
        }
        Verdict verdict = oracle.finish();
        boolean right = verdict.passes();
        System.out.printf(
                "%s %,d answers checked against a full scan, %,d vehicles counted, %,d wrong.%n",
                right ? "All was right:" : verdict.countFailed() ? "FAILED to count the fleet:" : "FAILED:",
                verdict.checked(),
                Math.max(0, verdict.counted()),
                verdict.wrong());
        return right ? 0 : 1;
    }

    private void play(DemoServer server, Consumer<URI> show) throws IOException {
        ClientOptions options = ClientOptions.servers(cluster.gateways())
                .retryFor(Duration.ZERO)
                .timeout(PATIENCE);
        try (var unused = new BackgroundCheck(oracle, city.fleet().size(), CHECK_LAG_SECONDS);
                var load = new Load(city, Part.WHOLE, options, oracle);
                var commentary = new Commentary(cluster.gateways(), city, load.timeline(), oracle)) {
            load.prepare(System.err::println);
            var controls = new Controls(cluster, city, load, oracle);
            server.open(controls);
            System.out.printf(
                    "%nThe live map is at %s%nCtrl-C stops the demo and deletes its data.%n"
                            + "Query it at %s. Write nothing: the checker would take your objects for errors.%n%n",
                    server.address(), cluster.gateways().get(0));
            show.accept(server.address());
            load.run(System.currentTimeMillis(), second -> {
                commentary.onSecond(second);
                if (second + 1 == WARMUP_SECONDS) {
                    controls.sendCrowd(true);
                }
                if (ending.isRequested() || second + 1 == city.plan().endSecond()) {
                    load.cutShort();
                    controls.end();
                    System.err.println("Counting the fleet, and checking the last answers");
                }
            });
        }
    }
}
