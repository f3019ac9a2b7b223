package io.starling.cluster.rows;

import io.starling.api.Cursor;
import io.starling.api.Varints;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.model.FenceRules;
import io.starling.model.Limits;
import java.util.Objects;

/**
 * What became of a row that was not simply applied. An instance is refilled for each, since a fleet's backlog may bring
 * millions.
 *
 * <p>Encoded, it is the row as a varint, a byte each for the outcome and its cause, the snapshot in eight, and three
 * varints. It holds no text, so the results of a batch are never much larger than its rows.
 */
public final class RowResult {
    public static final int MOST_BYTES = 5 + 2 + Long.BYTES + 3 * 10;

    public static final String WHY_UNKNOWN = "A mark's key was used under 0.3.0, which did not record for which mark."
            + " Read the object, and send the mark with a new key if it is still needed.";

    public static final String WHY_STALE = "The writes met an id that had just been forgotten. Send them again.";

    public static final String WHY_OVERTAKING =
            "An earlier report of the same object has not applied. Send the refused ones again, in order.";

    public static final String WHY_BUSY =
            "The writes of one shard have reached the limit of " + FenceRules.EVENTS_AT_ONCE
                    + " fence events at once, or as much work in tests of fences. Send the refused ones again, in order.";

    /** Why a table calls a row invalid. */
    public enum Fault {
        UNREADABLE("the write was damaged on its way to the ledger"),
        KEY_REUSED("key was used for a different mark on this object in the last ten minutes;"
                + " give each operation a key of its own"),
        TOO_MANY_MARKS("add would take the object over the limit of " + Limits.TAGS + " marks; drop some first"),
        FORGOTTEN(
                "the cluster may have forgotten this id since the report's fixTime, so it cannot tell whether the report is"
                        + " outdated; leave the report out, or send it with a higher epoch to bring the object back"),
        TOO_MANY_FIELDS("fields would take the object over the limit of " + Limits.FIELDS
                + " fields from marks, or add over that of " + Limits.TAGS + " marks; drop some first"),
        TOO_MANY_CROSSINGS("the line from the object's last position passes the limit of " + FenceRules.CROSSED
                + " crossed fences; send positions along the way, or remove the object first"),
        UNPROVED("the write is so late that the cluster no longer knows whether another had its seq, and it would set"
                + " or end the object's tags, fields or marks; leave it out, or send what still holds with a new seq");

        private final String error;

        Fault(String error) {
            this.error = error;
        }
    }

    private static final int STALE = 1;
    private static final int FOR_SPACE = 9;
    private static final int OVERTAKING = 2;
    private static final int BUSY = 3;
    private static final int OF_PRESENT_OBJECT = 4;
    private static final Fault[] FAULTS = Fault.values();

    /** Its place among its shard's rows in the batch. */
    public int row;

    public Outcome outcome = Outcome.UNKNOWN;
    public long snapshot;

    /** Those that are stored, if it is superseded. */
    public long epoch;

    public long seq;

    /** When a holder's marks expire, or 0. */
    public long expires;

    /** The report had expired when it applied. */
    public boolean expired;

    private int cause;

    /** Starts the result of the same row anew. */
    public RowResult set(Outcome newOutcome, long newSnapshot) {
        outcome = newOutcome;
        snapshot = newSnapshot;
        epoch = 0;
        seq = 0;
        expires = 0;
        expired = false;
        cause = 0;
        return this;
    }

    public void setReason(WriteDetail.Reason reason) {
        cause = reason.getNumber();
    }

    @SuppressWarnings("EnumOrdinal") // Only nodes of one version exchange it.
    public void setFault(Fault fault) {
        cause = fault.ordinal();
    }

    /** Makes it a refusal that is not for memory, but since a handle in its entry has failed the check. */
    public void setStale() {
        set(Outcome.REFUSED, 0).cause = STALE;
    }

    public boolean isStale() {
        return outcome == Outcome.REFUSED && cause == STALE;
    }

    /** Makes it a refusal since an earlier report of its object and request has not applied. */
    public void setOvertaking() {
        set(Outcome.REFUSED, 0).cause = OVERTAKING;
    }

    public boolean isOvertaking() {
        return outcome == Outcome.REFUSED && cause == OVERTAKING;
    }

    /** Makes it a refusal since the step has no time left for the row's fences. */
    public void setBusy() {
        set(Outcome.REFUSED, 0).cause = BUSY;
    }

    public boolean isBusy() {
        return outcome == Outcome.REFUSED && cause == BUSY;
    }

    /** Makes it a refusal for memory, of a report whose object can still move. */
    public void setLaterMayFit() {
        set(Outcome.REFUSED, 0).cause = OF_PRESENT_OBJECT;
    }

    public boolean laterMayFit() {
        return outcome == Outcome.REFUSED && cause == OF_PRESENT_OBJECT;
    }

    /** Makes it a refusal because the row's space is full or deleted. */
    public void setRefusedForSpace() {
        set(Outcome.REFUSED, 0).cause = FOR_SPACE;
    }

    public boolean isRefusedForSpace() {
        return outcome == Outcome.REFUSED && cause == FOR_SPACE;
    }

    /** Whether a reply needs a {@link WriteDetail} for it. */
    public boolean hasDetail() {
        return outcome == Outcome.SUPERSEDED
                || outcome == Outcome.INVALID
                || (cause != 0 && outcome != Outcome.REFUSED)
                || expires != 0
                || expired;
    }

    public WriteDetail.Builder detail() {
        var detail = WriteDetail.newBuilder()
                .setEpoch(epoch)
                .setSeq(seq)
                .setExpires(expires)
                .setExpired(expired);
        if (outcome != Outcome.INVALID) {
            return detail.setReasonValue(cause);
        }
        Fault fault = FAULTS[cause < FAULTS.length ? cause : 0];
        return detail.setError(fault.error)
                .setReason(fault == Fault.FORGOTTEN ? WriteDetail.Reason.FORGOTTEN : WriteDetail.Reason.NO_REASON);
    }

    /** Returns where it ends. */
    public int write(byte[] bytes, int from) {
        int at = Varints.put(bytes, from, row);
        bytes[at] = (byte) outcome.getNumber();
        bytes[at + 1] = (byte) (cause << 1 | (expired ? 1 : 0));
        Row.LONG.set(bytes, at + 2, snapshot);
        at = Varints.put(bytes, at + 2 + Long.BYTES, epoch);
        return Varints.put(bytes, Varints.put(bytes, at, seq), expires);
    }

    /** Returns whether a whole one followed. */
    public boolean read(Cursor in) {
        if (!in.hasMore()) {
            return false;
        }
        try {
            row = (int) in.varint();
            outcome = Objects.requireNonNullElse(Outcome.forNumber(in.oneByte()), Outcome.UNKNOWN);
            int causeAndExpired = Byte.toUnsignedInt(in.oneByte());
            cause = causeAndExpired >> 1;
            expired = (causeAndExpired & 1) != 0;
            snapshot = in.fixed64();
            epoch = in.varint();
            seq = in.varint();
            expires = in.varint();
            return true;
        } catch (Cursor.Broken broken) {
            return false;
        }
    }
}
