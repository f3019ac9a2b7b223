package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that get SIGTERM go only once the others can serve without them. */
class StopsTest {
    @ParameterizedTest
    @CsvSource({"6, 3", "5, 3", "9, 3", "12, 5"})
    void theRestServesAfterManyStopAtOnce(int before, int after) {
        var cluster = loaded(before);

        IntStream.range(after, before).forEach(node -> stop(cluster, node));
        Set<String> going = IntStream.range(after, before)
                .mapToObj(TestCluster::name)
                .collect(Collectors.toCollection(HashSet::new));
        cluster.await(status -> {
            status.getNodesList().stream()
                    .filter(node -> mayGo(node) && going.remove(node.getName()))
                    .forEach(node -> cluster.world.node(node.getName()).wipe());
            return going.isEmpty();
        });
        cluster.await(status -> status.getNodesCount() == after);

        assertThat(cluster.seqsNear(10)).hasSize(500);
        assertThat(cluster.place(500, 11)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void nodesThatRestartHalfWayOutTakeWorkAgain() {
        var cluster = loaded(6);
        IntStream.of(3, 4, 5).forEach(node -> stop(cluster, node));
        cluster.await(status -> status.getShardsList().stream().anyMatch(shard -> shard.getReplicasCount() > 3));

        IntStream.of(3, 4, 5).forEach(node -> cluster.world.node(name(node)).crash());
        IntStream.of(3, 4, 5).forEach(cluster::start);

        cluster.await(status -> status.getNodesCount() == 6
                && status.getProblemsCount() == 0
                && status.getNodesList().stream().noneMatch(NodeStatus::getDraining));
        assertThat(cluster.seqsNear(10)).hasSize(500);
    }

    @Test
    void aZoneIsNotGivenUpWithoutAnOperator() {
        var cluster = new TestCluster(6, TestCluster::name, node -> "zone-" + node / 2);
        cluster.place(500, 10);
        cluster.await(status -> status.getNodesList().stream().allMatch(NodeStatus::getCaughtUp));

        IntStream.of(3, 4, 5).forEach(node -> stop(cluster, node));
        cluster.world.runFor(millis(20_000));

        ClusterStatus status = cluster.status(0).orElseThrow();
        assertThat(copiesOf(status, 4) + copiesOf(status, 5)).isGreaterThanOrEqualTo(status.getShardsCount());
    }

    @Test
    void oneNodeThatStopsKeepsItsCopies() {
        var cluster = loaded(5);
        long copies = copiesOf(cluster.status(0).orElseThrow(), 4);

        stop(cluster, 4);
        cluster.world.runFor(millis(5_000));

        assertThat(copiesOf(cluster.await(status -> mayGo(status.getNodes(4))), 4))
                .isEqualTo(copies);
    }

    @Test
    void theSecondOfThreeWaitsForTheOneThatIsDown() {
        var cluster = loaded(3);
        cluster.world.node(name(2)).crash();
        cluster.await(status -> status.getNodesCount() == 2);

        stop(cluster, 1);

        assertThat(cluster.await(status -> status.getNodes(1).getDraining())
                        .getNodes(1)
                        .getDrainObstacle())
                .contains("could not serve");
        assertThat(copiesOf(cluster.status(0).orElseThrow(), 2)).isPositive();
        assertThat(cluster.place(500, 11)).containsOnly(Outcome.APPLIED);
        cluster.start(2);
        cluster.await(status -> mayGo(status.getNodes(1)));
        cluster.world.node(name(1)).crash();
        cluster.world.runFor(millis(2_000));
        assertThat(cluster.place(500, 12)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void theOnlyNodeOfTheSecondMachineDoesNotLeaveTheFirstToAcknowledgeAlone() {
        var cluster = new TestCluster(3, node -> node == 3 ? "small" : "large", node -> "");
        cluster.start(3);
        cluster.world.runFor(millis(20_000));
        cluster.place(500, 10);
        cluster.await(status -> copiesOf(status, 3) == status.getShardsCount());

        stop(cluster, 3);
        cluster.world.runFor(millis(10_000));

        ClusterStatus status = cluster.status(0).orElseThrow();
        assertThat(copiesOf(status, 3)).isEqualTo(status.getShardsCount());
        assertThat(status.getNodes(3).getDrainObstacle()).contains("could not serve");
    }

    private static TestCluster loaded(int nodes) {
        var cluster = new TestCluster(nodes);
        cluster.place(500, 10);
        cluster.await(status -> status.getNodesList().stream().allMatch(NodeStatus::getCaughtUp));
        return cluster;
    }

    /** By this, {@code Handover} tells that it has nobody to wait for. */
    @Test
    void aClusterOfTwoNamesNoOtherKeeper() {
        var cluster = new TestCluster(List.of(name(0), name(1)));
        cluster.start(0);
        cluster.start(1);
        cluster.world.runFor(millis(10_000));

        stop(cluster, 1);

        ClusterStatus status = cluster.await(now -> now.getNodes(1).getDraining());
        assertThat(status.getNodes(1).getDrainObstacle()).contains("could not serve");
        assertThat(status.getShardsList())
                .allSatisfy(shard -> assertThat(shard.getReplicasList()).containsExactlyInAnyOrder(name(0), name(1)));
    }

    private static void stop(TestCluster cluster, int node) {
        var request =
                DrainRequest.newBuilder().setNode(name(node)).setBrief(true).build();
        cluster.await(unused -> cluster.ask(name(node), request).isPresent());
    }

    private static boolean mayGo(NodeStatus node) {
        return node.getDrained() && node.getDrainObstacle().isEmpty();
    }

    private static long copiesOf(ClusterStatus status, int node) {
        return status.getShardsList().stream()
                .filter(shard -> shard.getReplicasList().contains(name(node)))
                .count();
    }
}
