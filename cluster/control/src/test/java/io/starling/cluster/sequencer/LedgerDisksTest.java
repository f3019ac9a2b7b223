package io.starling.cluster.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.CopiesAt;
import io.starling.cluster.wire.Holdings;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.ShardRecord;
import io.starling.cluster.wire.StateEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerDisksTest {
    private static final long LOG = 7;
    private static final List<String> NODES = List.of("a", "b", "c");

    @Test
    void onlyTwoLateCopiesOfOneShardHoldWritesBack() {
        var disks = new LedgerDisks(afterTenSteps());
        disks.onHoldings("a", 1, behind(0b01, 2));
        disks.onHoldings("b", 1, behind(0b10, 2));
        assertThat(disks.lagMicros()).isZero();

        disks.onHoldings("c", 1, behind(0b10, 5));

        assertThat(disks.lagMicros()).isEqualTo(4000);
    }

    @Test
    void aBatchIsDurableOnceEachShardIsOnTwoDisksAtOnce() {
        var disks = new LedgerDisks(afterTenSteps());
        NODES.forEach(node -> disks.onHoldings(node, 1, holding(0, 0)));
        assertThat(disks.durableLength(LOG, 0)).isZero();

        disks.onHoldings("a", 1, holding(3, Masks.ALL));
        disks.onHoldings("b", 1, holding(2, 0xFF));
        assertThat(disks.durableLength(LOG, 0)).isZero();

        // The pairs that have been seen now cover all shards, but one disk has taken its word back.
        disks.onHoldings("b", 1, holding(0, 0));
        disks.onHoldings("c", 1, holding(3, ~0xFFL));
        assertThat(disks.durableLength(LOG, 0)).isZero();

        disks.onHoldings("b", 1, holding(2, 0xFF));
        assertThat(disks.durableLength(LOG, 0)).isEqualTo(2);
        disks.onHoldings("b", 1, holding(4, 0xFF));
        assertThat(disks.durableLength(LOG, 0)).isEqualTo(3);
    }

    /** All tables, and these shards of the log's first batches. */
    private static Holdings holding(int batches, long shards) {
        var holdings = Holdings.newBuilder().addStored(CopiesAt.newBuilder().setShards(Masks.ALL));
        if (batches > 0) {
            holdings.addBatchesBuilder()
                    .setWriter(LOG)
                    .setNumber(batches)
                    .setEarlier(batches - 1)
                    .setShards(shards);
        }
        return holdings.build();
    }

    private static Holdings behind(long shards, long step) {
        return Holdings.newBuilder()
                .addBehind(CopiesAt.newBuilder().setShards(shards).setStep(step))
                .build();
    }

    private static ClusterState afterTenSteps() {
        var first = Reconfiguration.newBuilder();
        for (String node : NODES) {
            first.addJoined(NodeRecord.newBuilder()
                    .setPeer(Peer.newBuilder().setNode(node).setIncarnation(1))
                    .setMachine(node));
        }
        for (int shard = 0; shard < Long.SIZE; shard++) {
            first.addShards(ShardRecord.newBuilder()
                    .setNumber(shard)
                    .setShard(Shard.newBuilder().addAllReplicas(NODES)));
        }
        var state = new ClusterState();
        for (int step = 1; step <= 10; step++) {
            var entry = StateEntry.newBuilder()
                    .setNumber(step)
                    .setSnapshot(1000L * step)
                    .setCommit(Commit.getDefaultInstance());
            state.apply((step == 1 ? entry.setReconfiguration(first) : entry).build());
        }
        return state;
    }
}
