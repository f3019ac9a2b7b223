package io.starling.cluster.writes;

import io.starling.api.Cursor;
import io.starling.cluster.ledger.Mail;
import io.starling.cluster.ledger.rows.RowResult;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.BatchOutcome;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriterRecord;
import java.util.ArrayList;
import java.util.List;

/** A batch that has been sent, and waits for each shard's outcomes from any one of its copies. */
final class OpenBatch {
    /** A request is never divided, so a large one gets time for its copies on a link of about 100 Mbit/s. */
    static final long NANOS_PER_BYTE = 250;

    final WriterRecord writer;
    final long number;
    final List<PackedRequest> requests;

    long sentNanos;
    int sends;

    final int bytes;

    /** How much longer than others it may take to reach the ledger. */
    final long allowanceNanos;

    /** Of its oldest request. */
    final long admittedNanos;

    /** Those of its bytes that are not live. */
    final int loadBytes;

    /** When it was made, and how many such bytes were then unanswered with it. */
    long madeNanos;

    long loadBytesAhead;

    private final List<ShardExceptions> exceptions = new ArrayList<>(0);
    private final int limit;
    private final EncodedBatch encoded;
    private long answered;

    OpenBatch(
            WriterRecord writer,
            long number,
            int limit,
            List<PackedRequest> requests,
            int bytes,
            BatchEncoder encoder) {
        this.writer = writer;
        this.number = number;
        this.limit = limit;
        this.requests = requests;
        this.bytes = bytes;
        allowanceNanos = requests.stream()
                .mapToLong(request -> NANOS_PER_BYTE * Math.max(0, request.rows.bytes() - Mail.ENOUGH_BYTES))
                .sum();
        admittedNanos = requests.stream()
                .map(request -> request.admittedNanos)
                .reduce((one, other) -> one - other < 0 ? one : other)
                .orElseThrow();
        loadBytes = requests.stream()
                .mapToInt(request -> request.isLive() ? 0 : request.rows.bytes())
                .sum();
        encoded = encoder.encode(requests.stream().map(request -> request.rows).toList());
    }

    /** What the node that keeps these shards gets. */
    WriteBatch part(long shards) {
        var part = WriteBatch.newBuilder()
                .setWriter(writer.getId())
                .setOpened(writer.getOpened())
                .setGateway(writer.getNode())
                .setNumber(number)
                .setLimit(limit);
        return encoded.addTo(part, shards).build();
    }

    /** Returns whether that was the last word needed, and the requests have had their replies. */
    boolean onOutcome(BatchOutcome outcome) {
        encoded.onOutcome(outcome);
        for (ShardExceptions ofShard : outcome.getExceptionsList()) {
            if (Shards.isValid(ofShard.getShard()) && !Masks.has(answered, ofShard.getShard())) {
                exceptions.add(ofShard);
            }
        }
        answered |= outcome.getShards();
        if ((encoded.shardsWithRows() & ~answered) != 0) {
            return false;
        }
        requests.forEach(request -> request.applied(outcome.getSnapshot()));
        exceptions.forEach(this::except);
        requests.forEach(request -> request.reply(outcome.getSnapshot()));
        return true;
    }

    /** The results count rows through all requests, in rising order. */
    private void except(ShardExceptions ofShard) {
        int shard = ofShard.getShard();
        byte[] bytes = ofShard.getRows().toByteArray();
        Cursor in = new Cursor().open(bytes, 0, bytes.length);
        var result = new RowResult();
        boolean more = result.read(in);
        int first = 0;
        for (PackedRequest request : requests) {
            int end = first + request.rows.count(shard);
            for (; more && result.row < end; more = result.read(in)) {
                if (result.row >= first) {
                    request.except(shard, result.row - first, result);
                }
            }
            first = end;
        }
    }
}
