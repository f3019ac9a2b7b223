package io.starling.cluster.ledger;

import com.google.protobuf.ByteString;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.RowDictionary;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.BatchOutcome;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.WriteBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What this node has of one batch of one writer. A batch never changes, so its parts may come from anywhere. */
final class StoredBatch {
    private static final int OVERHEAD_BYTES = 600;

    final long writer;
    final long number;
    /** The step that opened the writer. */
    final long opened;
    /** The node that waits for the outcomes. */
    final String gateway;

    /** As in {@link WriteBatch}. */
    final int format;

    final int limit;
    final int dearRows;
    final List<CommonRow> common;
    final BatchLegend legend;
    final @Nullable RowDictionary dictionary;

    /** The shards whose rows are here, if only to know that there are none. */
    long shards;
    /** Those that are on disk too. */
    long synced;

    /** The message that brought it from its gateway, whose array its rows lie in. */
    @Nullable
    Envelope message;

    /** The sync that logs its last part, or 0 if it was read from the log at the start. */
    long loggedBy = Long.MAX_VALUE;

    /** What its gateway has yet to be told. */
    BatchOutcome.@Nullable Builder untold;

    private final ByteString[] entries = new ByteString[Shards.COUNT];
    private long bytes = OVERHEAD_BYTES;

    StoredBatch(WriteBatch part) {
        writer = part.getWriter();
        number = part.getNumber();
        opened = part.getOpened();
        gateway = part.getGateway();
        format = part.getFormat();
        limit = part.getLimit();
        dearRows = part.getDearRows();
        common = part.getCommonList();
        common.forEach(row -> bytes += OVERHEAD_BYTES + row.getSerializedSize());
        dictionary = part.getDictionary().isEmpty() ? null : new RowDictionary(part.getDictionary());
        legend = new BatchLegend(part.getLegend());
        bytes += part.getDictionary().size() + 2L * part.getLegend().size();
    }

    /** Takes the part's shards that are new, and returns whether there were any. */
    boolean merge(WriteBatch part) {
        long fresh = part.getShards() & ~shards;
        for (long rest = fresh; rest != 0; rest &= rest - 1) {
            int shard = Long.numberOfTrailingZeros(rest);
            entries[shard] = part.getEntries(Masks.rank(part.getShards(), shard));
            bytes += entries[shard].size();
        }
        shards |= fresh;
        return fresh != 0;
    }

    /** The rows of a shard that is here. */
    ByteString entry(int shard) {
        return entries[shard];
    }

    /** Those of the wanted shards that are here. */
    WriteBatch part(long wanted) {
        var part = WriteBatch.newBuilder()
                .setWriter(writer)
                .setNumber(number)
                .setOpened(opened)
                .setGateway(gateway)
                .setFormat(format)
                .setLimit(limit)
                .setLegend(legend.encoded())
                .setDictionary(dictionary == null ? ByteString.EMPTY : dictionary.encoded())
                .setDearRows(dearRows)
                .addAllCommon(common)
                .setShards(wanted & shards);
        Masks.forEach(wanted & shards, shard -> part.addEntries(entries[shard]));
        return part.build();
    }

    long bytes() {
        return bytes;
    }
}
