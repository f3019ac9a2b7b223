package io.starling.cluster.debts;

import com.google.protobuf.ByteString;
import io.starling.cluster.debts.Debts.Owed;
import java.nio.ByteBuffer;
import java.util.List;

/** The debts of one request in one array, so that a node can keep very many. */
final class Bundle {
    private static final int OVERHEAD_BYTES = 120;

    final long dueNanos;
    final long lapseNanos;

    /** From when results are stale unless all of it has been found paid. */
    final long lateNanos;

    private final ByteBuffer rows;

    Bundle(List<Owed> writes, long dueNanos, long lateNanos, long lapseNanos) {
        this.dueNanos = dueNanos;
        this.lateNanos = lateNanos;
        this.lapseNanos = lapseNanos;
        rows = ByteBuffer.allocate(writes.stream()
                .mapToInt(owed -> 1 + Integer.BYTES + owed.row().size())
                .sum());
        for (Owed owed : writes) {
            owed.row().copyTo(rows.put((byte) owed.shard()).putInt(owed.row().size()));
        }
        rows.flip();
    }

    /** Whether the leader gets it anyway, so that it is only checked to end a doubt. */
    boolean isHandedOn() {
        return lateNanos == lapseNanos;
    }

    boolean isLate(long nowNanos) {
        return !isHandedOn() && nowNanos - lateNanos >= 0;
    }

    int bytes() {
        return OVERHEAD_BYTES + rows.capacity();
    }

    boolean hasNext() {
        return rows.hasRemaining();
    }

    void skipRest() {
        rows.position(rows.limit());
    }

    Owed next() {
        return new Owed(rows.get(), ByteString.copyFrom(rows, rows.getInt()));
    }
}
