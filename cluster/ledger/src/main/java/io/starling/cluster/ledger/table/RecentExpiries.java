package io.starling.cluster.ledger.table;

import io.starling.api.v1.Mark;
import io.starling.cluster.rows.IdBytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * When whose marks last expired in one copy, so that a failed renewal counts only if it may have saved one. It errs towards
 * later. Copies may differ in it, and it is not stored.
 */
final class RecentExpiries {
    static final long NO_TEXT = hashOf("");

    private static final int CELLS = 1024;

    /** By the hash of a slot and a key. It is empty until the first expiry. */
    private long[] cells = {};

    private long latest;
    private long unknownThrough;

    static long hashOf(byte[] text, int from, int to) {
        return IdBytes.longHash(text, from, to - from, 0);
    }

    private static long hashOf(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return hashOf(bytes, 0, bytes.length);
    }

    static long keyOf(long holderHash, long nameHash) {
        return HashCommon.mix(holderHash) + nameHash;
    }

    void add(int slot, long[] keys, long snapshot) {
        cells = cells.length == 0 ? new long[CELLS] : cells;
        latest = snapshot;
        for (long key : keys) {
            cells[cell(slot, key)] = snapshot;
        }
    }

    /** An image does not tell what has expired before it. */
    void onLoaded(long snapshot) {
        unknownThrough = snapshot;
    }

    /** Whether any mark that the renewal is for may have expired at this snapshot or later. */
    boolean mayHave(int found, Mark renewal, long snapshot) {
        long holder = hashOf(renewal.getHolder());
        List<String> names = renewal.getAddCount() > 0 ? renewal.getAddList() : List.of("");
        return unknownThrough >= snapshot
                || (latest >= snapshot
                        && (found == IdIndex.ABSENT
                                || names.stream()
                                        .anyMatch(name ->
                                                cells[cell(found, keyOf(holder, hashOf(name)))] >= snapshot)));
    }

    private static int cell(int slot, long key) {
        return (int) HashCommon.mix(key + slot) & (CELLS - 1);
    }
}
