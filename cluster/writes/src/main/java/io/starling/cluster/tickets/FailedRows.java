package io.starling.cluster.tickets;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;

/** The failed writes of one ticket in one array, so that a node can keep very many. */
final class FailedRows {
    private final ByteBuffer rows;
    private int unfound;

    FailedRows(List<FailedRow> writes) {
        rows = ByteBuffer.allocate(writes.stream()
                .mapToInt(failed -> 1 + Integer.BYTES + failed.row().size())
                .sum());
        for (FailedRow failed : writes) {
            failed.row()
                    .copyTo(rows.put((byte) failed.shard()).putInt(failed.row().size()));
        }
        rows.flip();
        unfound = writes.size();
    }

    int bytes() {
        return rows.capacity();
    }

    boolean hasNext() {
        return rows.hasRemaining();
    }

    FailedRow next() {
        return new FailedRow(rows.get(), ByteString.copyFrom(rows, rows.getInt()));
    }

    /** The ledger has one of them. Returns whether that was the last. */
    boolean onFound() {
        return --unfound == 0;
    }
}
