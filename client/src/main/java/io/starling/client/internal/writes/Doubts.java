package io.starling.client.internal.writes;

import com.google.protobuf.ByteString;
import io.starling.api.rows.Columns;
import io.starling.api.rows.WriteRows;
import io.starling.client.internal.transport.Loop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The marks that have ended as unknown and may still apply, by the hash of their object's id. Its next write must not
 * overtake one. So that first sends it again until it has an outcome, after which its key stops every late copy. If memory has no room
 * for that key, it waits until no copy is valid.
 * The repeat is stamped with the time at which the mark's call ended, so a space that was made since refuses it.
 */
final class Doubts {
    /** A mark's {@code until} is about two seconds away at most. */
    private static final long UNTIL_NANOS = 3_000 * Loop.MILLI;

    /** A node gives up a write three seconds after it has taken it, and names such an {@code until}. */
    private static final long TAKEN_NANOS = 3_000 * Loop.MILLI + UNTIL_NANOS;

    /** No attempt is on its way for longer, even if it has no deadline or a node cannot read that. */
    private static final long COPY_NANOS = 90_000 * Loop.MILLI;

    /** The cluster keeps a key for ten minutes, and the last attempt needs time to arrive. */
    private static final long REPEATABLE_NANOS = 480_000 * Loop.MILLI;

    private final Map<Long, Doubt> byObject = new HashMap<>();

    static final class Doubt {
        private final ByteString mark;

        /** When its first attempt left. */
        long firstNanos = Batch.NEVER;

        /** When its last call ended. */
        private long endedNanos;

        /** It cannot apply from then on. */
        long overNanos = Long.MIN_VALUE;

        /** False if it is too old or finds no room, or its caller was given an {@code until}, after which it must not apply. Then the next write waits. */
        boolean mayRepeat;

        /** It has been repeated in vain for the calls up to this time. */
        long failedForNanos = Long.MIN_VALUE;

        private Doubt(ByteString mark) {
            this.mark = mark;
        }

        /** The mark as a call of its own, which is tried for as long as the write that waits for it. */
        Submission repeatFor(Submission waiting, int index) {
            var page = new WritePage(1, unread -> {});
            int row = page.add(waiting.idHash(index) << 1 | WritePage.ALONE);
            page.sheet.set(Columns.KIND, row, WriteRows.OTHER);
            page.sheet.setText(Columns.PAYLOAD, row, mark.toByteArray(), 0, mark.size());
            page.complete();
            long calledNanos = waiting.submittedNanos;
            var repeat = new Submission(page, new BitSet(0), results -> failedForNanos = calledNanos, calledNanos);
            repeat.isRepeat = true;
            repeat.stampNanos = endedNanos;
            return repeat;
        }
    }

    /** The mark that this write must not overtake, if any. */
    @Nullable
    Doubt before(Submission submission, int index) {
        Doubt doubt = byObject.get(submission.idHash(index));
        return doubt == null || doubt.mark.equals(WriteRows.spell(submission.sheet(), index)) ? null : doubt;
    }

    boolean stopNone(Submission submission, int from, int to) {
        for (int index = from; index < to && !byObject.isEmpty(); index++) {
            if (before(submission, index) != null) {
                return false;
            }
        }
        return true;
    }

    /** These writes of the batch have their results, and are tried no more. */
    void onGivenUp(Batch batch, Submission submission, int from, int to, long now) {
        for (int index = from; index < to; index++) {
            if (submission.goesAlone(index) && submission.results.wasUnknown(index)) {
                add(submission, index, batch.attempts, now);
            }
            Doubt doubt = submission.goesAlone(index) && (batch.findsNoRoom || isTooOld(batch, now))
                    ? byObject.get(submission.idHash(index))
                    : null;
            if (doubt != null) {
                doubt.mayRepeat = false;
            }
        }
    }

    private void add(Submission submission, int index, Attempts attempts, long now) {
        if (hasKey(submission, index)) {
            ByteString write = WriteRows.spell(submission.sheet(), index);
            long deadlineNanos = attempts.doubtedDeadlineNanos;
            boolean hasUntil = submission.results.get(index).until() != 0;
            long leftNanos = hasUntil
                    ? UNTIL_NANOS
                    : deadlineNanos == Batch.NEVER ? COPY_NANOS : deadlineNanos + TAKEN_NANOS - now;
            Doubt doubt = byObject.computeIfAbsent(submission.idHash(index), absent -> new Doubt(write));
            doubt.firstNanos = Math.min(doubt.firstNanos, attempts.firstNanos);
            doubt.endedNanos = Math.min(now, submission.stampNanos);
            doubt.mayRepeat |= !hasUntil;
            doubt.overNanos = Math.max(doubt.overNanos, now + leftNanos);
        }
    }

    /** The cluster has given these writes an outcome. No other mark has left beside one in doubt. */
    void onAnswered(Submission submission, int from, int to) {
        for (int index = from; index < to && !byObject.isEmpty(); index++) {
            if (submission.goesAlone(index)) {
                byObject.remove(submission.idHash(index));
            }
        }
    }

    void forgetOver(long now) {
        byObject.values()
                .removeIf(
                        doubt -> doubt.overNanos <= now && (!doubt.mayRepeat || doubt.endedNanos + COPY_NANOS <= now));
    }

    /** Whether the cluster may have forgotten the keys of a batch's marks before another attempt would reach it. */
    static boolean isTooOld(Batch batch, long now) {
        return batch.attempts.firstNanos <= now - REPEATABLE_NANOS;
    }

    /** Whether only its key keeps another attempt from applying a second time. */
    static boolean needsItsKey(Submission submission, int index) {
        return submission.goesAlone(index)
                && (submission.isRepeat || submission.results.wasUnknown(index))
                && hasKey(submission, index);
    }

    /** Only a renewal lacks one, and a late copy of that revives nothing. */
    private static boolean hasKey(Submission submission, int index) {
        return !WritePage.spelled(submission.sheet(), index).getMark().getKey().isEmpty();
    }
}
