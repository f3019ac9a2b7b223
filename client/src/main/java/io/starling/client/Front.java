package io.starling.client;

import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * How far the gateways have come by some rising measure, and when they got there. One gateway is judged by how long ago
 * the others passed it, so a pause of the whole cluster, or of this process, counts against none.
 */
final class Front {
    /** A gateway that is this far behind gets no more work. That costs nothing, so it may be a false alarm. */
    static final long LATE_NANOS = 45 * Loop.MILLI;

    /** One that is this far behind loses the work that it has. */
    static final long LOST_NANOS = 90 * Loop.MILLI;

    private record Step(long value, long awakeNanos) {}

    private final Loop loop;
    private final ArrayDeque<Step> steps = new ArrayDeque<>();

    Front(Loop loop) {
        this.loop = loop;
    }

    void reach(long value) {
        if (!steps.isEmpty() && value <= steps.getLast().value) {
            return;
        }
        long nowNanos = loop.awakeNanos();
        while (steps.size() > 1 && nowNanos - steps.getFirst().awakeNanos > Link.SILENCE_NANOS * 2) {
            steps.removeFirst();
        }
        steps.add(new Step(value, nowNanos));
    }

    /** How long ago the front passed this value, or 0 if it has not. It forgets what lies over a second back. */
    long lagNanos(long value) {
        long passedNanos = loop.awakeNanos();
        for (Iterator<Step> newestFirst = steps.descendingIterator(); newestFirst.hasNext(); ) {
            Step step = newestFirst.next();
            if (step.value <= value) {
                break;
            }
            passedNanos = step.awakeNanos;
        }
        return loop.awakeNanos() - passedNanos;
    }
}
