package io.starling.client.internal.writes;

import io.starling.api.rows.Columns;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * Tells which writes without room are to end early, so that later writes to their objects can go on in order. A plain report, a
 * renewal or a release applies while memory is full.
 */
final class GivingWay {
    /** The limit of memory rises in steps, so one refusal may be only for fast growth. */
    private static final int ATTEMPTS = 2;

    /** By the hash of an id, how many of its writes are yet to be asked about, or wait. */
    private final Map<Long, Integer> toCome = new HashMap<>();

    GivingWay(Batch batch) {
        ObjIntConsumer<Submission> count =
                (submission, index) -> toCome.merge(submission.idHash(index), 1, Integer::sum);
        batch.forEach(count);
        if (batch.waiting != null) {
            batch.waiting.forEach(count);
        }
    }

    /** For a batch that awaits its next attempt: whether any write may give way that did not at the last look. */
    static boolean isDue(Batch batch) {
        return batch.findsNoRoom
                && batch.laterMayFit
                && batch.attempts.withoutRoom >= ATTEMPTS
                && batch.waitingWrites() != batch.waitingAtLastLook;
    }

    /** Ask about each write of the batch, in their order. */
    boolean ends(Submission submission, int index) {
        boolean isFollowed = toCome.merge(submission.idHash(index), -1, Integer::sum) > 0;
        return isFollowed
                && (submission.goesAlone(index)
                        || submission.sheet().has(Columns.LIST, index)
                        || submission.sheet().has(Columns.FIELD_NAMES, index));
    }
}
