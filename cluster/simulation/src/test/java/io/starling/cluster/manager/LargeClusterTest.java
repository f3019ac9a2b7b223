package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.ledgerNodes;
import static io.starling.cluster.manager.TestCluster.loadedNodes;
import static io.starling.cluster.manager.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeClusterTest {
    @Test
    void aFewPublicNodesAreGatewaysAndTheRestPointToThem() {
        var cluster = new TestCluster(12, TestCluster::name, node -> "", 12);
        List<String> gateways = gateways(cluster.await(s -> gateways(s).size() == 8));
        cluster.world.runFor(World.millis(12_000));
        for (int node = 0; node < 12; node++) {
            if (gateways.contains(name(node))) {
                assertThat(cluster.place(name(node), 10, 10)).containsOnly(Outcome.APPLIED);
            } else {
                assertThat(cluster.place(name(node), 10, 10)).containsOnly(Outcome.REFUSED);
                assertThat(cluster.refusal(name(node)).orElseThrow())
                        .contains("not a gateway", "api" + gateways.get(0).substring(1));
                assertThat(gateways(cluster.status(node).orElseThrow())).isEqualTo(gateways);
            }
        }

        String lost = gateways.get(5);
        cluster.world.node(lost).crash();
        ClusterStatus replaced =
                cluster.await(s -> s.getNodesCount() == 11 && gateways(s).size() == 8);
        cluster.world.runFor(World.millis(500));
        for (String gateway : gateways(replaced)) {
            assertThat(cluster.place(gateway, 10, 10)).containsOnly(Outcome.APPLIED);
        }
    }

    @Test
    void theVotesOfManyNodesGoToTheLargest() {
        var cluster = new TestCluster(24);
        List<String> large = IntStream.range(24, 29).mapToObj(TestCluster::name).toList();
        IntStream.range(24, 29).forEach(node -> cluster.start(node, 2));

        cluster.await(s -> large.contains(s.getLeader()) && s.getProblemsCount() == 0);

        assertThat(voters(cluster.await(s -> large.containsAll(voters(s))))).hasSameElementsAs(large);
    }

    @Test
    void theVotersOfManyNodesKeepNoCopies() {
        var cluster = new TestCluster(8);
        IntStream.range(8, 30).forEach(cluster::start);

        cluster.await(s -> s.getNodesCount() == 30
                && s.getProblemsCount() == 0
                && voters(s).size() == 5
                && voters(s).stream().noneMatch(ledgerNodes(s)::contains));
        cluster.world.runFor(World.millis(20_000));
        List<String> settled = voters(cluster.await(s -> true));
        cluster.world.runFor(World.millis(20_000));

        ClusterStatus status = cluster.await(s -> true);
        assertThat(voters(status)).isEqualTo(settled).doesNotContainAnyElementsOf(ledgerNodes(status));
    }

    @Test
    void aRestartOfAllNodesMakesNoMoreGateways() {
        var cluster = new TestCluster(30, TestCluster::name, node -> "", 30);
        cluster.world.runFor(World.millis(25_000));
        List<String> before = gateways(cluster.await(s -> gateways(s).size() == 8));
        Set<String> serving = new TreeSet<>();
        cluster.world.network().tap((from, to, message) -> {
            message.getMember().getPoll().getView().getGatewaysList().forEach(peer -> serving.add(peer.getNode()));
            return message;
        });

        IntStream.range(0, 30).forEach(node -> cluster.world.node(name(node)).crash());
        IntStream.range(0, 30).forEach(cluster::start);
        cluster.await(s -> s.getNodesCount() == 30 && s.getProblemsCount() == 0);
        cluster.world.runFor(World.millis(2_000));

        assertThat(serving).hasSameElementsAs(before);
    }

    @Test
    void aRestartedNodeThatHasYetToHearTheLeaderIsNotRemovedAtOnce() {
        var cluster = new TestCluster(7);
        String leader = cluster.await(s -> true).getLeader();
        cluster.world.runFor(World.millis(2_000));
        cluster.world.network().cut(leader, name(6));

        cluster.world.node(name(6)).crash();
        cluster.start(6);
        cluster.world.runFor(World.millis(150));

        assertThat(cluster.status(0).orElseThrow().getNodesCount()).isEqualTo(7);
    }

    @Test
    void aNodeThatJoinsUnderLoadStartsWithRegionsThatStandBy() {
        var cluster = new TestCluster(3);
        cluster.place(40_000, 10);
        cluster.await(s -> s.getRegionsCount() >= 8);
        cluster.world.runFor(World.millis(5_000));
        cluster.start(3);
        cluster.await(s -> regionsOf(s, name(3)) > 0);
        cluster.world.runFor(World.millis(500));
        assertThat(sharesOf(cluster.await(s -> true), name(3))).isZero();
        cluster.await(s -> regionsOf(s, name(3)) >= 2);
    }

    @Test
    void aSlowLeaderHandsOverAndThenLosesItsQueries() {
        var cluster = new TestCluster(9);
        cluster.place(2000, 10);
        cluster.world.runFor(World.millis(12_000));
        String slow = cluster.await(s -> loadedNodes(s) == 9).getLeader();
        for (int turn = 0; turn < 200; turn++) {
            cluster.world.node(slow).pause();
            cluster.world.runFor(World.millis(67));
            cluster.world.node(slow).resume();
            cluster.world.runFor(World.millis(7));
        }
        ClusterStatus status = cluster.await(s -> true);
        assertThat(status.getLeader()).isNotEqualTo(slow);
        assertThat(status.getProblemsList()).anyMatch(problem -> problem.contains(slow + " has been short of CPU"));
        assertThat(sharesOf(status, slow)).isZero();
    }

    @Test
    void aNodeThatIsSlowForAWhileKeepsItsCopiesAndSoonWorksAgain() {
        var cluster = new TestCluster(5);
        cluster.place(2000, 10);
        cluster.world.runFor(World.millis(5_000));
        long copies = copiesOf(cluster.await(s -> true), name(4));
        for (int turn = 0; turn < 110; turn++) {
            cluster.world.node(name(4)).pause();
            cluster.world.runFor(World.millis(67));
            cluster.world.node(name(4)).resume();
            cluster.world.runFor(World.millis(7));
        }
        ClusterStatus slow = cluster.await(s -> true);
        cluster.world.runFor(World.millis(7_000));

        assertThat(slow.getProblemsList()).anyMatch(problem -> problem.contains("n4 has been short of CPU"));
        assertThat(copiesOf(slow, name(4))).isEqualTo(copies);
        assertThat(cluster.await(s -> true).getProblemsList()).isEmpty();
    }

    private static long copiesOf(ClusterStatus status, String node) {
        return status.getShardsList().stream()
                .filter(shard -> shard.getReplicasList().contains(node))
                .count();
    }

    private static int sharesOf(ClusterStatus status, String node) {
        return status.getRegionsList().stream()
                .filter(region -> region.getOwner().equals(node))
                .mapToInt(RegionStatus::getShare)
                .sum();
    }

    private static long regionsOf(ClusterStatus status, String node) {
        return status.getRegionsList().stream()
                .filter(region -> region.getOwner().equals(node))
                .count();
    }

    private static List<String> voters(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(NodeStatus::getVoter)
                .map(NodeStatus::getName)
                .toList();
    }

    private static List<String> gateways(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(node -> !node.getApi().isEmpty() && !node.getStandby())
                .map(NodeStatus::getName)
                .toList();
    }
}
