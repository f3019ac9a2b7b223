package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Outcome;
import io.starling.cluster.wire.BatchResult;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.RowResult;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.writes.PackedRequest.Chunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * One gateway's writes to one shard, in order.
 *
 * <p>Batches flow without waiting for answers. On a rejection, a silence or a new epoch the stream stops, and sends a
 * fence behind them. When that is answered, or the epoch is over and its primary stays silent, every batch is decided:
 * the rejected ones are sent again, and the unanswered ones are unknown. No write ever reaches a log twice.
 */
final class ShardStream {
    private static final int BATCH_BYTES = 256 << 10;

    /** Shorter than the sequencer takes to give up on a node, so that a dead primary costs no further wait. */
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long FENCE_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long REJECTED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Long enough for a failover that needs an election as well. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final int shard;
    private final ArrayDeque<Chunk> waiting = new ArrayDeque<>();
    private final ArrayDeque<Batch> sent = new ArrayDeque<>();
    private Shard placement = Shard.getDefaultInstance();

    /** Where the batches in {@link #sent} went. */
    private Shard sentTo = Shard.getDefaultInstance();

    private long lastNumber;
    private long progressNanos;
    private long resumeNanos;
    private boolean stopped;

    /** The number of the fence that is on its way, or 0. */
    private long fence;

    private long fenceNanos;

    private static final class Batch {
        final long number;
        final List<Chunk> chunks = new ArrayList<>();
        boolean rejected;

        Batch(long number) {
            this.number = number;
        }
    }

    ShardStream(int shard, long nowNanos) {
        this.shard = shard;
        this.resumeNanos = nowNanos;
    }

    boolean isIdle() {
        return waiting.isEmpty() && sent.isEmpty();
    }

    void add(Chunk chunk) {
        waiting.add(chunk);
    }

    void onPlacement(Shard next) {
        placement = next;
        stopped |= !sent.isEmpty() && next.getEpoch() != sentTo.getEpoch();
    }

    /** Hands over what should be sent now, with the primary that it is for. */
    void send(long nowNanos, BiConsumer<Peer, WriteBatch> out) {
        if (!sent.isEmpty() && nowNanos - progressNanos > SILENCE_NANOS) {
            stopped = true;
            if (placement.getEpoch() != sentTo.getEpoch()) {
                decide("The primary of shard " + shard + " failed before it answered. A retry is safe.");
            }
        }
        if (stopped) {
            if (fence == 0 || nowNanos - fenceNanos > FENCE_AGAIN_NANOS) {
                fence = fence == 0 ? ++lastNumber : fence;
                fenceNanos = nowNanos;
                out.accept(sentTo.getPrimary(), header(fence).build());
            }
            return;
        }
        while (!waiting.isEmpty() && placement.hasPrimary() && nowNanos >= resumeNanos) {
            if (sent.isEmpty()) {
                sentTo = placement;
                progressNanos = nowNanos;
            }
            out.accept(sentTo.getPrimary(), nextBatch());
        }
    }

    void onResult(BatchResult result, long nowNanos) {
        long number = result.getNumber();
        if (fence != 0 && number == fence) {
            decide(lost());
            return;
        }
        if (sent.isEmpty() || number < sent.getFirst().number || number > sent.getLast().number) {
            return;
        }
        progressNanos = nowNanos;
        if (result.getRejected()) {
            sent.forEach(batch -> batch.rejected |= batch.number == number);
            stopped = true;
            resumeNanos = nowNanos + REJECTED_PAUSE_NANOS;
        } else {
            // Answers come in order, so those of any earlier batches were lost.
            while (sent.getFirst().number < number) {
                abandon(sent.removeFirst(), lost());
            }
            complete(sent.removeFirst(), result);
        }
        if (stopped && sent.stream().allMatch(batch -> batch.rejected)) {
            decide(lost());
        }
    }

    /** Answers the writes that have waited too long. */
    void expire(long nowNanos) {
        long beforeNanos = nowNanos - PATIENCE_NANOS;
        boolean overdue = (!waiting.isEmpty() && waiting.getFirst().arrivedNanos() < beforeNanos)
                || (!sent.isEmpty() && sent.getFirst().chunks.get(0).arrivedNanos() < beforeNanos);
        if (overdue) {
            fail(
                    beforeNanos,
                    "Shard " + shard + " has not taken the write within "
                            + TimeUnit.NANOSECONDS.toSeconds(PATIENCE_NANOS) + " s. A retry is safe.");
        }
    }

    /** Answers the writes that arrived before this time. Those that were sent stay unsettled. */
    void fail(long beforeNanos, String reason) {
        for (Batch batch : sent) {
            for (Chunk chunk : batch.chunks) {
                if (chunk.arrivedNanos() < beforeNanos) {
                    chunk.fail(batch.rejected ? Outcome.REFUSED : Outcome.UNKNOWN, reason);
                }
            }
        }
        while (!waiting.isEmpty() && waiting.getFirst().arrivedNanos() < beforeNanos) {
            Chunk chunk = waiting.removeFirst();
            chunk.settle();
            chunk.fail(Outcome.REFUSED, reason);
        }
    }

    private WriteBatch nextBatch() {
        var batch = new Batch(++lastNumber);
        // Joining copies only short pieces.
        ByteString rows = ByteString.EMPTY;
        while (!waiting.isEmpty() && rows.size() < BATCH_BYTES) {
            rows = rows.concat(waiting.getFirst().rows());
            batch.chunks.add(waiting.removeFirst());
        }
        long previous = sent.isEmpty() ? 0 : sent.getLast().number;
        sent.add(batch);
        return header(batch.number).setPrevious(previous).setRows(rows).build();
    }

    private WriteBatch.Builder header(long number) {
        return WriteBatch.newBuilder()
                .setShard(shard)
                .setEpoch(sentTo.getEpoch())
                .setNumber(number);
    }

    private static void complete(Batch batch, BatchResult result) {
        List<RowResult> exceptions = result.getExceptionsList();
        int firstRow = 0;
        int next = 0;
        for (Chunk chunk : batch.chunks) {
            int from = next;
            while (next < exceptions.size() && exceptions.get(next).getRow() < firstRow + chunk.rowCount) {
                next++;
            }
            chunk.settle();
            chunk.applied(result.getSnapshot(), from == next ? List.of() : exceptions.subList(from, next), firstRow);
            firstRow += chunk.rowCount;
        }
    }

    /** No batch that was sent can apply any more, so the stream can go on. */
    private void decide(String reason) {
        while (!sent.isEmpty()) {
            Batch batch = sent.removeLast();
            if (!batch.rejected) {
                abandon(batch, reason);
                continue;
            }
            for (int i = batch.chunks.size() - 1; i >= 0; i--) {
                Chunk chunk = batch.chunks.get(i);
                if (chunk.answered()) {
                    chunk.settle();
                } else {
                    waiting.addFirst(chunk);
                }
            }
        }
        stopped = false;
        fence = 0;
    }

    private static void abandon(Batch batch, String reason) {
        for (Chunk chunk : batch.chunks) {
            chunk.settle();
            chunk.fail(Outcome.UNKNOWN, reason);
        }
    }

    private String lost() {
        return "A message to or from the primary of shard " + shard + " was lost. A retry is safe.";
    }
}
