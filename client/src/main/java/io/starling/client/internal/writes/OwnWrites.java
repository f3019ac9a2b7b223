package io.starling.client.internal.writes;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Answered;
import io.starling.api.v1.StaleCause;
import io.starling.client.internal.transport.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Judges a client's results by its own live writes, of which no node may have heard. Any thread may ask. */
public final class OwnWrites {
    /** The promised 500 ms less one tick, so that listeners too have heard by then. */
    private static final long LATE_NANOS = 500 * Loop.MILLI - Loop.TICK_NANOS;

    private final Loop loop;
    private final StaleCause cause;
    private volatile long oldestNanos = Batch.NEVER;
    private volatile long unsureUntilNanos = Long.MIN_VALUE;

    /** From each of these times on, results need that snapshot. Both rise. */
    private final ConcurrentNavigableMap<Long, Long> needed = new ConcurrentSkipListMap<>();

    /** From each of these times on, a pong counts only if its ping was sent after that time. Both rise. */
    private final ConcurrentNavigableMap<Long, Long> earliestPings = new ConcurrentSkipListMap<>();

    OwnWrites(Loop loop, StaleCause cause) {
        this.cause = cause;
        this.loop = loop;
    }

    /** The oldest snapshot that lacks no late write, or the highest number if all may. */
    public long floor() {
        long now = loop.now();
        if (oldestNanos <= now - LATE_NANOS || now < unsureUntilNanos) {
            return Long.MAX_VALUE;
        }
        return valueAt(needed, now);
    }

    /** The pong of a ping of this age may have passed a late write that a node has since taken over. Ask after {@link #floor}. */
    public long voidPingAgeNanos() {
        long now = loop.now();
        long earliest = valueAt(earliestPings, now);
        return earliest == 0 ? Long.MAX_VALUE : now - earliest;
    }

    public Answer judge(Answer answer) {
        return answer.getSnapshot() < floor() && !answer.hasStaleBecause()
                ? answer.toBuilder().setStale(true).setStaleBecause(cause).build()
                : answer;
    }

    public Answered judge(Answered one) {
        return one.hasAnswer()
                ? one.toBuilder().setAnswer(judge(one.getAnswer())).build()
                : one;
    }

    /** Takes when the oldest write without an outcome was first tried. */
    void setOldest(long triedNanos) {
        oldestNanos = triedNanos;
    }

    /** A pong may have passed the write while it was on its way, so even one that has applied in time counts. */
    void onSettled(long triedNanos, long snapshot) {
        if (triedNanos != Batch.NEVER) {
            raise(needed, triedNanos + LATE_NANOS, snapshot);
        }
    }

    /** The cluster accounts for some writes from now on. The pongs so far may have passed them, and its warning may never come. */
    void onHandedOver(long waitedNanos) {
        long now = loop.now();
        if (waitedNanos >= LATE_NANOS) {
            unsureUntilNanos = now + LATE_NANOS;
        } else {
            raise(earliestPings, now - waitedNanos + LATE_NANOS, now);
        }
    }

    private void raise(ConcurrentNavigableMap<Long, Long> steps, long fromNanos, long value) {
        if (value > valueAt(steps, fromNanos)) {
            steps.put(fromNanos, value);
            steps.tailMap(fromNanos, false).values().removeIf(later -> later <= value);
        }
        Long current = steps.floorKey(loop.now() - LATE_NANOS);
        if (current != null) {
            steps.headMap(current).clear();
        }
    }

    private static long valueAt(ConcurrentNavigableMap<Long, Long> steps, long nanos) {
        Map.Entry<Long, Long> entry = steps.floorEntry(nanos);
        return entry == null ? 0 : entry.getValue();
    }
}
