package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.ledger.Mail;
import io.starling.cluster.ledger.rows.RowShortener;
import io.starling.cluster.shards.Shards;
import java.util.List;

/** Lays one batch after another out by shard, in arrays that it uses again, and shortens the rows where that pays. */
final class BatchLayout {
    /** Shortening costs every copy time, which only long rows earn back. */
    private static final int LEAST_ROW_BYTES = 80;

    private static final int LEAST_ROWS = 8;
    private static final int MOST_SHORT_PERCENT = 80;

    /** After a batch that had too little in common, so many are not tried. */
    private static final int RESTING_BATCHES = 32;

    /** For each shard, its rows. Like the dictionary, which is empty if they are whole, valid until the next batch. */
    final ByteString[] entries = new ByteString[Shards.COUNT];

    ByteString dictionary = ByteString.EMPTY;

    private final int[] starts = new int[Shards.COUNT + 1];
    private final RowShortener shortener = new RowShortener();
    private byte[] rows = {};
    private int resting;

    /** For a new batch. Returns whether it has shortened the rows. */
    boolean layOutNew(List<PackedRequest> requests, int bytes) {
        long count =
                requests.stream().mapToLong(request -> request.rows.count()).sum();
        resting = Math.max(0, resting - 1);
        boolean tries = resting == 0 && count >= LEAST_ROWS && bytes >= count * LEAST_ROW_BYTES;
        layOut(requests, bytes, tries);
        if (tries && 100L * shortener.bytes() > (long) MOST_SHORT_PERCENT * bytes) {
            resting = RESTING_BATCHES;
            takeRows(false);
        }
        return tries && resting == 0;
    }

    /** A batch must come out the same each time, since a node may put it together from several sends. */
    void layOut(List<PackedRequest> requests, int bytes, boolean shortened) {
        rows = rows.length < bytes || rows.length > 4 * Mail.ENOUGH_BYTES ? new byte[bytes + bytes / 4] : rows;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            int end = starts[shard];
            for (int i = 0; i < requests.size(); i++) {
                end = requests.get(i).rows.copyTo(shard, rows, end);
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
