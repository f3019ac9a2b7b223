package io.starling.cluster.ledger;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Masks;
import io.starling.cluster.wire.BatchOutcome;
import io.starling.cluster.wire.BatchOutcomes;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.ShardExceptions;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells the gateways what became of their rows. Every copy does, and a gateway takes the first answer. */
final class Outcomes {
    private final Env env;
    private final Map<Batch, BatchOutcome.Builder> waiting = new LinkedHashMap<>();
    private int bytes;

    /** One shard's part of a batch has applied, with these rows that were not simply applied. */
    record Applied(Batch batch, int shard, long snapshot, ByteString exceptions) {}

    Outcomes(Env env) {
        this.env = env;
    }

    void add(Applied applied) {
        BatchOutcome.Builder outcome = waiting.computeIfAbsent(
                applied.batch,
                batch -> BatchOutcome.newBuilder()
                        .setWriter(batch.writer)
                        .setNumber(batch.number)
                        .setSnapshot(applied.snapshot));
        outcome.setShards(outcome.getShards() | Masks.of(applied.shard));
        if (!applied.exceptions.isEmpty()) {
            outcome.addExceptions(
                    ShardExceptions.newBuilder().setShard(applied.shard).setRows(applied.exceptions));
            bytes += applied.exceptions.size();
        }
        if (bytes >= Mail.ENOUGH_BYTES) {
            send();
        }
    }

    void send() {
        Map<String, BatchOutcomes.Builder> byGateway = new LinkedHashMap<>();
        waiting.forEach((batch, outcome) -> byGateway
                .computeIfAbsent(batch.gateway, node -> BatchOutcomes.newBuilder())
                .addOutcomes(outcome));
        waiting.clear();
        bytes = 0;
        byGateway.forEach((node, message) -> Mail.send(
                env,
                new Address(node, Address.WRITES),
                LedgerMessage.newBuilder().setOutcomes(message)));
    }
}
