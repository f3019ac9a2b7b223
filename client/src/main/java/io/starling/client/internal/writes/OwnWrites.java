package io.starling.client.internal.writes;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Answered;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.StaleCause;
import io.starling.client.internal.transport.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/**
 * Judges all of a client's results by its own live writes, of which no node may have heard. Any thread may ask. The rule is in
 * {@code clients/own-writes.csv}.
 */
public final class OwnWrites {
    /** The promised 500 ms less one tick, so that listeners too have heard by then. */
    public static final long LATE_NANOS = 500 * Loop.MILLI - Loop.TICK_NANOS;

    private final Loop loop;
    private final StaleCause cause;
    private final LongSupplier oldestCallNanos;
    private volatile long oldestNanos = Batch.NEVER;
    private volatile long unsureUntilNanos = Long.MIN_VALUE;

    /** From each of these times on, results need that snapshot. Both rise. */
    private final ConcurrentNavigableMap<Long, Long> needed = new ConcurrentSkipListMap<>();

    /** From each of these times on, a pong counts only if its ping was sent after that time. Both rise. */
    private final ConcurrentNavigableMap<Long, Long> earliestPings = new ConcurrentSkipListMap<>();

    /** @param oldestCallNanos the time of the oldest call whose writes the loop has not taken in, or never */
    OwnWrites(Loop loop, StaleCause cause, LongSupplier oldestCallNanos) {
        this.oldestCallNanos = oldestCallNanos;
        this.cause = cause;
        this.loop = loop;
    }

    /** The oldest snapshot that lacks no late write, or the highest number if all may. */
    public long floor() {
        long now = loop.now();
        // In this order, since a write is passed from the first to the second.
        if (Math.min(oldestCallNanos.getAsLong(), oldestNanos) <= now - LATE_NANOS || now < unsureUntilNanos) {
            return Long.MAX_VALUE;
        }
        return valueAt(needed, now, 0);
    }

    /** The pong of a ping of this age may have passed a late write that a node has since taken over. Ask after {@link #floor}. */
    public long voidPingAgeNanos() {
        long now = loop.now();
        long earliest = valueAt(earliestPings, now, 0);
        return earliest == 0 ? Long.MAX_VALUE : now - earliest;
    }

    /** The clock on which questions are timed. */
    public long now() {
        return loop.now();
    }

    /** Whether a snapshot may lack a late write, though a node that was asked at that time has called it fresh. */
    public boolean spoil(long snapshot, long askedNanos) {
        return snapshot < floor() || askedNanos < valueAt(earliestPings, loop.now(), Long.MIN_VALUE);
    }

    public Answer judge(Answer answer, long askedNanos) {
        return spoil(answer.getSnapshot(), askedNanos) && !answer.hasStaleBecause()
                ? answer.toBuilder().setStale(true).setStaleBecause(cause).build()
                : answer;
    }

    public Answered judge(Answered one, long askedNanos) {
        return one.hasAnswer()
                ? one.toBuilder().setAnswer(judge(one.getAnswer(), askedNanos)).build()
                : one;
    }

    public FenceMembers judge(FenceMembers members, long askedNanos) {
        return spoil(members.getSnapshot(), askedNanos)
                ? members.toBuilder().setStale(true).build()
                : members;
    }

    /** The loop is about to take in a call of this time. It may then be held up before it next looks at all writes. */
    void onCall(long calledNanos) {
        if (calledNanos < oldestNanos) {
            oldestNanos = calledNanos;
        }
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
        }
        raise(earliestPings, now + Math.max(0, LATE_NANOS - waitedNanos), now);
    }

    private void raise(ConcurrentNavigableMap<Long, Long> steps, long fromNanos, long value) {
        if (value > valueAt(steps, fromNanos, 0)) {
            steps.put(fromNanos, value);
            steps.tailMap(fromNanos, false).values().removeIf(later -> later <= value);
        }
        Long current = steps.floorKey(loop.now() - LATE_NANOS);
        if (current != null) {
            steps.headMap(current).clear();
        }
    }

    private static long valueAt(ConcurrentNavigableMap<Long, Long> steps, long nanos, long ifNone) {
        Map.Entry<Long, Long> entry = steps.floorEntry(nanos);
        return entry == null ? ifNone : entry.getValue();
    }
}
