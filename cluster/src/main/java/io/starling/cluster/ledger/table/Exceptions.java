package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.cluster.ledger.rows.RowResult;
import io.starling.model.ObjectState;
import java.util.Arrays;

/** Gathers the results of those rows of one entry that were not simply applied. Each call is about the present row. */
final class Exceptions {
    private static final int KEPT_BYTES = 16 << 10;

    private final RowResult result = new RowResult();
    private byte[] bytes = new byte[KEPT_BYTES];
    private int size;

    /** Takes its number in the entry. */
    void beginRow(int number) {
        result.row = number;
    }

    /** Returns the entry's encoded {@link RowResult}s, and starts the next entry. */
    ByteString take() {

        if (size == 0) {
            return ByteString.EMPTY;
        }
        ByteString taken = ByteString.copyFrom(bytes, 0, size);
        size = 0;
        bytes = bytes.length > KEPT_BYTES ? new byte[KEPT_BYTES] : bytes;
        return taken;
    }

    void give(Outcome outcome, long snapshot) {
        result.set(outcome, snapshot);
        append();
    }

    /** For lack of memory. */
    void refuse() {
        give(Outcome.REFUSED, 0);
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
