package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyRoomTest {
    private static final int OBJECTS = 50_000;
    private static final int SMALL_HEAP = 4 << 20;
    private static final int FULL_HEAP = 26 << 20;

    @Test
    void aDrainIsRefusedIfOnlySmallNodesCanTakeItsCopies() {
        TestCluster cluster = threeLargeNodesAndSmallOnes(2, TestCluster::name, node -> "");

        assertNoRoomToDrain(cluster, 2);
    }

    @ParameterizedTest(name = "in a zone: {0}")
    @ValueSource(booleans = {false, true})
    void aDrainIsRefusedIfTheRestOfItsMachineOrZoneIsTooSmall(boolean zone) {
        IntFunction<String> domain = node -> "d" + List.of(0, 1, 2, 2, 0).get(node);
        TestCluster cluster =
                threeLargeNodesAndSmallOnes(1, zone ? TestCluster::name : domain, zone ? domain : node -> "");
        cluster.start(4);
        cluster.await(status -> status.getNodesCount() == 5 && copiesOn(status, 4) > 0);

        assertNoRoomToDrain(cluster, 2);
        assertThat(cluster.drain(4).orElseThrow().getNodes(4).getDraining()).isTrue();
    }

    @Test
    void aLostNodesCopiesWaitForRoomRatherThanFillSmallNodes() {
        TestCluster cluster = threeLargeNodesAndSmallOnes(2, TestCluster::name, node -> "");
        long before = copiesOn(cluster.status(0).orElseThrow(), 3);

        cluster.world.node(name(2)).crash();
        cluster.world.runFor(millis(20_000));

        assertThat(copiesOn(cluster.status(0).orElseThrow(), 3)).isStrictlyBetween(before, 32L);
        assertThat(cluster.status(0).orElseThrow().getProblemsList())
                .anyMatch(problem -> problem.contains("fewer than 3"))
                .noneMatch(problem -> problem.contains("are refused"));
        assertThat(cluster.place(OBJECTS, 10)).containsOnly(Outcome.APPLIED);
        cluster.start(5);
        cluster.await(CopyRoomTest::hasThreeCopies);
    }

    @Test
    void aPauseOfAnotherNodeMeanwhileFillsNoSmallOne() {
        TestCluster cluster = threeLargeNodesAndSmallOnes(2, TestCluster::name, node -> "");
        cluster.world.node(name(2)).crash();
        cluster.world.runFor(millis(20_000));
        long before = copiesOn(cluster.status(0).orElseThrow(), 3);

        cluster.world.node(name(1)).pause();
        cluster.world.runFor(millis(3_000));
        cluster.world.node(name(1)).resume();
        cluster.world.runFor(millis(5_000));

        assertThat(copiesOn(cluster.status(0).orElseThrow(), 3)).isEqualTo(before);
    }

    @Test
    void aDrainedCopyStaysWhileTheOnlyOtherNodeHasNoRoomForIt() {
        var cluster = new TestCluster(4);
        cluster.place(OBJECTS, 10);
        cluster.world.runFor(millis(3_000));
        assertThat(cluster.drain(2).orElseThrow().getNodes(2).getDraining()).isTrue();

        cluster.world.node(name(3)).crash();
        cluster.world.node(name(3)).heapBytes(SMALL_HEAP);
        cluster.start(3, 0);
        cluster.world.runFor(millis(20_000));

        ClusterStatus status = cluster.status(0).orElseThrow();
        assertThat(hasThreeCopies(status)).isTrue();
        assertThat(status.getNodes(2).getDrained()).isFalse();
        assertThat(status.getNodes(2).getDrainObstacle()).contains("no room");
    }

    @Test
    void aFullClusterOfEqualNodesStillRemakesALostNodesCopies() {
        var cluster = new TestCluster(4);
        cluster.place(OBJECTS, 10);
        cluster.world.runFor(millis(3_000));
        for (int node = 0; node < 4; node++) {
            cluster.world.node(name(node)).crash();
            cluster.world.node(name(node)).heapBytes(FULL_HEAP);
            cluster.start(node);
        }
        cluster.await(status -> status.getNodesCount() == 4 && hasThreeCopies(status));

        cluster.world.node(name(3)).crash();

        assertThat(cluster.await(status -> status.getNodesCount() == 3 && hasThreeCopies(status))
                        .getProblemsList())
                .anyMatch(problem -> problem.contains("New ids are refused"));
    }

    private static boolean hasThreeCopies(ClusterStatus status) {
        return status.getShardsList().stream().allMatch(shard -> shard.getCopies() >= 3);
    }

    private static TestCluster threeLargeNodesAndSmallOnes(
            int small, IntFunction<String> machineOf, IntFunction<String> zoneOf) {
        var cluster = new TestCluster(3, machineOf, zoneOf);
        cluster.place(OBJECTS, 10);
        cluster.world.runFor(millis(3_000));
        for (int node = 3; node < 3 + small; node++) {
            cluster.world.node(name(node)).heapBytes(SMALL_HEAP);
            cluster.start(node, 0);
        }
        cluster.world.runFor(millis(8_000));
        return cluster;
    }

    private static void assertNoRoomToDrain(TestCluster cluster, int node) {
        NodeStatus status = cluster.drain(node).orElseThrow().getNodes(node);
        assertThat(status.getDraining()).isFalse();
        assertThat(status.getDrainObstacle()).contains("no room");
    }

    private static long copiesOn(ClusterStatus status, int node) {
        return status.getShardsList().stream()
                .filter(shard -> shard.getReplicasList().contains(name(node)))
                .count();
    }
}
