package io.starling.benchmarks.index;

import io.starling.bench.PlanOptions;
import io.starling.bench.city.City;
import io.starling.bench.plan.Plan;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the index alone: one thread drives both twins of every region, in rounds of simulated time. */
@Command(name = "benchmarks/index", mixinStandardHelpOptions = true)
public final class IndexBenchmark implements Callable<Integer> {
    private static final long START_MICROS = 1_799_000_000_000_000L;
    private static final int ROUNDS_TO_NOTICE_A_LOSS = 20;

    @Option(names = "--round-ms", description = "The time between snapshots. Default: 10.")
    private int roundMs = 10;

    @Option(names = "--region-objects", description = "The objects of one region. Default: 200,000.")
    private int regionObjects = 200_000;

    @Option(names = "--take-over", description = "Ends with every query moving to the spare twin.")
    private boolean takeOver;

    @Option(names = "--trace", description = "Prints each second's cores, and those of its dearest region and tenth.")
    private boolean trace;

    @Option(names = "--threads", description = "How many may share a region's queries. Times are those of the first.")
    private int threads = 1;

    @Mixin
    private PlanOptions planOptions = new PlanOptions();

    private int round;

    public static void main(String[] args) {
        System.exit(new CommandLine(new IndexBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException {
        City city = City.build(planOptions.toPlan(1));
        Feed feed = new Feed(city.fleet(), regionObjects);
        feed.regions.forEach(region -> region.helping.mostThreads = threads);
        QuerySchedule askers = new QuerySchedule(city, feed.regions);
        play(feed, askers, city.plan().warmupSeconds());
        measure(feed, askers, city.plan());
        if (takeOver) {
            loseActiveTwins(feed, askers);
        }
        return 0;
    }

    private void loseActiveTwins(Feed feed, QuerySchedule askers) {
        long since = snapshot();
        feed.regions.forEach(Region::lose);
        for (int i = 0; i < ROUNDS_TO_NOTICE_A_LOSS; i++) {
            playRound(feed, null);
        }
        feed.regions.forEach(region -> region.takeOver(since));
        takeOver(feed, askers);
    }

    private void takeOver(Feed feed, QuerySchedule askers) {
        askers.startAgain();
        playRound(feed, null);
        playRound(feed, null);
        System.out.printf(
                "Taking over: %.1f us a part and %.1f on other threads, longest step %.1f ms%n",
                sum(feed.regions, each -> each.settleNanos) / 1e3 / sum(feed.regions, each -> each.starts),
                sum(feed.regions, each -> each.helping.nanos.sum()) / 1e3 / sum(feed.regions, each -> each.starts),
                longestMillis(feed.regions));
    }

    private void measure(Feed feed, QuerySchedule askers, Plan plan) {
        feed.regions.forEach(Region::resetCounts);
        for (int second = plan.warmupSeconds(); second < plan.endSecond(); second++) {
            playSecond(feed, askers, second);
        }
        print(feed.regions, plan.seconds());
    }

    private void playSecond(Feed feed, QuerySchedule askers, int second) {
        var tenths = new LongSummaryStatistics();
        double changes = sum(feed.regions, each -> each.changes.sum());
        for (int tenth = 1; tenth <= 10; tenth++) {
            long[] before = feed.regions.stream().mapToLong(Region::activeNanos).toArray();
            play(feed, askers, second + tenth / 10.0);
            for (int i = 0; i < before.length; i++) {
                tenths.accept(feed.regions.get(i).activeNanos() - before[i]);
            }
        }
        if (trace) {
            System.out.printf(
                    "%3d s  %.2f cores, %.2f in one region for a tenth, %.0f changes%n",
                    second,
                    (double) tenths.getSum() / 1e9,
                    (double) tenths.getMax() / 1e8,
                    sum(feed.regions, each -> each.changes.sum()) - changes);
        }
    }

    private void play(Feed feed, QuerySchedule askers, double untilSecond) {
        while (seconds() < untilSecond) {
            playRound(feed, askers);
        }
    }

    private void playRound(Feed feed, @Nullable QuerySchedule askers) {
        round++;
        feed.report(seconds(), snapshot());
        if (askers != null) {
            askers.ask(seconds());
        }
        feed.regions.forEach(region -> region.settle(snapshot()));
    }

    private double seconds() {
        return round * (roundMs / 1e3);
    }

    private long snapshot() {
        return START_MICROS + 1_000L * round * roundMs;
    }

    private static void print(List<Region> regions, int seconds) {
        double rows = sum(regions, each -> each.rows);
        double spare = sum(regions, each -> each.spareNanos);
        double put = sum(regions, each -> each.putNanos);
        double settle = sum(regions, each -> each.settleNanos);
        System.out.printf(
                "%.3f cores and %.3f on other threads, %.0f ns an update (spare %.0f, objects %.0f, queries %.0f), longest step %.1f ms, garbage %.1f MB/s%n",
                (spare + put + settle) / 1e9 / seconds,
                sum(regions, each -> each.helping.nanos.sum()) / 1e9 / seconds,
                (spare + put + settle) / rows,
                spare / rows,
                put / rows,
                settle / rows,
                longestMillis(regions),
                sum(regions, each -> each.garbageBytes) / 1e6 / seconds);
        System.out.printf(
                "%d regions, %.0f parts; each second %.0f updates, %.0f starts, %.0f changes, %.0f MB%n",
                regions.size(),
                sum(regions, Region::parts),
                rows / seconds,
                sum(regions, each -> each.starts) / seconds,
                sum(regions, each -> each.changes.sum()) / seconds,
                sum(regions, each -> each.bytes.sum()) / 1e6 / seconds);
    }

    private static double longestMillis(List<Region> regions) {
        return (double) regions.stream()
                        .mapToLong(each -> each.longestNanos)
                        .max()
                        .orElseThrow()
                / 1e6;
    }

    private static double sum(List<Region> regions, ToLongFunction<Region> count) {
        return (double) regions.stream().mapToLong(count).sum();
    }
}
