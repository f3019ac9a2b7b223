package io.starling.client.internal.writes;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Answered;
import io.starling.client.internal.transport.Loop;

/** Judges a client's results by its own live writes, of which no node may have heard. Any thread may ask. */
public final class OwnWrites {
    /** The promised 500 ms less one tick, so that listeners too have heard by then. */
    private static final long LATE_NANOS = 500 * Loop.MILLI - Loop.TICK_NANOS;

    private final Loop loop;
    private volatile long oldestNanos = WriteLinks.NEVER;
    private volatile long lateSnapshot;

    OwnWrites(Loop loop) {
        this.loop = loop;
    }

    /** The oldest snapshot that lacks no late write, or the highest number if all may. */
    public long floor() {
        return isLate(oldestNanos) ? Long.MAX_VALUE : lateSnapshot;
    }

    public Answer judge(Answer answer) {
        return answer.getSnapshot() < floor()
                ? answer.toBuilder().setStale(true).build()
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

    void onSettled(long triedNanos, long snapshot) {
        if (snapshot > lateSnapshot && isLate(triedNanos)) {
            lateSnapshot = snapshot;
        }
    }

    private boolean isLate(long triedNanos) {
        return triedNanos != WriteLinks.NEVER && loop.now() - triedNanos >= LATE_NANOS;
    }
}
