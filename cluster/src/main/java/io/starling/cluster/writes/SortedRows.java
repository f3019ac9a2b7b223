package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.cluster.debts.Debts.Owed;
import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.ledger.rows.RowWriter;
import io.starling.cluster.shards.Shards;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The rows of one piece of a request, in the order of their shards. It is filled again for a later request. */
final class SortedRows {
    /** Shard {@code s} has the rows, and the bytes, from element {@code s} up to the next. */
    private final int[] firstRows = new int[Shards.COUNT + 1];

    private final int[] firstBytes = new int[Shards.COUNT + 1];
    private byte[] bytes = {};
    private int dearRows;
    private int firstWrite;
    private int writeCount;

    /** For each row, the index of its write. */
    private int[] writes = {};

    /** Takes for each write its shard or a negative number. Write {@code i} lies from {@code ends[i]} to the next. */
    void fill(RowWriter writer, byte[] shards, int[] ends, int first, int count) {
        firstWrite = first;
        writeCount = count;
        byte[] rows = writer.bytes();
        dearRows = writer.dearRows();
        Arrays.fill(firstRows, 0);
        Arrays.fill(firstBytes, 0);
        for (int i = 0; i < count; i++) {
            if (shards[i] >= 0) {
                firstRows[shards[i]]++;
                firstBytes[shards[i]] += ends[i + 1] - ends[i];
            }
        }
        for (int shard = 1; shard <= Shards.COUNT; shard++) {
            firstRows[shard] += firstRows[shard - 1];
            firstBytes[shard] += firstBytes[shard - 1];
        }
        bytes = bytes.length >= bytes() ? bytes : new byte[bytes() + bytes() / 4];
        writes = writes.length >= count ? writes : new int[count + count / 4];
        // Each shard is filled from its end, which leaves its element at its start.
        for (int i = count - 1; i >= 0; i--) {
            if (shards[i] >= 0) {
                firstBytes[shards[i]] -= ends[i + 1] - ends[i];
                System.arraycopy(rows, ends[i], bytes, firstBytes[shards[i]], ends[i + 1] - ends[i]);
                writes[--firstRows[shards[i]]] = first + i;
            }
        }
    }

    /** It has the valid ones among so many writes of its request, from {@link #firstWrite} on. */
    int writes() {
        return writeCount;
    }

    int firstWrite() {
        return firstWrite;
    }

    int count() {
        return firstRows[Shards.COUNT];
    }

    int count(int shard) {
        return firstRows[shard + 1] - firstRows[shard];
    }

    int bytes() {
        return firstBytes[Shards.COUNT];
    }

    int dearRows() {
        return dearRows;
    }

    int capacity() {
        return bytes.length;
    }

    /** The index of the write that this row, counted through all shards, came from. */
    int write(int row) {
        return writes[row];
    }

    int write(int shard, int row) {
        return writes[firstRows[shard] + row];
    }

    /** Copies of some of the rows. */
    List<Owed> pick(Sample sample) {
        List<Owed> picked = new ArrayList<>();
        for (int shard = 0, row = 0, start = 0; shard < Shards.COUNT; shard++) {
            for (; row < firstRows[shard + 1]; row++) {
                int end = Row.end(bytes, start, bytes());
                if (sample.has(row)) {
                    picked.add(new Owed(shard, ByteString.copyFrom(bytes, start, end - start)));
                }
                start = end;
            }
        }
        return picked;
    }

    /** Copies one shard's rows, and returns the offset after them. */
    int copyTo(int shard, byte[] into, int offset) {
        int length = firstBytes[shard + 1] - firstBytes[shard];
        if (length > 0) {
            System.arraycopy(bytes, firstBytes[shard], into, offset, length);
        }
        return offset + length;
    }
}
