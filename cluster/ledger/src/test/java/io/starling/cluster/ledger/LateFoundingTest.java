package io.starling.cluster.ledger;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import org.junit.jupiter.api.Test;

/** One node of a young cluster, which still keeps its first step, gets another shard after it has trimmed its log. */
class LateFoundingTest {
    private final World world = new World(1);
    private final SimNode node = world.node("a");
    private final long[] reported = new long[2];

    @Test
    void theNewCopyReportsNoStepThatItsDiskCannotBringBack() {
        node.boot().spawn(Address.LEDGER, env -> new Ledger(env, 1 << 30));
        world.node("b").boot().spawn(Address.SEQUENCER, env -> (from, message) -> onReport(message));
        giveShards(1);
        for (int number = 1; number <= 80; number++) {
            commit(number);
        }
        world.runFor(millis(2_000));
        assertThat(node.disk(Address.LEDGER).list()).doesNotContain(LedgerFiles.segment(1));

        giveShards(2);
        world.runFor(millis(1_000));
        node.powerLoss();

        var recovery = new LedgerRecovery(node.disk(Address.LEDGER), 1);
        recovery.run(Retention.DEFAULT);
        assertThat(recovery.copies.get(0).stored).isEqualTo(reported[0]).isEqualTo(80);
        assertThat(recovery.copies.get(1).stored).isGreaterThanOrEqualTo(reported[1]);
    }

    private void onReport(Envelope message) {
        message.getCuts()
                .getHoldings()
                .getStoredList()
                .forEach(at -> Masks.forEach(at.getShards(), shard -> reported[shard] = at.getStep()));
    }

    private void giveShards(int count) {
        var message = Envelope.newBuilder();
        for (int shard = 0; shard < count; shard++) {
            message.getViewBuilder().setCluster(1).addShardsBuilder().addReplicas("a");
        }
        send(message);
    }

    private void commit(int number) {
        var batch = Envelope.newBuilder();
        batch.getLedgerBuilder()
                .getBatchesBuilder()
                .addBatchesBuilder()
                .setWriter(1)
                .setOpened(1)
                .setNumber(number)
                .setGateway("b")
                .setFormat(DiskFormat.CURRENT)
                .setShards(Masks.of(0) | Masks.of(1))
                .addEntries(ByteString.copyFrom(new byte[10_000]))
                .addEntries(ByteString.EMPTY);
        send(batch);
        var step = Envelope.newBuilder();
        step.getCutsBuilder()
                .setCluster(1)
                .getStepsBuilder()
                .addStepsBuilder()
                .setNumber(number)
                .setSnapshot(number * 1_000L)
                .setStored(number - 1)
                .addWritersBuilder()
                .setWriter(1)
                .setAfter(number - 1)
                .setThrough(number);
        send(step);
    }

    private void send(Envelope.Builder message) {
        Env env = world.node("b").env(Address.SEQUENCER);
        env.execute(() -> env.send(new Address("a", Address.LEDGER), message.build()));
        world.runFor(millis(50));
    }
}
