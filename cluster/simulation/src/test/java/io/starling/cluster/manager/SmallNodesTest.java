package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.sim.SimNode;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small nodes beside large ones. In a layout each letter is a node's machine or zone, and a capital is a large node. */
class SmallNodesTest {
    private static final int OBJECTS = 50_000;
    private static final int SMALL_HEAP = 4 << 20;

    @ParameterizedTest
    @CsvSource({"AAAb, false", "AAAb, true", "AAAbc, false", "AAAbb, true", "Ab, false"})
    void theyAreNotFilledWithTwinsForTheSakeOfTheirPlaceUntilALargeOneIsThere(String layout, boolean zones) {
        TestCluster cluster = on(layout + "b", layout.length(), zones, 1);

        for (int second = 0; second < 20; second++) {
            cluster.world.runFor(millis(1_000));
            assertThat(cluster.await(s -> true).getProblemsList())
                    .noneMatch(problem -> problem.contains("are refused"));
        }

        assertThat(lacksMemory(cluster.await(s -> true))).isTrue();
        cluster.start(layout.length());
        cluster.await(s -> !lacksMemory(s)
                && s.getProblemsList().stream().noneMatch(problem -> problem.contains("no second region")));
        assertThat(cluster.seqsNear(10)).hasSize(OBJECTS);
    }

    @Test
    void norWhileTheFormerLeaderIsDown() {
        TestCluster cluster = on("AAAb", 4, false, 1);
        cluster.world.runFor(millis(20_000));
        String leader = cluster.status(3).orElseThrow().getLeader();

        cluster.world.node(leader).crash();
        cluster.world.runFor(millis(5_000));

        assertThat(lacksMemory(cluster.status(3).orElseThrow())).isTrue();
    }

    @ParameterizedTest(name = "for {0} ms")
    @ValueSource(ints = {5_000, 30_000})
    void norIfThatOneMadeUpItsMachinesShareOfTheMemory(int downMillis) {
        var cluster = new TestCluster(List.of(name(0), name(1), name(2)));
        IntStream.of(0, 1).forEach(node -> cluster.world.node(name(node)).heapBytes(9 * SMALL_HEAP / 4));
        cluster.world.node(name(2)).heapBytes(SMALL_HEAP);
        IntStream.range(0, 3).forEach(node -> cluster.moveToMachine(node, node < 2 ? "a" : "b"));
        cluster.world.runFor(millis(8_000));
        cluster.place(OBJECTS, 10);
        cluster.world.runFor(millis(20_000));
        ClusterStatus before = cluster.await(SmallNodesTest::lacksMemory);
        assertThat(before.getLeader()).isNotEqualTo(name(2));

        cluster.world.node(before.getLeader()).crash();
        cluster.world.runFor(millis(downMillis));

        assertThat(lacksMemory(cluster.status(2).orElseThrow())).isTrue();
    }

    @ParameterizedTest(name = "restarts: {0}")
    @ValueSource(booleans = {false, true})
    void whereThirdCopiesWaitForRoomTheyStandInForANodeThatAnswersButStoresNothing(boolean restarts) {
        TestCluster cluster = on("ABCde", 5, false, 0);
        cluster.world.runFor(millis(8_000));
        cluster.world.node(name(2)).crash();
        cluster.world.runFor(millis(20_000));
        SimNode failing = cluster.world.node(name(1));

        failing.laneDelay(millis(100_000), millis(100_000));
        for (int turn = 0; turn < 5; turn++) {
            if (restarts) {
                failing.crash();
                cluster.start(1);
            }
            cluster.place(10, 10);
            cluster.world.runFor(millis(2_000));
        }

        assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void butNotForOneThatIsRestartedTwiceAndThenWorks() {
        TestCluster cluster = on("ABCde", 5, false, 0);
        cluster.world.runFor(millis(8_000));
        cluster.world.node(name(2)).crash();
        cluster.world.runFor(millis(20_000));
        int copies = copies(cluster);

        for (int turn = 0; turn < 2; turn++) {
            cluster.world.node(name(1)).crash();
            cluster.start(1);
            cluster.world.runFor(millis(4_000));
        }
        cluster.world.runFor(millis(10_000));

        assertThat(copies(cluster)).isEqualTo(copies);
    }

    private static int copies(TestCluster cluster) {
        return cluster.await(s -> true).getShardsList().stream()
                .mapToInt(shard -> shard.getCopies())
                .sum();
    }

    private static boolean lacksMemory(ClusterStatus status) {
        return status.getProblemsList().stream().anyMatch(problem -> problem.contains("lack the memory"));
    }

    /** The small ones among the first nodes join once the large ones have the objects. */
    private static TestCluster on(String layout, int nodes, boolean zones, int smallHosts) {
        IntFunction<String> place = node -> String.valueOf(Character.toLowerCase(layout.charAt(node)));
        var cluster = new TestCluster(1, zones ? TestCluster::name : place, zones ? place : node -> "");
        List<Integer> small = IntStream.range(0, nodes)
                .filter(node -> Character.isLowerCase(layout.charAt(node)))
                .boxed()
                .toList();
        IntStream.range(1, nodes).filter(node -> !small.contains(node)).forEach(cluster::start);
        cluster.world.runFor(millis(8_000));
        cluster.place(OBJECTS, 10);
        cluster.world.runFor(millis(3_000));
        for (int node : small) {
            cluster.world.node(name(node)).heapBytes(SMALL_HEAP);
            cluster.start(node, smallHosts);
        }
        return cluster;
    }
}
