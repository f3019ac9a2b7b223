package io.starling.client.internal.gateways;

import io.starling.client.internal.transport.Loop;
import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * How far the gateways have come by some rising measure. One gateway is judged by how long the others have gone on
 * without it, so a pause of the whole cluster, or of this process, counts against none.
 */
public final class Front {
    /** A gateway that is this far behind gets no more work. That costs nothing, so it may be a false alarm. */
    public static final long LATE_NANOS = 55 * Loop.MILLI;

    /** One that is this far behind loses the work that it has. */
    public static final long LOST_NANOS = 90 * Loop.MILLI;

    /** A longer wait between steps counts as this. The last step before a pause often reaches only some gateways. */
    private static final long LONGEST_STEP_NANOS = 50 * Loop.MILLI;

    private static final long REMEMBERED_NANOS = 1_200 * Loop.MILLI;

    private record Step(long value, long awakeNanos, long movingNanos) {}

    private final Loop loop;
    private final ArrayDeque<Step> steps = new ArrayDeque<>();

    public Front(Loop loop) {
        this.loop = loop;
    }

    public void reach(long value) {
        if (!steps.isEmpty() && value <= steps.getLast().value) {
            return;
        }
        var step = new Step(value, loop.awakeNanos(), movingNanos());
        while (!steps.isEmpty() && step.movingNanos - steps.getFirst().movingNanos > REMEMBERED_NANOS) {
            steps.removeFirst();
        }
        steps.add(step);
    }

    /** How long the front has moved since it passed this value, up to about a second, or 0 if it has not. */
    public long lagNanos(long value) {
        long nowNanos = movingNanos();
        long passedNanos = nowNanos;
        for (Iterator<Step> newestFirst = steps.descendingIterator(); newestFirst.hasNext(); ) {
            Step step = newestFirst.next();
            if (step.value <= value) {
                break;
            }
            passedNanos = step.movingNanos;
        }
        return nowNanos - passedNanos;
    }

    /** A clock that runs only while the front moves. */
    private long movingNanos() {
        Step last = steps.peekLast();
        return last == null ? 0 : last.movingNanos + Math.min(LONGEST_STEP_NANOS, loop.awakeNanos() - last.awakeNanos);
    }
}
