package io.starling.bench.measure;

import io.starling.bench.record.Tally;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** A run's measures, by the second in which each operation was due. Safe for any thread. */
public final class Timeline {
    private final Map<Integer, Span> seconds = new ConcurrentHashMap<>();

    /** Returns when the tenth of a second ends that holds this time. */
    public static double endOfTenth(double time) {
        return (tenthsUpTo(time) + 1.0) / Span.TENTHS;
    }

    /** Returns the second that holds this time. */
    public Span at(double time) {
        return seconds.computeIfAbsent((int) (tenthsUpTo(time) / Span.TENTHS), unused -> new Span());
    }

    /** Waits that begin and never end are late for ever. A negative count takes back some that began. */
    public void begin(Wait wait, double due, int operations) {
        at(due).begin(tenthOf(due), wait, operations);
    }

    public void end(Wait wait, double due, long waitedNanos, int operations) {
        at(due).end(tenthOf(due), wait, waitedNanos, operations);
    }

    /** For waits that cannot fail, and are booked only when they end. */
    public void record(Wait wait, double due, long waitedNanos, int operations) {
        begin(wait, due, operations);
        end(wait, due, waitedNanos, operations);
    }

    /** Books a short stretch of time, in which so many queries stood and so many of them were stale. */
    public void countStale(double since, long micros, long queries, long stale) {
        at(since).countStale(tenthOf(since), queries * micros, stale * micros);
    }

    /** The stale share, summed over the seconds. */
    double citySeconds(int fromSecond, int toSecond) {
        return IntStream.range(fromSecond, toSecond)
                .mapToDouble(second -> at(second).staleShare())
                .sum();
    }

    public Span between(int fromSecond, int toSecond) {
        Span total = new Span();
        for (int second = fromSecond; second < toSecond; second++) {
            at(second).addTo(total);
        }
        return total;
    }

    public List<Tally> encode(int endSecond) {
        return IntStream.range(0, endSecond)
                .mapToObj(second -> at(second).encode())
                .toList();
    }

    /** Adds the measures of one part of a load. */
    public void add(List<Tally> tallies) {
        for (int second = 0; second < tallies.size(); second++) {
            Span.decode(tallies.get(second)).addTo(at(second));
        }
    }

    /** Returns one line on one second. Waits that have not ended yet show as late for ever. */
    public String describe(int second) {
        Span span = at(second);
        return ("%4d s %9d applied %7d not  fresh %s/%s  ack %s  first %s  one-shot %s ms  %6.0f queries"
                        + " %8d results  cores %.1f client %.1f  lag %s ms  %.4f city-seconds  longest stale %d ms")
                .formatted(
                        second,
                        span.get(Count.APPLIED),
                        span.begun(Wait.ACK) - span.get(Count.APPLIED) - span.get(Count.OTHER_WRITES),
                        millis(span, Wait.FRESHNESS, 50),
                        millis(span, Wait.FRESHNESS, 99),
                        millis(span, Wait.ACK, 99),
                        millis(span, Wait.FIRST_ANSWER, 99),
                        millis(span, Wait.ONE_SHOT, 99),
                        span.get(Count.QUERY_MICROS) / 1e6,
                        span.get(Count.RESULTS),
                        span.serverRate(Count.SERVER_CPU_MICROS) / 1e6,
                        span.get(Count.CLIENT_CPU_MICROS) / 1e6,
                        millis(span, Wait.GENERATOR_LAG, 100),
                        span.staleShare(),
                        (span.get(Count.LONGEST_STALE_MICROS) + 999) / 1000);
    }

    private static int tenthOf(double time) {
        return (int) (tenthsUpTo(time) % Span.TENTHS);
    }

    /** Allows for the rounding of a time that is meant to be a whole tenth. */
    private static long tenthsUpTo(double time) {
        return (long) (time * Span.TENTHS + 1e-6);
    }

    private static String millis(Span span, Wait wait, double percent) {
        var millis = span.percentileMs(wait, percent);
        return millis.isPresent() ? "%4.0f".formatted(millis.getAsDouble()) : "   -";
    }
}
