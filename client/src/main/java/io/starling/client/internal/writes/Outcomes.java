package io.starling.client.internal.writes;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.client.WriteResult;
import io.starling.client.WriteResults;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The results of one call's writes, which the writer fills in as their attempts end. */
final class Outcomes extends WriteResults {
    private static final long NO_LIMIT = Long.MAX_VALUE;

    private final int size;

    /** Unless 0, every write was applied at this snapshot, and the lists are empty. */
    private long allAppliedAt;

    /** The same if every write was refused. */
    private @Nullable WriteDetail allRefusedFor;

    private Outcome[] outcomes = {};
    private long[] snapshots = {};

    /** The last snapshot at which any attempt may apply: 0 if none was unknown, and else at most {@link #NO_LIMIT}. */
    private long[] until = {};

    private @Nullable WriteDetail @Nullable [] details;

    private @Nullable String[] lacksOfRoom = {};

    Outcomes(int size) {
        this.size = size;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Outcome outcome(int index) {
        Objects.checkIndex(index, size);
        return allAppliedAt != 0 ? Outcome.APPLIED : allRefusedFor != null ? Outcome.REFUSED : outcomes[index];
    }

    @Override
    public long snapshot(int index) {
        Objects.checkIndex(index, size);
        return allAppliedAt != 0 || allRefusedFor != null ? allAppliedAt : snapshots[index];
    }

    @Override
    public boolean wasUnknown(int index) {
        return index < until.length && until[index] != 0;
    }

    @Override
    public String lackOfRoom(int index) {
        return index < lacksOfRoom.length ? Objects.requireNonNullElse(lacksOfRoom[index], "") : "";
    }

    void markNoRoom(int index, String reason) {
        lacksOfRoom = lacksOfRoom.length < size ? new String[size] : lacksOfRoom;
        lacksOfRoom[index] = reason;
    }

    @Override
    public WriteResult get(int index) {
        WriteDetail detail = Objects.requireNonNullElse(
                details == null ? allRefusedFor : details[index], WriteDetail.getDefaultInstance());
        return new WriteResult(
                outcome(index),
                snapshot(index),
                detail.getEpoch(),
                detail.getSeq(),
                detail.getError(),
                detail.getExpires(),
                detail.getReason(),
                detail.getExpired(),
                outcome(index) == Outcome.UNKNOWN && until[index] != NO_LIMIT ? until[index] : 0);
    }

    /** Takes the last snapshot at which that attempt may apply, or 0 if none is known. */
    void markUnknown(int index, long attemptUntil) {
        until = until.length < size ? new long[size] : until;
        until[index] = Math.max(until[index], attemptUntil == 0 ? NO_LIMIT : attemptUntil);
    }

    void setApplied(int from, int to, long snapshot) {
        if (to - from == size) {
            allAppliedAt = snapshot;
        } else {
            makeLists();
            Arrays.fill(outcomes, from, to, Outcome.APPLIED);
            Arrays.fill(snapshots, from, to, snapshot);
        }
    }

    /** Those with an attempt that may apply end as unknown. */
    void setRefused(int from, int to, WriteDetail cause) {
        if (to - from == size && until.length == 0) {
            allRefusedFor = cause;
            return;
        }
        for (int index = from; index < to; index++) {
            set(index, Outcome.REFUSED, 0, cause);
        }
    }

    /** For all that have no result yet. */
    void setRestUnknown(WriteDetail cause) {
        for (int index = 0; index < size && allAppliedAt == 0 && allRefusedFor == null; index++) {
            if (index >= outcomes.length || outcomes[index] == null) {
                markUnknown(index, 0);
                set(index, Outcome.UNKNOWN, 0, cause);
            }
        }
    }

    private void makeLists() {
        if (outcomes.length < size) {
            outcomes = new Outcome[size];
            snapshots = new long[size];
        }
    }

    void set(int index, Outcome outcome, long snapshot, @Nullable WriteDetail detail) {
        makeLists();
        outcomes[index] = outcome == Outcome.REFUSED && wasUnknown(index) ? Outcome.UNKNOWN : outcome;
        snapshots[index] = snapshot;
        if (detail != null) {
            if (details == null) {
                details = new WriteDetail[size()];
            }
            details[index] = detail;
        }
    }
}
