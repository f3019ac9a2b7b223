package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.ledger.Mail;
import io.starling.cluster.ledger.rows.RowShortener;
import io.starling.cluster.shards.Shards;
import java.util.Arrays;
import java.util.List;

/** Lays one batch after another out by shard, in arrays that it uses again, and shortens the rows where that pays. */
final class BatchEncoder {
    /** Shortening costs every copy time, which only long rows earn back. */
    private static final int LEAST_ROW_BYTES = 80;

    private static final int LEAST_ROWS = 8;
    private static final int MOST_SHORT_PERCENT = 80;

    /** After a batch that had too little in common, so many are not tried. */
    private static final int RESTING_BATCHES = 32;

    /** For each shard, its rows. Like the dictionary, which is empty if they are whole, valid until the next batch. */
    private final ByteString[] entries = new ByteString[Shards.COUNT];

    private ByteString dictionary = ByteString.EMPTY;

    private final int[] starts = new int[Shards.COUNT + 1];
    private final RowShortener shortener = new RowShortener();
    private byte[] rows = {};
    private int resting;

    /** Takes the rows in the order in which they apply. They are free again afterwards. */
    EncodedBatch encode(List<SortedRows> requests) {
        long count = requests.stream().mapToLong(SortedRows::count).sum();
        int bytes = requests.stream().mapToInt(SortedRows::bytes).sum();
        resting = Math.max(0, resting - 1);
        boolean tries = resting == 0 && count >= LEAST_ROWS && bytes >= count * LEAST_ROW_BYTES;
        int[] counts = new int[Shards.COUNT];
        layOut(requests, bytes, tries, counts);
        if (tries && 100L * shortener.bytes() > (long) MOST_SHORT_PERCENT * bytes) {
            resting = RESTING_BATCHES;
            takeRows(false);
        }
        ByteString[] kept = Arrays.stream(entries).map(BatchEncoder::copy).toArray(ByteString[]::new);
        return new EncodedBatch(
                copy(dictionary),
                kept,
                counts,
                requests.stream().mapToInt(SortedRows::dearRows).sum());
    }

    private static ByteString copy(ByteString view) {
        return view.isEmpty() ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(view.toByteArray());
    }

    private void layOut(List<SortedRows> requests, int bytes, boolean shortened, int[] counts) {
        rows = rows.length < bytes || rows.length > 4 * Mail.ENOUGH_BYTES ? new byte[bytes + bytes / 4] : rows;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            int end = starts[shard];
            for (int i = 0; i < requests.size(); i++) {
                end = requests.get(i).copyTo(shard, rows, end);
                counts[shard] += requests.get(i).count(shard);
            }
            starts[shard + 1] = end;
        }
        takeRows(shortened);
    }

    private void takeRows(boolean shortened) {
        if (shortened) {
            shortener.begin(starts[Shards.COUNT]);
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            int from = starts[shard];
            int to = starts[shard + 1];
            if (from == to) {
                entries[shard] = ByteString.EMPTY;
            } else {
                entries[shard] = shortened
                        ? shortener.add(rows, from, to)
                        : UnsafeByteOperations.unsafeWrap(rows, from, to - from);
            }
        }
        dictionary = shortened ? shortener.dictionary() : ByteString.EMPTY;
    }
}
