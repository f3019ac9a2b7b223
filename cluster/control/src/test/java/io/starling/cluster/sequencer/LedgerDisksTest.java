package io.starling.cluster.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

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
