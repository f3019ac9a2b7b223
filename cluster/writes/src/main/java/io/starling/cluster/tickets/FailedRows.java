package io.starling.cluster.tickets;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The failed writes of one ticket in one array, so that a node can keep very many. */
final class FailedRows {
    private final ByteBuffer rows;
    private final BitSet found = new BitSet(0);
    private final int listBytes;
    private int unfound;
    private int given;

    FailedRows(List<FailedRow> writes) {
        rows = ByteBuffer.allocate(writes.stream()
                .mapToInt(failed -> 1 + Integer.BYTES + failed.row().size())
                .sum());
        for (FailedRow failed : writes) {
            failed.row()
                    .copyTo(rows.put((byte) failed.shard()).putInt(failed.row().size()));
        }
        rows.flip();
        listBytes = writes.stream().mapToInt(LateWrite::bytesOf).sum();
        unfound = writes.size();
    }

    int bytes() {
        return rows.capacity();
    }

    /** What they count as in a list of late writes. */
    int listBytes() {
        return listBytes;
    }

    boolean hasNext() {
        return rows.hasRemaining();
    }

    boolean hasAnyFound() {
        return !found.isEmpty();
    }

    TicketBook.Question next(TicketBook.Entry ticket) {
        return new TicketBook.Question(ticket, given++, read(rows));
    }

    /** Those that the ledger is not known to have. */
    List<TicketBook.Question> unfound(TicketBook.Entry ticket) {
        List<TicketBook.Question> missing = new ArrayList<>(unfound);
        ByteBuffer all = rows.duplicate().rewind();
        for (int index = 0; all.hasRemaining(); index++) {
            FailedRow row = read(all);
            if (!found.get(index)) {
                missing.add(new TicketBook.Question(ticket, index, row));
            }
        }
        return missing;
    }

    /** The ledger has one of them. Returns whether it has all. */
    boolean onFound(int index) {
        unfound -= found.get(index) ? 0 : 1;
        found.set(index);
        return unfound == 0;
    }

    private static FailedRow read(ByteBuffer from) {
        return new FailedRow(from.get(), ByteString.copyFrom(from, from.getInt()));
    }
}
