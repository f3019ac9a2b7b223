package io.starling.client.internal.writes;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.rows.Columns;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Write;
import io.starling.client.WriteResult;
import io.starling.client.internal.transport.Loop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The marks that have ended as unknown and may still apply, by the hash of their object's id. Its next mark or removal must not
 * overtake one. So that first sends it again until it has an outcome, after which its key stops every late copy.
 * The repeat is stamped with the time at which the mark's call ended, so a space that was made since refuses it.
 */
final class Doubts {
    /** A mark's {@code until} is about two seconds away at most. */
    private static final long UNTIL_NANOS = 3_000 * Loop.MILLI;

    /** Longer than any attempt is valid, and may then wait in a node. */
    private static final long COPY_NANOS = 90_000 * Loop.MILLI;

    /** That refusal, in the words of each release. */
    private static final Pattern OLDER_THAN_SPACE = Pattern.compile("former space of this name|older than their space");

    private final Map<Long, Doubt> byObject = new HashMap<>();

    static final class Doubt {
        private final ByteString mark;

        /** When its last call ended. */
        private long endedNanos;

        /** It cannot apply from then on. */
        long overNanos = Long.MIN_VALUE;

        /** False if its caller was given an {@code until}, after which it must not apply. Then the next write waits. */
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

    /** Whether it is a repeat whose space is gone, so that no copy can apply. */
    static boolean hasLostItsSpace(Submission submission, String reason) {
        return submission.isRepeat && OLDER_THAN_SPACE.matcher(reason).find();
    }

    /** The mark that this write must not overtake, if any. */
    @Nullable
    Doubt before(Submission submission, int index) {
        boolean isOrdered = submission.goesAlone(index)
                || submission.sheet().get(Columns.KIND, index, Write.Op.UPDATE_VALUE) == Write.Op.REMOVE_VALUE;
        Doubt doubt = isOrdered ? byObject.get(submission.idHash(index)) : null;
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

    /** These writes have their results, and are tried no more. */
    void onGivenUp(Submission submission, int from, int to, long now) {
        for (int index = from; index < to; index++) {
            if (submission.goesAlone(index) && submission.results.wasUnknown(index)) {
                add(
                        submission.idHash(index),
                        WriteRows.spell(submission.sheet(), index),
                        submission.results.get(index),
                        Math.min(now, submission.stampNanos),
                        now);
            }
        }
    }

    private void add(long idHash, ByteString write, WriteResult result, long endedNanos, long now) {
        if (hasKey(write)) {
            Doubt doubt = byObject.computeIfAbsent(idHash, absent -> new Doubt(write));
            doubt.endedNanos = endedNanos;
            doubt.mayRepeat |= result.until() == 0;
            doubt.overNanos = Math.max(doubt.overNanos, now + (result.until() == 0 ? COPY_NANOS : UNTIL_NANOS));
        }
    }

    /** The cluster has given these writes an outcome, or has no room for them. No other mark has left beside one in doubt. */
    void onAnswered(Submission submission, int from, int to) {
        for (int index = from; index < to && !byObject.isEmpty(); index++) {
            if (submission.goesAlone(index)) {
                byObject.remove(submission.idHash(index));
            }
        }
    }

    void forgetOver(long now) {
        byObject.values().removeIf(doubt -> doubt.overNanos <= now);
    }

    /** Only a renewal lacks one, and a late copy of that revives nothing. */
    private static boolean hasKey(ByteString write) {
        try {
            return !Write.parseFrom(write).getMark().getKey().isEmpty();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The client cannot read a write that it has encoded", e);
        }
    }
}
