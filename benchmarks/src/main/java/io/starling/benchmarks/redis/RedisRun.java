package io.starling.benchmarks.redis;

import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Plays a city against Redis at one polling period after another, and checks some answers after each. */
final class RedisRun implements AutoCloseable {
    private static final int WARMUP_SECONDS = 12;
    private static final int CHECKS = 400;

    /** Work is gathered for this long, since large pipelines and batches cost Redis least. */
    private static final long TICK_NANOS = 20_000_000;

    /** {@code carried} says whether Redis did just the work that was due. Only then are its cores comparable. */
    record Outcome(
            int pollMs,
            double cores,
            long updatesPerSecond,
            long pollsPerSecond,
            boolean carried,
            int checked,
            long wrong) {}

    private final City city;
    private final RedisServers servers;
    private final Strips strips;
    private final RedisFleet fleet;
    private final int pollerCount;

    /** The city's time when the last period ended. */
    private double cityTime;

    private volatile boolean running;

    RedisRun(City city, RedisServers servers, int partitions) {
        this.city = city;
        this.servers = servers;
        strips = new Strips(city.fleet(), partitions);
        fleet = new RedisFleet(city.fleet(), strips, servers.connect(0));
        pollerCount = partitions * RedisServers.COPIES;
        cityTime = Plan.REPORT_EVERY_SECONDS;
        fleet.sendUntil(cityTime);
        fleet.awaitAllCopies();
    }

    Outcome measure(int pollMs) {
        List<Poller> pollers = IntStream.range(0, pollerCount)
                .mapToObj(i ->
                        new Poller(city.questions(), strips, servers.connect(i % RedisServers.COPIES), i, pollerCount))
                .toList();
        LongAdder updates = new LongAdder();
        LongAdder polls = new LongAdder();
        long start = System.nanoTime();
        running = true;
        List<CompletableFuture<Void>> threads = new ArrayList<>();
        threads.add(repeat(() -> fleet.sendUntil(cityTime + since(start)), updates));
        for (Poller poller : pollers) {
            threads.add(repeat(() -> poller.pollUntil(since(start), cityTime + since(start), pollMs / 1000.0), polls));
        }
        sleepUntil(start, WARMUP_SECONDS);
        double cpuBefore = servers.cpuSeconds();
        updates.reset();
        polls.reset();
        int seconds = city.plan().seconds();
        sleepUntil(start, WARMUP_SECONDS + seconds);
        double cores = (servers.cpuSeconds() - cpuBefore) / seconds;
        long updateRate = updates.sum() / seconds;
        long pollRate = polls.sum() / seconds;
        running = false;
        threads.forEach(CompletableFuture::join);
        cityTime += WARMUP_SECONDS + seconds;

        fleet.awaitAllCopies();
        List<Fix> stored = fleet.stored();
        List<Search> sample = pollers.stream()
                .flatMap(poller -> poller.pollSample(1 + CHECKS / pollerCount, cityTime).stream())
                .toList();
        pollers.forEach(Poller::close);
        boolean carried = isNear(updateRate, city.fleet().size() / Plan.REPORT_EVERY_SECONDS)
                && isNear(pollRate, city.questions().seats() * 1000.0 / pollMs);
        long wrong = sample.parallelStream()
                .filter(search -> !search.isRight(stored))
                .count();
        return new Outcome(
                pollMs, Math.round(100 * cores) / 100.0, updateRate, pollRate, carried, sample.size(), wrong);
    }

    private CompletableFuture<Void> repeat(IntSupplier step, LongAdder done) {
        return CompletableFuture.runAsync(
                () -> {
                    while (running) {
                        long next = System.nanoTime() + TICK_NANOS;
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
        fleet.close();
    }
}
