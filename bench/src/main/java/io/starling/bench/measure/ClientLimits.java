package io.starling.bench.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How near the bench's own side came to a limit, at which the waits may not be the cluster's doing. */
final class ClientLimits {
    /** Half of the shortest wait that a run is to meet. */
    private static final double LATE_MILLIS = 25;

    private static final long FULL_MICROS = 900_000;

    private ClientLimits() {}

    static void put(ObjectNode json, Timeline timeline, int from, int to) {
        List<Span> seconds = IntStream.range(from, to).mapToObj(timeline::at).toList();
        long late = count(seconds, ClientLimits::wasLate);
        long thread = count(seconds, second -> second.get(Count.BUSIEST_CLIENT_THREAD_MICROS) > FULL_MICROS);
        long machine = count(seconds, second -> second.get(Count.CLIENT_MACHINE_BUSY_MICROS) > FULL_MICROS);
        json.put("clientWasLimit", late + thread + machine > 0)
                .putObject("clientLimitSeconds")
                .put("generatorLate", late)
                .put("threadFull", thread)
                .put("machineFull", machine);
        putShares(json.putObject("clientPaused"), seconds, second -> second.get(Count.CLIENT_PAUSED_MICROS));
        putShares(json.putObject("stealCores"), seconds, second -> second.get(Count.CLIENT_STEAL_MICROS));
        ObjectNode threads = json.putObject("clientThreads");
        for (String kind : timeline.between(from, to).busiestThreads().keySet()) {
            putShares(
                    threads.putObject(kind),
                    seconds,
                    second -> second.busiestThreads().getOrDefault(kind, 0L));
        }
    }

    private static boolean wasLate(Span second) {
        return Stream.of(Wait.GENERATOR_LAG, Wait.ASKER_LAG)
                .anyMatch(lag -> second.percentileMs(lag, 99).orElse(0) > LATE_MILLIS);
    }

    /** Puts a time as a share of each second: on average, and in the worst one. */
    private static void putShares(ObjectNode json, List<Span> seconds, ToLongFunction<Span> micros) {
        LongSummaryStatistics all = seconds.stream().mapToLong(micros).summaryStatistics();
        json.put("mean", Figures.round(all.getAverage() / 1e6)).put("worst", Figures.round(all.getMax() / 1e6));
    }

    private static long count(List<Span> seconds, Predicate<Span> atLimit) {
        return seconds.stream().filter(atLimit).count();
    }
}
