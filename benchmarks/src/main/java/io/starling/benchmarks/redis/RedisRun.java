package io.starling.benchmarks.redis;

import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Plays a city against Redis, and then checks some answers. */
final class RedisRun implements AutoCloseable {
    private static final int WARMUP_SECONDS = 12;
    private static final int CHECKS = 400;

    /** Each is a thread with a connection to every partition. More would give Redis shorter pipelines. */
    private static final int POLLERS = 4 * RedisServers.COPIES;

    /** One thread could not encode and send the reports that Redis can take. */
    private static final int OBJECTS_PER_REPORTER = 300_000;

    /** Work is gathered for this part of the polling period, since large pipelines and batches cost Redis least. */
    private static final int TICKS_PER_POLL = 5;

    /**
     * @param busiestServerCores near 1, more partitions would help
     * @param carried whether Redis did just the work that was due. Only then are its cores comparable.
     */
    record Outcome(
            int pollMs,
            double cores,
            double busiestServerCores,
            double clientCores,
            long updatesPerSecond,
            long pollsPerSecond,
            boolean carried,
            int checked,
            long wrong) {}

    private final City city;
    private final RedisServers servers;
    private final int pollMs;
    private final Fix[] stored;
    private final List<Reporter> reporters;
    private final List<Poller> pollers;
    private volatile boolean running = true;

    RedisRun(City city, RedisServers servers, int partitions, int pollMs) {
        this.city = city;
        this.servers = servers;
        this.pollMs = pollMs;
        var strips = new Strips(city.fleet(), partitions, pollMs / 1000.0);
        stored = new Fix[city.fleet().size()];
        int count = 1 + stored.length / OBJECTS_PER_REPORTER;
        reporters = IntStream.range(0, count)
                .mapToObj(i -> new Reporter(city.fleet(), strips, servers.connect(0), stored, i, count))
                .toList();
        pollers = IntStream.range(0, POLLERS)
                .mapToObj(i -> new Poller(city.seats(), strips, servers.connect(i % RedisServers.COPIES), i, POLLERS))
                .toList();
    }

    Outcome measure() {
        double filled = city.fleet().timetable().kindOf(0).everySeconds();
        reporters.parallelStream().forEach(reporter -> reporter.sendUntil(filled));
        reporters.forEach(Reporter::awaitAllCopies);

        LongAdder updates = new LongAdder();
        LongAdder polls = new LongAdder();
        long start = System.nanoTime();
        List<CompletableFuture<Void>> threads = new ArrayList<>();
        for (Reporter reporter : reporters) {
            threads.add(repeat(() -> reporter.sendUntil(filled + since(start)), updates));
        }
        for (Poller poller : pollers) {
            threads.add(repeat(() -> poller.pollUntil(since(start), filled + since(start), pollMs / 1000.0), polls));
        }
        sleepUntil(start, WARMUP_SECONDS);
        double[] serversBefore = servers.cpuSeconds();
        double clientBefore = RedisServers.cpuSeconds(ProcessHandle.current());
        updates.reset();
        polls.reset();
        int seconds = city.plan().seconds();
        sleepUntil(start, WARMUP_SECONDS + seconds);
        double[] serversAfter = servers.cpuSeconds();
        double clientCores = (RedisServers.cpuSeconds(ProcessHandle.current()) - clientBefore) / seconds;
        long updateRate = updates.sum() / seconds;
        long pollRate = polls.sum() / seconds;
        running = false;
        threads.forEach(CompletableFuture::join);

        DoubleSummaryStatistics cores = IntStream.range(0, serversAfter.length)
                .mapToDouble(server -> (serversAfter[server] - serversBefore[server]) / seconds)
                .summaryStatistics();
        boolean carried = isNear(
                        updateRate,
                        city.fleet().size() / city.fleet().timetable().kindOf(0).everySeconds())
                && isNear(pollRate, city.seats().count() * 1000.0 / pollMs);
        List<Search> sample = sampleAtRest(filled + since(start));
        List<Fix> fleet = List.of(stored);
        return new Outcome(
                pollMs,
                rounded(cores.getSum()),
                rounded(cores.getMax()),
                rounded(clientCores),
                updateRate,
                pollRate,
                carried,
                sample.size(),
                sample.parallelStream()
                        .filter(search -> !search.isRight(fleet, city.fleet()))
                        .count());
    }

    private List<Search> sampleAtRest(double time) {
        reporters.forEach(Reporter::awaitAllCopies);
        return pollers.stream()
                .flatMap(poller -> poller.pollSample(1 + CHECKS / POLLERS, time).stream())
                .toList();
    }

    private CompletableFuture<Void> repeat(IntSupplier step, LongAdder done) {
        return CompletableFuture.runAsync(
                () -> {
                    while (running) {
                        long next = System.nanoTime() + pollMs * 1_000_000L / TICKS_PER_POLL;
                        done.add(step.getAsInt());
                        LockSupport.parkNanos(next - System.nanoTime());
                    }
                },
                task -> new Thread(task).start());
    }

    /** A rate above the one that is due means that Redis was catching up, which would overstate its cores. */
    private static boolean isNear(long rate, double due) {
        return Math.abs(rate - due) <= 0.03 * due;
    }

    private static double rounded(double cores) {
        return Math.round(100 * cores) / 100.0;
    }

    private static double since(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private static void sleepUntil(long startNanos, int seconds) {
        while (since(startNanos) < seconds) {
            LockSupport.parkNanos(5_000_000);
        }
    }

    @Override
    public void close() {
        pollers.forEach(Poller::close);
        reporters.forEach(Reporter::close);
    }
}
