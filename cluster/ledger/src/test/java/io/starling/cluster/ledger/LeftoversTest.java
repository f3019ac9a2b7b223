package io.starling.cluster.ledger;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.BatchesWanted;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.HeldBatch;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriteBatches;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One ledger node, whose last copy moves away while it has a batch for a shard that it is about to get. */
class LeftoversTest {
    private static final Address LEDGER = new Address("a", Address.LEDGER);
    private static final int NEW_SHARD = 5;

    private final World world = new World(1);
    private final List<WriteBatch> served = new ArrayList<>();
    private final SimNode peer = world.node("b").boot();

    LeftoversTest() {
        world.node("a").boot().spawn(Address.LEDGER, env -> new Ledger(env, 1L << 30));
        peer.spawn(
                Address.LEDGER,
                env -> (from, message) ->
                        served.addAll(message.getLedger().getBatches().getBatchesList()));
        giveOnly(0);
        // So late and so large, the batch ends its segment of the log.
        world.runFor(millis(1_000));
        var batch = WriteBatch.newBuilder()
                .setWriter(1)
                .setOpened(1)
                .setNumber(1)
                .setShards(Masks.of(NEW_SHARD))
                .addEntries(ByteString.copyFrom(new byte[64 << 10]));
        send(Envelope.newBuilder()
                .setLedger(LedgerMessage.newBuilder()
                        .setBatches(WriteBatches.newBuilder().addBatches(batch))));
    }

    @Test
    void aBatchThatItHasVouchedForOutlivesItsLastCopy() {
        giveOnly(-1);
        giveOnly(NEW_SHARD);
        world.runFor(millis(20_000));

        ask();

        assertThat(served).hasSize(1);
    }

    private void giveOnly(int own) {
        var view = View.newBuilder();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            view.addShards(Shard.newBuilder().addAllReplicas(shard == own ? List.of("a", "b") : List.of("b")));
        }
        send(Envelope.newBuilder().setView(view));
    }

    private void ask() {
        var name = HeldBatch.newBuilder().setWriter(1).setNumber(1).setShards(Masks.of(NEW_SHARD));
        send(Envelope.newBuilder()
                .setLedger(LedgerMessage.newBuilder()
                        .setWanted(BatchesWanted.newBuilder().addBatches(name))));
    }

    private void send(Envelope.Builder message) {
        Env env = peer.env(Address.LEDGER);
        env.execute(() -> env.send(LEDGER, message.build()));
        world.runFor(millis(100));
    }
}
