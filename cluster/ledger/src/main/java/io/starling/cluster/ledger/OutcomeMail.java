package io.starling.cluster.ledger;

import io.starling.api.v1.FenceResult;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.BatchOutcome;
import io.starling.cluster.wire.BatchOutcomes;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.ShardExceptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells the gateways what became of their rows. Every copy does, and a gateway takes the first answer. */
final class OutcomeMail {
    /** A little over a usual round. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Env env;
    private final Timer deadline;
    private final List<StoredBatch> waiting = new ArrayList<>();
    private int bytes;

    OutcomeMail(Env env) {
        this.env = env;
        deadline = new Timer(env, this::send);
    }

    /** A batch's common rows have applied. */
    void add(StoredBatch batch, long snapshot, List<FenceResult> results) {
        untold(batch, snapshot).addAllCommon(results);
    }

    private BatchOutcome.Builder untold(StoredBatch batch, long snapshot) {
        BatchOutcome.Builder outcome = batch.untold;
        if (outcome == null) {
            outcome = BatchOutcome.newBuilder()
                    .setWriter(batch.writer)
                    .setNumber(batch.number)
                    .setSnapshot(snapshot);
            batch.untold = outcome;
            waiting.add(batch);
        }
        return outcome;
    }

    /** One shard's part of a batch has applied, with these results for the rows that were not simply applied. */
    void add(StoredBatch batch, int shard, long snapshot, @Nullable ShardExceptions exceptions) {
        BatchOutcome.Builder outcome = untold(batch, snapshot);
        outcome.setShards(outcome.getShards() | Masks.of(shard));
        if (exceptions != null) {
            outcome.addExceptions(exceptions);
            bytes += exceptions.getSerializedSize();
        }
        if (bytes >= Mail.ENOUGH_BYTES) {
            send();
        }
    }

    /** For answers that another copy has most likely given. They go with the next round's, and so cost no packet. */
    void sendSoon() {
        if (!waiting.isEmpty()) {
            deadline.setBy(env.nanos() + LONGEST_WAIT_NANOS);
        }
    }

    void send() {
        deadline.cancel();
        Map<String, BatchOutcomes.Builder> byGateway = new LinkedHashMap<>();
        for (StoredBatch batch : waiting) {
            byGateway
                    .computeIfAbsent(batch.gateway, node -> BatchOutcomes.newBuilder())
                    .addOutcomes(Objects.requireNonNull(batch.untold));
            batch.untold = null;
        }
        waiting.clear();
        bytes = 0;
        byGateway.forEach((node, message) -> Mail.send(
                env,
                new Address(node, Address.WRITES),
                LedgerMessage.newBuilder().setOutcomes(message)));
    }
}
