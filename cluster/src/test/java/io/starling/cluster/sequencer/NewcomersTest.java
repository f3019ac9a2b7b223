package io.starling.cluster.sequencer;

import static io.starling.cluster.sequencer.TestCluster.ledgerNodes;
import static io.starling.cluster.sequencer.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three nodes hold a fleet, and every node has a public port. */
class NewcomersTest {
    private final TestCluster cluster = new TestCluster(3, TestCluster::name, node -> "", 0, 8);

    @BeforeEach
    void load() {
        cluster.place(20_000, 10);
        cluster.await(status -> owners(status).size() == 3);
    }

    @Test
    void theyTakeWorkInTurnsAndCopiesLast() {
        watch();
        IntStream.range(3, 6).forEach(cluster::start);
        assertThat(gateways(cluster.await(status -> status.getNodesCount() == 6)))
                .hasSize(3);

        for (int working = 4; working <= 6; working++) {
            int expected = working;
            cluster.await(status -> gateways(status).size() == expected);
            ClusterStatus status = after(2_000);
            assertThat(gateways(status)).hasSize(working).containsAll(owners(status));
            assertThat(ledgerNodes(status)).hasSize(3);
        }
        cluster.await(
                status -> owners(status).size() == 6 && ledgerNodes(status).size() == 6);
    }

    @Test
    void nobodyWaitsWithoutASubscriber() {
        IntStream.range(3, 6).forEach(cluster::start);
        assertThat(gateways(cluster.await(status -> status.getNodesCount() == 6)))
                .hasSize(6);
    }

    @Test
    void theTurnsGoOnUnderANewLeader() {
        watch();
        IntStream.range(3, 7).forEach(cluster::start);
        String leader = cluster.await(status -> status.getNodesCount() == 7).getLeader();
        cluster.world.node(leader).crash();
        cluster.start(Integer.parseInt(leader.substring(1)));

        cluster.await(status -> gateways(status).size() == 7 && owners(status).size() == 7);
    }

    @Test
    void aRestartedNodeKeepsItsCopiesAndItsVoteWhileItWaits() {
        watch();
        cluster.world.node(name(2)).crash();
        cluster.world.runFor(World.millis(1_500));
        cluster.start(2);

        ClusterStatus status = cluster.await(s -> s.getNodesList().stream().anyMatch(NodeStatus::getStandby));
        assertThat(status.getNodesList()).hasSize(3).allMatch(NodeStatus::getVoter);
        assertThat(ledgerNodes(status)).contains(name(2));
        cluster.await(s -> gateways(s).size() == 3 && owners(s).size() == 3);
    }

    private void watch() {
        IntStream.range(0, 3).forEach(cluster::subscribe);
        after(1_000);
    }

    private ClusterStatus after(int millis) {
        cluster.world.runFor(World.millis(millis));
        return cluster.await(status -> true);
    }

    private static List<String> gateways(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(node -> !node.getStandby())
                .map(NodeStatus::getName)
                .toList();
    }

    private static List<String> owners(ClusterStatus status) {
        return status.getRegionsList().stream()
                .map(RegionStatus::getOwner)
                .distinct()
                .toList();
    }
}
