package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.BatchOutcome;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.cluster.wire.WriteBatch;

/** The rows of one batch as bytes. They never change, since a node may put a batch together from several sends. */
final class EncodedBatch {
    private final ByteString legend;
    private final ByteString[] entries;
    private final int[] rows;
    private final int dearRows;
    private final long shardsWithRows;
    private final AwaitedHints awaited;
    private long unheard;

    EncodedBatch(ByteString legend, ByteString[] entries, int[] rows, int dearRows, AwaitedHints awaited) {
        this.awaited = awaited;
        this.legend = legend;
        this.entries = entries;
        this.rows = rows;
        this.dearRows = dearRows;
        long shards = 0;
        for (int shard = 0; shard < rows.length; shard++) {
            shards |= rows[shard] == 0 ? 0 : Masks.of(shard);
        }
        shardsWithRows = shards;
        unheard = shards;
    }

    long shardsWithRows() {
        return shardsWithRows;
    }

    /** Of the part for these shards. */
    int bytes(long shards) {
        int bytes = legend.size();
        for (long rest = shards & shardsWithRows; rest != 0; rest &= rest - 1) {
            bytes += entries[Long.numberOfTrailingZeros(rest)].size();
        }
        return bytes;
    }

    int rows(long shards) {
        int count = 0;
        for (long rest = shards & shardsWithRows; rest != 0; rest &= rest - 1) {
            count += rows[Long.numberOfTrailingZeros(rest)];
        }
        return count;
    }

    /** Adds what the node that keeps these shards gets. */
    WriteBatch.Builder addTo(WriteBatch.Builder part, long shards) {
        Masks.forEach(shards, shard -> part.addEntries(entries[shard]));
        return part.setLegend(legend).setDearRows(dearRows).setShards(shards);
    }

    /** Learns handles from the first outcome that comes for each shard. */
    void onOutcome(BatchOutcome outcome) {
        long news = unheard & outcome.getShards();
        unheard &= ~news;
        for (ShardExceptions told : outcome.getExceptionsList()) {
            if (Shards.isValid(told.getShard()) && Masks.has(news, told.getShard())) {
                news &= ~Masks.of(told.getShard());
                awaited.onOutcome(told.getShard(), outcome.getSnapshot(), told);
            }
        }
        Masks.forEach(
                news, shard -> awaited.onOutcome(shard, outcome.getSnapshot(), ShardExceptions.getDefaultInstance()));
    }
}
