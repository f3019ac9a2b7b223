package io.starling.cluster.writes;

import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.CommonRow;
import io.starling.model.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * The changes to fences and forwarders that wait for this gateway's log. Every ledger node applies each of them within a
 * step, so they go in small batches of their own, and only a few at a time.
 */
public final class CommonRows {
    private static final int BATCH_ROWS = 256;
    private static final int BATCH_BYTES = 64 << 10;
    private static final int MOST_UNANSWERED = 2;
    private static final long MOST_WAITING_BYTES = 2L * Limits.MESSAGE_BYTES;
    private static final int ROW_OVERHEAD_BYTES = 256;

    /** A parsed row takes so many times its weight on the heap, whether or not its caller still waits. */
    private static final int PARSED_TIMES = 3;

    private static final int RETRY_AFTER_MS = 250;

    private final Env env;
    private final Lease lease;
    private final Runnable onArrival;
    private final ArrayDeque<Waiting> queue = new ArrayDeque<>();
    private long waitingBytes;
    private long movedNanos;
    private int unanswered;

    private record Waiting(CommonRow row, Consumer<FenceResult> reply) {
        int weight() {
            return row.getSerializedSize() + ROW_OVERHEAD_BYTES;
        }
    }

    CommonRows(Env env, Lease lease, Runnable onArrival) {
        this.env = env;
        this.lease = lease;
        this.onArrival = onArrival;
    }

    /** Takes valid rows on any thread. Each gets one result, with its index, on the actor's thread. */
    public void offer(List<CommonRow> rows, ObjIntConsumer<FenceResult> reply) {
        List<Waiting> arrived = IntStream.range(0, rows.size())
                .mapToObj(index -> new Waiting(rows.get(index), result -> reply.accept(result, index)))
                .toList();
        long bytes = arrived.stream().mapToLong(Waiting::weight).sum();
        env.execute(() -> {
            Optional<String> refusal = lease.refusalOfWrites(env.nanos());
            if (refusal.isPresent() || waitingBytes + bytes > MOST_WAITING_BYTES || lacksRoomFor(bytes)) {
                fail(arrived, Outcome.REFUSED, refusal.orElse("Too many changes of fences wait. Send these again."));
                return;
            }
            movedNanos = queue.isEmpty() ? env.nanos() : movedNanos;
            queue.addAll(arrived);
            count(bytes);
            onArrival.run();
        });
    }

    /** Those that wait for no others always get in, since deleting fences is a way to make room. */
    private boolean lacksRoomFor(long bytes) {
        return !queue.isEmpty() && !env.room().fits(PARSED_TIMES * bytes);
    }

    private void count(long bytes) {
        waitingBytes += bytes;
        env.room().charge(PARSED_TIMES * bytes);
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    boolean hasBatch() {
        return !queue.isEmpty() && unanswered < MOST_UNANSWERED;
    }

    /** The log must end it with just one of its three last methods. */
    Batch takeBatch() {
        var batch = new Batch();
        do {
            Waiting next = queue.remove();
            count(-next.weight());
            batch.taken.add(next);
            batch.bytes += next.row.getSerializedSize();
        } while (!queue.isEmpty()
                && batch.taken.size() < BATCH_ROWS
                && batch.bytes + queue.element().row.getSerializedSize() <= BATCH_BYTES);
        unanswered++;
        movedNanos = env.nanos();
        return batch;
    }

    /** Refuses all that waits, if the log has taken nothing for so long. */
    void refuse(long ageNanos, String why) {
        if (!queue.isEmpty() && env.nanos() - movedNanos >= ageNanos) {
            fail(queue, Outcome.REFUSED, why);
            queue.clear();
            count(-waitingBytes);
        }
    }

    private static void fail(Collection<Waiting> rows, Outcome outcome, String why) {
        FenceResult result = FenceResult.newBuilder()
                .setOutcome(outcome)
                .setError(why)
                .setRetryAfterMs(RETRY_AFTER_MS)
                .build();
        rows.forEach(row -> row.reply.accept(result));
    }

    /** The rows of one batch of the log. */
    final class Batch {
        private int bytes;
        private final List<Waiting> taken = new ArrayList<>();

        List<CommonRow> rows() {
            return taken.stream().map(Waiting::row).toList();
        }

        /** Returns false for an outcome that is only about shards. */
        boolean answer(List<FenceResult> results) {
            if (results.isEmpty()) {
                return false;
            }
            unanswered--;
            for (int i = 0; i < taken.size(); i++) {
                taken.get(i).reply.accept(results.get(i));
            }
            return true;
        }

        /** For one that may still apply. */
        void giveUp(String why) {
            unanswered--;
            fail(taken, Outcome.UNKNOWN, why);
        }

        /** For one that never applies. Call it for the newest first. */
        void putBack() {
            unanswered--;
            for (int i = taken.size() - 1; i >= 0; i--) {
                queue.addFirst(taken.get(i));
                count(taken.get(i).weight());
            }
        }
    }
}
