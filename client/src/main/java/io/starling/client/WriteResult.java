package io.starling.client;

import io.starling.api.v1.Outcome;

/**
 * What became of one write, after any retries.
 *
 * @param outcome {@code REFUSED} only if no attempt can have been applied, and {@code UNKNOWN} if one still may be
 * @param snapshot for {@code APPLIED} and {@code DUPLICATE}, the snapshot from which the write is visible
 * @param epoch for {@code SUPERSEDED}, the stored epoch
 * @param seq for {@code SUPERSEDED}, the stored sequence number
 * @param error for {@code INVALID}, {@code REFUSED} and {@code UNKNOWN}, the cause
 */
public record WriteResult(Outcome outcome, long snapshot, long epoch, long seq, String error) {
    /** Whether the cluster holds this write, from this attempt or an earlier one. */
    public boolean isApplied() {
        return outcome == Outcome.APPLIED || outcome == Outcome.DUPLICATE;
    }
}
