package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Silences;
import java.util.Arrays;
import java.util.List;

/**
 * The snapshot that one gateway has brought some work up to, and whether it trails the other gateways in that.
 *
 * <p>It trails if it alone would bring results close to being stale. A shortage that hits all makes none trail, since
 * sealing would then only refuse more writes.
 */
final class Progress {
    static final long PATIENCE_NANOS = Silences.SEAL_NANOS;

    /** After all were late, they do not catch up at quite the same moment. */
    private static final long CATCH_UP_NANOS = MILLISECONDS.toNanos(50);

    /** In a common shortage the gateways are late in turn. Its memory fades by a part in so many of the time that passes. */
    private static final int FADING_PARTS = 8;

    private long snapshot;
    private long movedNanos;
    private long judgedSnapshot;
    private long lateNanos;
    private long likeOthersNanos;

    /** How late the others have been of late, while this one kept moving. */
    private long sharedNanos;

    private boolean hasMoved;
    private long overdueNanos;
    private boolean trails;
    private boolean movedWhileTrailing;
    private long firstTrailingMoveNanos;

    Progress(long snapshot, long nowNanos) {
        this.snapshot = snapshot;
        movedNanos = nowNanos;
        likeOthersNanos = nowNanos;
    }

    /** Judges each by the middle one of the others, before a cut at this snapshot. */
    static void compare(List<Progress> all, long snapshot, long roundNanos, long nowNanos) {
        // One that stands still is more likely lost than one that moves, so that time weighs more.
        all.forEach(each ->
                each.lateNanos = MICROSECONDS.toNanos(snapshot - each.snapshot) + (nowNanos - each.movedNanos) / 2);
        long[] sorted = all.stream().mapToLong(each -> each.lateNanos).toArray();
        Arrays.sort(sorted);
        int middle = (sorted.length - 2) / 2;
        for (Progress each : all) {
            boolean beforeMiddle = sorted.length > 1 && each.lateNanos <= sorted[middle];
            each.sharedNanos -= MICROSECONDS.toNanos(snapshot - each.judgedSnapshot) / FADING_PARTS;
            each.judgedSnapshot = snapshot;
            each.judge(sorted[beforeMiddle ? middle + 1 : middle], roundNanos, nowNanos);
        }
    }

    void reach(long next, long nowNanos) {
        if (next > snapshot) {
            snapshot = next;
            hasMoved = true;
            movedNanos = nowNanos;
            firstTrailingMoveNanos = movedWhileTrailing ? firstTrailingMoveNanos : nowNanos;
            trails &= MICROSECONDS.toNanos(judgedSnapshot - next) > PATIENCE_NANOS;
            movedWhileTrailing = trails;
        }
    }

    /** It has nothing to be late with. */
    void excuse(long nowNanos) {
        likeOthersNanos = nowNanos;
        trails = false;
        movedWhileTrailing = false;
    }

    /** Whether it was late at the last cut, even if the others were too. So much is put down to its way. */
    boolean isLate(long wayNanos) {
        return overdueNanos > wayNanos;
    }

    boolean trails() {
        return trails;
    }

    /** At the last cut at which it was compared. */
    long behindNanos() {
        return MICROSECONDS.toNanos(judgedSnapshot - snapshot);
    }

    boolean moves(long nowNanos) {
        return nowNanos - movedNanos < PATIENCE_NANOS;
    }

    boolean hasCaughtUp() {
        return behindNanos() < PATIENCE_NANOS / 2;
    }

    /** Whether it moves and yet stays behind, which one that wakes from a pause does not. */
    boolean keepsTrailing() {
        return movedWhileTrailing && movedNanos - firstTrailingMoveNanos >= PATIENCE_NANOS;
    }

    private void judge(long usualNanos, long roundNanos, long nowNanos) {
        overdueNanos = lateNanos - PATIENCE_NANOS - 2 * roundNanos;
        sharedNanos = Math.max(usualNanos, hasMoved && moves(nowNanos) ? sharedNanos : 0);
        if (lateNanos <= 3 * sharedNanos) {
            excuse(nowNanos);
        }
        trails = lateNanos - usualNanos > PATIENCE_NANOS + 2 * roundNanos
                && nowNanos - likeOthersNanos >= Math.max(CATCH_UP_NANOS, 2 * roundNanos);
        movedWhileTrailing &= trails;
    }
}
