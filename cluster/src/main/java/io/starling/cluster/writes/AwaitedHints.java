package io.starling.cluster.writes;

import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.cluster.ledger.rows.RowResult;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.ShardExceptions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/** The reports of one batch whose outcomes will give a hint, or renew one that is getting old. */
final class AwaitedHints {
    /** For a report that went with its id, and whose slot the outcome tells. */
    static final int TO_BE_TOLD = -1;

    private final Hints hints;

    // By shard and then by row. Shard s has the elements from starts[s] up to the next.
    private final LongArrayList keys = new LongArrayList();
    private final IntArrayList rows = new IntArrayList();
    private final IntArrayList slots = new IntArrayList();
    private final int[] starts = new int[Shards.COUNT + 1];

    AwaitedHints(Hints hints) {
        this.hints = hints;
    }

    /** Takes the row's number in its entry. */
    void add(long key, int row, int slot) {
        keys.add(key);
        rows.add(row);
        slots.add(slot);
    }

    /** Comes after each shard's rows, for all shards in turn. */
    void endShard(int shard) {
        starts[shard + 1] = keys.size();
    }

    /** Only a report that has applied counts, since no other keeps its id from being forgotten. */
    void onOutcome(int shard, long snapshot, ShardExceptions told) {
        hints.onOutcome(shard, snapshot, told.getForgottenThrough());
        HintTable table = hints.of(shard);
        BitSet excepted = told.getRows().isEmpty() ? null : exceptedRows(told, table);
        Cursor handles = new Cursor().open(Bytes.of(told.getHandles()));
        for (int i = starts[shard]; i < starts[shard + 1]; i++) {
            int slot =
                    slots.getInt(i) == TO_BE_TOLD && handles.hasMore() ? (int) handles.varint() - 1 : slots.getInt(i);
            if (slot >= 0 && (excepted == null || !excepted.get(rows.getInt(i)))) {
                table.put(keys.getLong(i), slot, HintTable.periodOf(snapshot));
            }
        }
    }

    private static BitSet exceptedRows(ShardExceptions told, HintTable table) {
        var excepted = new BitSet();
        var result = new RowResult();
        for (Cursor in = new Cursor().open(Bytes.of(told.getRows())); result.read(in); ) {
            excepted.set(result.row);
        }
        // Nothing tells which hint was wrong, and whatever made it so may have made others so.
        if (result.isStale()) {
            table.clear();
        }
        return excepted;
    }
}
