package io.starling.bench;

import io.starling.bench.city.City;
import io.starling.bench.load.Load;
import io.starling.bench.load.Part;
import io.starling.bench.measure.Figures;
import io.starling.bench.oracle.BackgroundCheck;
import io.starling.bench.oracle.Evidence;
import io.starling.bench.oracle.Oracle;
import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Scenario;
import io.starling.bench.record.Measurements;
import io.starling.client.ClientOptions;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the load, or one part of it. */
@Command(
        name = "bench",
        sortOptions = false,
        description = "Plays a city's traffic against a cluster, measures it, and checks the answers.")
public final class BenchCommand implements Callable<Integer> {
    /** A second's line waits this long for its operations to end. */
    private static final int TRACE_LAG_SECONDS = 1;

    /** Twice what the heap holds after a minute of the full load, since large areas and late results leave more. */
    private static final long FULL_HEAP_BYTES = 12_800_000_000L;

    private static final double MOST_TOUCHED_SHARE = 0.8;

    private static final int TOUCH_BLOCK_BYTES = 63 << 20;

    @Option(
            names = "--server",
            paramLabel = "HOST:PORT",
            split = ",",
            defaultValue = "${env:STARLING_SERVER:-127.0.0.1:7000}",
            description = "Default: STARLING_SERVER, or 127.0.0.1:7000.")
    private List<String> servers = List.of();

    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            defaultValue = "${env:STARLING_CLUSTER_ID:-}",
            description = "Use no other cluster than this one. Default: STARLING_CLUSTER_ID.")
    private String clusterId = "";

    @Option(names = "--token", defaultValue = "${env:STARLING_TOKEN}", description = "Default: STARLING_TOKEN.")
    private @Nullable String token;

    @Option(
            names = "--space",
            paramLabel = "NAME",
            defaultValue = "${env:STARLING_SPACE:-}",
            description = "Default: STARLING_SPACE.")
    private String space = "";

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:STARLING_CA}",
            description = "Use TLS, and trust this authority. Default: STARLING_CA.")
    private @Nullable Path authority;

    @Mixin
    private PlanOptions planOptions = new PlanOptions();

    @Option(
            names = "--retry",
            paramLabel = "T",
            description = "Retry refused and unknown reports for T seconds. Default: 0, since a newer one follows.")
    private int retrySeconds;

    @Option(names = "--batch", paramLabel = "N", description = "Ask the one-shot queries N at a time, at one snapshot.")
    private int batch = 1;

    /**
     * It checks answers while every query by road starts again on another map. It is off because those starts are no part of the
     * standard load, and raise its waits. Turn it on after a change to maps or to plans by road. See journal/931.
     */
    @Option(names = "--replace-map", description = "By road: put another map after a third of the measured time.")
    private boolean replaceMap;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @ArgGroup(exclusive = false, heading = "To share one load between machines, and check it with bench-merge:%n")
    private @Nullable Sharing sharing;

    static final class Sharing {
        @Option(names = "--part", paramLabel = "I/N", required = true, description = "This machine's share, from 0/N.")
        String part = "";

        @Option(
                names = "--start-at",
                paramLabel = "SECONDS",
                required = true,
                description = "When all parts begin, in seconds since 1970. Allow 15 s to get ready.")
        long startSeconds;

        @Option(names = "--record", paramLabel = "FILE", required = true, description = "Where to write the record.")
        Path record = Path.of("");

        Part part() {
            if (!part.matches("\\d{1,4}/\\d{1,4}")) {
                throw new IllegalArgumentException("--part is given as I/N, such as 0/4, not '" + part + "'");
            }
            int slash = part.indexOf('/');
            return new Part(Integer.parseInt(part.substring(0, slash)), Integer.parseInt(part.substring(slash + 1)));
        }
    }

    @Override
    public Integer call() throws IOException {
        return sharing == null ? runWhole() : runPart(sharing);
    }

    private int runWhole() throws IOException {
        City city = City.build(planOptions.toPlan(System.currentTimeMillis() / 1000));
        Oracle oracle = new Oracle(city, System.err::println);
        Measurements measurements;
        try (var unused = new BackgroundCheck(oracle, city.fleet().size(), BackgroundCheck.LAG_SECONDS);
                Load load = connect(city, Part.WHOLE, oracle)) {
            load.prepare(System.err::println);
            measurements = play(load, city.plan(), System.currentTimeMillis() + 300);
        }
        System.err.println("Checking the answers");
        return output.print(new Figures(city, List.of(measurements)), oracle.finish());
    }

    private int runPart(Sharing share) throws IOException {
        Part part = share.part();
        City city = City.build(planOptions.toPlan(share.startSeconds));
        try (var record = new RecordWriter(share.record, city.plan(), part);
                Load load = connect(city, part, record)) {
            if (part.index() == 0) {
                load.prepare(System.err::println);
            }
            long lateMillis = System.currentTimeMillis() - 1000 * share.startSeconds;
            if (lateMillis > 0) {
                throw new IOException("This part was ready " + lateMillis + " ms after --start-at. Give a later time.");
            }
            record.finish(play(load, city.plan(), 1000 * share.startSeconds));
        }
        System.err.println("Wrote " + share.record + ". Give all the parts' records to bench-merge.");
        return 0;
    }

    private Load connect(City city, Part part, Evidence evidence) {
        ClientOptions options =
                ClientOptions.servers(servers).clusterId(clusterId).retryFor(Duration.ofSeconds(retrySeconds));
        if (token != null) {
            options.token(token);
        }
        if (!space.isEmpty()) {
            options.space(space);
        }
        if (authority != null) {
            options.trustedCertificates(authority);
        }
        System.err.printf(
                "The city has %,d objects and %,d standing queries%n",
                city.fleet().size(), city.seats().count());
        if (city.plan().scenario() == Scenario.MIXED) {
            city.traits().describe().forEach(line -> System.err.println("  " + line));
        }
        touchHeap(FULL_HEAP_BYTES * city.plan().scale() * city.plan().density() / part.count());
        return new Load(city, part, options, evidence).askingInBatches(batch).replacingMap(replaceMap);
    }

    /** Memory that is first touched in a collector's pause makes it up to ten times as long, and it is in the measured waits. */
    private static void touchHeap(double bytes) {
        long blocks =
                (long) Math.min(bytes, MOST_TOUCHED_SHARE * Runtime.getRuntime().maxMemory()) / TOUCH_BLOCK_BYTES;
        if (blocks > 0) {
            LongStream.range(0, blocks)
                    .parallel()
                    .mapToObj(block -> new byte[TOUCH_BLOCK_BYTES])
                    .toList()
                    .forEach(Reference::reachabilityFence);
            System.gc();
        }
    }

    private Measurements play(Load load, Plan plan, long startMillis) {
        if (plan.warmupSeconds() == 0) {
            System.err.println("Measuring for " + plan.seconds() + " s, with the whole load at once");
        }
        return load.run(startMillis, second -> {
            int done = second + 1;
            if (output.trace && second >= TRACE_LAG_SECONDS) {
                System.err.println(load.timeline().describe(second - TRACE_LAG_SECONDS));
            }
            if (done == plan.endSecond()) {
                System.err.println("Measured. Counting the fleet");
            } else if (done == plan.warmupSeconds()) {
                System.err.println("Measuring for " + plan.seconds() + " s");
            } else if (!output.trace && done < plan.warmupSeconds() && done % 4 == 1) {
                System.err.printf(
                        "Warming up: %.0f%% of the fleet, %.0f%% of the queries%n",
                        100 * plan.fleetShareAt(done), 100 * plan.queryShareAt(done));
            } else if (!output.trace && done > plan.warmupSeconds() && (done - plan.warmupSeconds()) % 10 == 0) {
                System.err.println(load.timeline().describe(second - TRACE_LAG_SECONDS));
            }
        });
    }
}
