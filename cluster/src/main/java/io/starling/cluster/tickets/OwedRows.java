package io.starling.cluster.tickets;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;

/** The failed writes of one ticket in one array, so that a node can keep very many. */
final class OwedRows {
    private final ByteBuffer rows;
    private int unfound;

    OwedRows(List<Owed> writes) {
        rows = ByteBuffer.allocate(writes.stream()
                .mapToInt(owed -> 1 + Integer.BYTES + owed.row().size())
                .sum());
        for (Owed owed : writes) {
            owed.row().copyTo(rows.put((byte) owed.shard()).putInt(owed.row().size()));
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

    Owed next() {
        return new Owed(rows.get(), ByteString.copyFrom(rows, rows.getInt()));
    }

    /** The ledger has one of them. Returns whether that was the last. */
    boolean onFound() {
        return --unfound == 0;
    }
}
