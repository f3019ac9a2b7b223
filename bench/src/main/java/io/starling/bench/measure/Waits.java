package io.starling.bench.measure;

import static io.starling.bench.measure.Span.TENTHS;

import io.starling.bench.plan.Stretch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Says which waits a run met, and from when, to a tenth of a second. Operations count where they were due. */
final class Waits {
    static final int WINDOW_SECONDS = 10;

    /** A shorter end of a run does not show that the waits are back. */
    private static final int LEAST_PROOF_TENTHS = 20;

    /** The tenths that are judged, counted from the start of the warm-up. */
    private final int[] tenths;

    // Running totals over those tenths.
    private final Map<Limit, long[]> due = new EnumMap<>(Limit.class);
    private final Map<Limit, long[]> late = new EnumMap<>(Limit.class);

    /** What was due in the excused stretches is left out. */
    Waits(Timeline timeline, int fromSecond, int toSecond, Stretch... excused) {
        tenths = IntStream.range(fromSecond * TENTHS, toSecond * TENTHS)
                .filter(tenth -> Arrays.stream(excused).noneMatch(stretch -> stretch.holds((tenth + 0.5) / TENTHS)))
                .toArray();
        for (Limit limit : Limit.ALL) {
            long[] dueUpTo = new long[tenths.length + 1];
            long[] lateUpTo = new long[tenths.length + 1];
            for (int i = 0; i < tenths.length; i++) {
                Span second = timeline.at(timeOf(i));
                dueUpTo[i + 1] = dueUpTo[i] + second.due(tenths[i] % TENTHS, limit);
                lateUpTo[i + 1] = lateUpTo[i] + second.late(tenths[i] % TENTHS, limit);
            }
            due.put(limit, dueUpTo);
            late.put(limit, lateUpTo);
        }
    }

    /** Returns the names of the waits that were missed. */
    List<String> missed() {
        if (sum(due, Limit.FRESHNESS, 0, tenths.length) == 0) {
            return List.of("nothingMeasured");
        }
        List<String> missed = new ArrayList<>(Limit.ALL.stream()
                .filter(limit -> !meets(limit, 0, tenths.length))
                .map(limit -> limit.field)
                .toList());
        if (!isEveryWindowFresh(0)) {
            missed.add("worstWindowP99");
        }
        return missed;
    }

    /**
     * Returns the first time, from the given one on, such that the rest of the run meets these limits as a whole run
     * would, and so does the first second of that rest.
     */
    OptionalDouble metFrom(double earliest, List<Limit> limits) {
        return IntStream.rangeClosed(0, tenths.length - LEAST_PROOF_TENTHS)
                .filter(start -> timeOf(start) >= earliest - 0.5 / TENTHS)
                .filter(start -> meets(limits, start, start + TENTHS)
                        && meets(limits, start, tenths.length)
                        && isEveryWindowFresh(start))
                .mapToDouble(this::timeOf)
                .findFirst();
    }

    /** Returns the stretches in which results were not fresh. Those under half a second apart count as one. */
    List<Stretch> trouble() {
        List<Stretch> stretches = new ArrayList<>();
        for (int i = 0; i < tenths.length; i++) {
            if (!meets(Limit.OF_FRESHNESS, i, i + 1)) {
                int last = stretches.size() - 1;
                boolean goesOn = last >= 0 && timeOf(i) - stretches.get(last).until() < 0.45;
                double from = goesOn ? stretches.remove(last).from() : timeOf(i);
                stretches.add(new Stretch(from, timeOf(i) + 1.0 / TENTHS));
            }
        }
        return stretches;
    }

    /** The share that missed the limit, in each tenth. */
    DoubleStream lateShares(Limit limit) {
        return IntStream.range(0, tenths.length)
                .mapToDouble(i -> (double) sum(late, limit, i, i + 1) / Math.max(1, sum(due, limit, i, i + 1)));
    }

    long mostWritesInATenth() {
        return IntStream.range(0, tenths.length)
                .mapToLong(i -> sum(due, Limit.ACK, i, i + 1))
                .max()
                .orElse(0);
    }

    /** Tries the windows that start at every second. */
    private boolean isEveryWindowFresh(int from) {
        int length = WINDOW_SECONDS * TENTHS;
        for (int start = from; start + length <= tenths.length; start += TENTHS) {
            if (!meets(Limit.FRESHNESS, start, start + length)) {
                return false;
            }
        }
        return meets(Limit.FRESHNESS, Math.max(from, tenths.length - length), tenths.length);
    }

    private boolean meets(List<Limit> limits, int from, int to) {
        return limits.stream().allMatch(limit -> meets(limit, from, to));
    }

    private boolean meets(Limit limit, int from, int to) {
        return sum(late, limit, from, to) <= limit.lateShare * sum(due, limit, from, to);
    }

    private static long sum(Map<Limit, long[]> totals, Limit limit, int from, int to) {
        long[] upTo = Objects.requireNonNull(totals.get(limit));
        return upTo[to] - upTo[from];
    }

    private double timeOf(int index) {
        return (double) tenths[index] / TENTHS;
    }
}
