package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.storage.Records;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bad bit in the first record of a voter's log, which names its group and its seat. */
class DamagedLogTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterOfThreeGetsANewSeat(boolean powerCut) {
        var cluster = new TestCluster(3);
        cluster.place(100, 10);
        List<Integer> down = powerCut ? List.of(0, 1, 2) : List.of(0);
        down.forEach(node -> cluster.world.node(name(node)).powerLoss());
        damage(cluster, 0);

        down.forEach(cluster::start);

        assertWhole(cluster);
    }

    @Test
    void soDoesTheFounderOfAClusterThatHasGrown() {
        var cluster = new TestCluster(1);
        IntStream.of(1, 2).forEach(cluster::start);
        cluster.await(s -> s.getNodesCount() == 3 && s.getProblemsCount() == 0);
        cluster.place(100, 10);
        damage(cluster, 0);

        cluster.start(0);

        assertWhole(cluster);
    }

    @Test
    void soDoesOneOfTwo() {
        var cluster = new TestCluster(List.of(name(0), name(1)));
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(5_000));
        cluster.place(100, 10);
        damage(cluster, 1);
        cluster.world.runFor(millis(3_000));

        cluster.start(1);
        cluster.world.runFor(millis(10_000));

        assertThat(cluster.seqsNear(10)).hasSize(100);
        assertThat(cluster.await(s -> true).getNodesList()).hasSize(2).allMatch(NodeStatus::getVoter);
    }

    @Test
    void seedsThatAreAllDamagedFoundNothing() {
        var cluster = new TestCluster(3);
        IntStream.range(0, 3).forEach(node -> damage(cluster, node));

        for (int start = 0; start < 2; start++) {
            cluster.world.nodes().forEach(SimNode::crash);
            IntStream.range(0, 3).forEach(cluster::start);
            cluster.world.runFor(millis(5_000));

            assertThat(cluster.place(10, 10)).containsOnly(Outcome.REFUSED);
        }
    }

    @Test
    void aClusterOfOneStopsAndSaysWhy() {
        var cluster = new TestCluster(1);
        damage(cluster, 0);

        assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("corrupt in its first record");
    }

    private static void assertWhole(TestCluster cluster) {
        cluster.world.runFor(millis(3_000));
        assertThat(cluster.await(s -> s.getProblemsCount() == 0).getNodesList())
                .hasSize(3)
                .allMatch(NodeStatus::getVoter);
        assertThat(cluster.seqsNear(10)).hasSize(100);
    }

    private static void damage(TestCluster cluster, int node) {
        SimNode victim = cluster.world.node(name(node));
        victim.crash();
        Disk.File log = victim.disk(Address.SEQUENCER).open("raft");
        ByteBuffer first = ByteBuffer.allocate(1);
        log.read(Records.HEADER_BYTES, first);
        log.write(Records.HEADER_BYTES, ByteBuffer.wrap(new byte[] {(byte) (first.get(0) ^ 1)}));
    }
}
