package io.starling.client;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;

/**
 * What became of one write, after any retries.
 *
 * @param outcome {@code REFUSED} only if no attempt can have been applied, and {@code UNKNOWN} if one still may be
 * @param snapshot for {@code APPLIED} and {@code DUPLICATE}, the snapshot from which the write is visible
 * @param epoch for {@code SUPERSEDED}, the stored epoch
 * @param seq for {@code SUPERSEDED}, the stored sequence number
 * @param error for {@code INVALID}, {@code REFUSED} and {@code UNKNOWN}, the cause
 * @param expires for a holder's claim or renewal, the first snapshot that lacks one of its marks, or 0 for never
 * @param reason for a mark's {@code CONFLICT}, what stood in its way, or that a write is from before its id was forgotten
 * @param expired whether the report's time to live had run out when it applied, so that the object is absent
 * @param until for {@code UNKNOWN}, the last snapshot at which any attempt may apply, or 0 if that is not known
 */
public record WriteResult(
        Outcome outcome,
        long snapshot,
        long epoch,
        long seq,
        String error,
        long expires,
        WriteDetail.Reason reason,
        boolean expired,
        long until) {
    public WriteResult(
            Outcome outcome,
            long snapshot,
            long epoch,
            long seq,
            String error,
            long expires,
            WriteDetail.Reason reason) {
        this(outcome, snapshot, epoch, seq, error, expires, reason, false, 0);
    }

    public WriteResult(Outcome outcome, long snapshot, long epoch, long seq, String error) {
        this(outcome, snapshot, epoch, seq, error, 0, WriteDetail.Reason.NO_REASON);
    }

    /** Whether the cluster holds this write, from this attempt or an earlier one. */
    public boolean isApplied() {
        return outcome == Outcome.APPLIED || outcome == Outcome.DUPLICATE;
    }
}
