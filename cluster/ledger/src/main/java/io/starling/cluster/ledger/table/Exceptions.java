package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.Varints;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowResult;
import io.starling.cluster.rows.RowRule;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.model.ObjectState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gathers the results of those rows of one entry that were not simply applied. Each call is about the present row. */
final class Exceptions {
    private static final int KEPT_BYTES = 16 << 10;

    private final RowResult result = new RowResult();
    private byte[] bytes = new byte[KEPT_BYTES];
    private int size;

    private byte[] handles = new byte[KEPT_BYTES];
    private int handleBytes;
    private int rowStart;

    /** Takes its number in the entry. */
    void beginRow(int number) {
        result.row = number;
        rowStart = size;
    }

    boolean isException() {
        return size > rowStart;
    }

    /** Comes for each report with an id. Takes its slot if it was simply applied, and else {@link IdIndex#ABSENT}. */
    void tellHandle(int slot) {
        if (handleBytes + Long.BYTES > handles.length) {
            handles = Arrays.copyOf(handles, 2 * handles.length);
        }
        handleBytes = Varints.put(handles, handleBytes, slot + 1L);
    }

    /** Returns what the entry's gateway must be told, which is usually nothing, and starts the next entry. */
    @Nullable
    ShardExceptions take(Table table) {
        long forgotten = table.freedThrough();
        forgotten = forgotten > table.snapshot - Handles.LIFE_MICROS ? forgotten : 0;
        if (size == 0 && handleBytes == 0 && forgotten == 0) {
            return null;
        }
        ShardExceptions taken = ShardExceptions.newBuilder()
                .setShard(table.shard)
                .setRows(ByteString.copyFrom(bytes, 0, size))
                .setHandles(ByteString.copyFrom(handles, 0, handleBytes))
                .setForgottenThrough(forgotten)
                .build();
        size = 0;
        handleBytes = 0;
        bytes = bytes.length > KEPT_BYTES ? new byte[KEPT_BYTES] : bytes;
        handles = handles.length > KEPT_BYTES ? new byte[KEPT_BYTES] : handles;
        return taken;
    }

    /** For a whole entry of so many rows. */
    void unreadable(int rows) {
        for (result.row = 0; result.row < rows; result.row++) {
            invalid(RowResult.Fault.UNREADABLE);
        }
    }

    /** For a whole entry whose handles have failed their check. Its other rows are refused too, so that none overtakes. */
    void stale(int rows) {
        for (result.row = 0; result.row < rows; result.row++) {
            result.setStale();
            append();
        }
    }

    void give(Outcome outcome, long snapshot) {
        result.set(outcome, snapshot);
        append();
    }

    /** For lack of memory. */
    void refuse() {
        give(Outcome.REFUSED, 0);
    }

    /** The same for a row that may be a report. Its sender holds the next ones back, which may need no memory. */
    void refuse(Table table, int found, Row refused) {
        if (refused.follows(RowRule.REFUSALS_TELL_PRESENCE) && table.isPresent(found)) {
            result.setLaterMayFit();
            append();
        } else {
            refuse();
        }
    }

    void refuseAsBusy() {
        result.setBusy();
        append();
    }

    void refuseToOvertake() {
        result.setOvertaking();
        append();
    }

    void refuseForSpace() {
        result.setRefusedForSpace();
        append();
    }

    void invalid(RowResult.Fault fault) {
        result.set(Outcome.INVALID, 0).setFault(fault);
        append();
    }

    void conflict(WriteDetail.Reason reason, long snapshot) {
        result.set(Outcome.CONFLICT, snapshot).setReason(reason);
        append();
    }

    /** For a holder's marks, which expire then. */
    void held(long snapshot, long expires) {
        result.set(Outcome.APPLIED, snapshot).expires = expires == ObjectState.NEVER ? 0 : expires;
        append();
    }

    /** For a report that applied, but had expired by then. */
    void expired(long snapshot) {
        result.set(Outcome.APPLIED, snapshot).expired = true;
        append();
    }

    /** For a report that is no newer than the stored one, and may repeat it. */
    void passOver(boolean repeats, ObjectRecord stored, long snapshot) {
        if (repeats) {
            result.set(Outcome.DUPLICATE, stored.applied()).expired = stored.hadExpiredWhenApplied();
        } else {
            result.set(Outcome.SUPERSEDED, snapshot);
            result.epoch = stored.epoch();
            result.seq = stored.seq();
        }
        append();
    }

    private void append() {
        if (size + RowResult.MOST_BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * bytes.length);
        }
        size = result.write(bytes, size);
    }
}
