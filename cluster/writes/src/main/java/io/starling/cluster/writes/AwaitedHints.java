package io.starling.cluster.writes;

import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.cluster.rows.RowResult;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.ShardExceptions;
import java.util.Arrays;
import java.util.BitSet;

/** The reports of one batch whose outcomes will give a hint, or renew one that is getting old. */
final class AwaitedHints {
    /** For a report that went with its id, and whose slot the outcome tells. */
    static final int TO_BE_TOLD = -1;

    private final Hints hints;

    /** Two for each report: its key, and its row above its slot. Shard {@code s} has the reports from {@code starts[s]} up to the next. */
    private long[] words = {};

    private int count;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads that warm the cache.
    private int touched;

    private final int[] starts = new int[Shards.COUNT + 1];

    AwaitedHints(Hints hints) {
        this.hints = hints;
    }

    /** Takes the row's number in its entry. */
    void add(long key, int row, int slot) {
        words = 2 * count < words.length
                ? words
                : Arrays.copyOf(words, 2 * Math.max(2 * count, hints.lastAwaited * 5 / 4) + 8);
        words[2 * count] = key;
        words[2 * count + 1] = (long) row << Integer.SIZE | Integer.toUnsignedLong(slot);
        count++;
    }

    /** Comes after each shard's rows, for all shards in turn. */
    void endShard(int shard) {
        starts[shard + 1] = count;
        if (shard == Shards.COUNT - 1) {
            hints.lastAwaited = count;
        }
    }

    /** Only a report that has applied counts, since no other keeps its id from being forgotten. */
    void onOutcome(int shard, long snapshot, ShardExceptions told) {
        hints.onOutcome(shard, snapshot, told.getForgottenThrough());
        HintTable table = hints.of(shard);
        BitSet excepted = told.getRows().isEmpty() ? null : exceptedRows(told, table);
        int sum = 0;
        for (int i = starts[shard]; i < starts[shard + 1]; i++) {
            sum += table.touch(words[2 * i]);
        }
        touched = sum;
        Cursor handles = new Cursor().open(Bytes.of(told.getHandles()));
        for (int i = starts[shard]; i < starts[shard + 1]; i++) {
            int slot = (int) words[2 * i + 1];
            slot = slot == TO_BE_TOLD && handles.hasMore() ? readSlot(handles) : slot;
            if (slot >= 0 && (excepted == null || !excepted.get((int) (words[2 * i + 1] >>> Integer.SIZE)))) {
                table.put(words[2 * i], slot, HintTable.periodOf(snapshot));
            }
        }
    }

    /** A hint is checked when it is used, so a damaged one costs no more than a missing one. */
    private static int readSlot(Cursor handles) {
        try {
            return (int) handles.varint() - 1;
        } catch (Cursor.Broken broken) {
            return TO_BE_TOLD;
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
