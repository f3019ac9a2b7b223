package io.starling.bench.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Counts the seconds in which the bench's own side was at a limit, so that the waits may not be the cluster's doing. */
final class ClientLimits {
    /** Half of the shortest wait that a run is to meet. */
    private static final double LATE_MILLIS = 25;

    private static final long FULL_MICROS = 900_000;

    private ClientLimits() {}

    static void put(ObjectNode json, Timeline timeline, int from, int to) {
        long late = seconds(
                timeline,
                from,
                to,
                second -> second.percentileMs(Wait.GENERATOR_LAG, 99).orElse(0) > LATE_MILLIS);
        long thread =
                seconds(timeline, from, to, second -> second.get(Count.BUSIEST_CLIENT_THREAD_MICROS) > FULL_MICROS);
        long machine =
                seconds(timeline, from, to, second -> second.get(Count.CLIENT_MACHINE_BUSY_MICROS) > FULL_MICROS);
        json.put("clientWasLimit", late + thread + machine > 0)
                .putObject("clientLimitSeconds")
                .put("generatorLate", late)
                .put("threadFull", thread)
                .put("machineFull", machine);
    }

    private static long seconds(Timeline timeline, int from, int to, Predicate<Span> atLimit) {
        return IntStream.range(from, to).mapToObj(timeline::at).filter(atLimit).count();
    }
}
