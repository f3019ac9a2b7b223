package io.starling.cluster.writes;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.cluster.ledger.rows.RowWriter;
import io.starling.cluster.port.Writes;
import io.starling.model.BadInput;
import io.starling.model.WriteFields;
import io.starling.model.WriteRules;
import java.util.Objects;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/** Checks one request's writes after another's, and turns them into rows in the order of the request. */
final class Packer {
    static final byte INVALID = -1;

    private static final int USUAL_ROWS = 1000;
    private static final int KEPT_BYTES = 1 << 20;
    private static final int KEPT_PACKERS = 8;

    /** Lends packers to callers' threads. A kept one's arrays are still in the cache, and make no garbage. */
    static final class Pool {
        private final BlockingDeque<Packer> idle = new LinkedBlockingDeque<>(KEPT_PACKERS);

        private volatile long snapshot;

        void onCut(long newSnapshot) {
            snapshot = newSnapshot;
        }

        Packer take() {
            Packer packer = Objects.requireNonNullElseGet(idle.pollFirst(), Packer::new);

            packer.snapshot = snapshot;
            return packer;
        }

        void give(Packer packer) {
            if (packer.rows.bytes().length <= KEPT_BYTES && packer.write.bytes().length <= KEPT_BYTES) {
                boolean unused = idle.offerFirst(packer);
            }
        }
    }

    final RowWriter rows = new RowWriter(USUAL_ROWS);
    /** For each write, its shard or {@link #INVALID}. */
    byte[] shards = new byte[0];
    /** Write {@code i} has the bytes from {@code ends[i]} to {@code ends[i + 1]}. */
    int[] ends = new int[1];

    private final WriteFields write = new WriteFields();
    private long snapshot;

    /** Notes the invalid writes in the reply. */
    void pack(Writes request, boolean live, EncodedReply reply) {
        if (shards.length < request.count()) {
            shards = new byte[request.count()];
            ends = new int[request.count() + 1];
        }
        rows.clear();
        request.forEach((index, bytes, from, to) -> {
            try {
                request.checkAllowed(write.read(bytes, from, to).getOpValue());
                WriteRules.check(write);
                if (live && write.hasFixTime()) {
                    WriteRules.checkLiveFixTime(write.getFixTime(), snapshot / 1000);
                }
                shards[index] = (byte) rows.add(write);
            } catch (BadInput bad) {
                shards[index] = INVALID;
                reply.set(index, Outcome.INVALID_VALUE, 0);
                reply.add(WriteDetail.newBuilder().setIndex(index).setError(bad.getMessage()));
            }
            ends[index + 1] = rows.size();
        });
    }
}
