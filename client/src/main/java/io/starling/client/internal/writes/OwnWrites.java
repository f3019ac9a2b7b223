package io.starling.client.internal.writes;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Answered;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.StaleCause;
import io.starling.client.internal.transport.Loop;
import java.util.List;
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
    private static final long LATE_NANOS = 500 * Loop.MILLI - Loop.TICK_NANOS;

    private static final StaleCause LATE =
            StaleCause.newBuilder().setCause("late").build();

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
        return valueAt(needed, now);
    }

    /** The pong of a ping of this age may have passed a late write that a node has since taken over. Ask after {@link #floor}. */
    public long voidPingAgeNanos() {
        long now = loop.now();
        long earliest = valueAt(earliestPings, now);
        return earliest == 0 ? Long.MAX_VALUE : now - earliest;
    }

    /** Whether a snapshot may lack anybody's late write, though a node that was asked so long ago has called it fresh. */
    private boolean isStale(long snapshot, long ageNanos, int missingMillis) {
        return ageNanos + missingMillis * Loop.MILLI >= LATE_NANOS || lacksOwn(snapshot, ageNanos);
    }

    private boolean lacksOwn(long snapshot, long ageNanos) {
        return snapshot < floor() || ageNanos > voidPingAgeNanos();
    }

    public Answer judge(Answer answer, long ageNanos) {
        if (answer.hasStaleBecause() || !isStale(answer.getSnapshot(), ageNanos, answer.getMissingMs())) {
            return answer;
        }
        StaleCause why = lacksOwn(answer.getSnapshot(), ageNanos) ? cause : LATE;
        return answer.toBuilder().setStale(true).setStaleBecause(why).build();
    }

    public List<Answered> judge(List<Answered> all, long ageNanos) {
        return all.stream()
                .map(one -> one.hasAnswer()
                        ? one.toBuilder()
                                .setAnswer(judge(one.getAnswer(), ageNanos))
                                .build()
                        : one)
                .toList();
    }

    public FenceMembers judge(FenceMembers members, long ageNanos) {
        return isStale(members.getSnapshot(), ageNanos, members.getMissingMs())
                ? members.toBuilder().setStale(true).build()
                : members;
    }

    public EventsFrame judge(EventsFrame frame, long ageNanos) {
        return isStale(frame.getProgress(), ageNanos, 0)
                ? frame.toBuilder().setStale(true).build()
                : frame;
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
