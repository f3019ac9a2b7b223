package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When the status says that the next node may be stopped. Each letter of a layout is a node's machine or zone. */
class NextStopTest {
    @ParameterizedTest
    @CsvSource({"a, false", "ab, false", "aaa, false", "aab, false", "aabb, false", "aab, true", "aaabc, true"})
    void noLayoutIsAnObstacleByItself(String layout, boolean zones) {
        ClusterStatus status = start(layout, zones).await(s -> true);

        assertThat(status.getNodesCount()).isEqualTo(layout.length());
        assertThat(status.getStopObstacle()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, in one zone", "false, on one machine"})
    void notWhileTheCopiesOfAnAbsentPlaceShareTheOthers(boolean zones, String words) {
        TestCluster cluster = start("aaabbbc", zones);

        cluster.world.node(name(6)).crash();
        cluster.world.runFor(millis(20_000));

        ClusterStatus repaired = cluster.await(s -> s.getUnsettled().isEmpty());
        assertThat(repaired.getStopObstacle()).contains(words);
        cluster.start(6);
        assertThat(cluster.await(s -> s.getStopObstacle().isEmpty()).getProblemsList())
                .noneMatch(problem -> problem.contains("of their copies"));
    }

    @Test
    void notWhileANodeStops() {
        TestCluster cluster = start("abc", false);

        cluster.announceStop(2);

        assertThat(cluster.await(s -> true).getStopObstacle()).isNotEmpty();
    }

    @Test
    void notWhileALostNodeLeavesABareMajority() {
        TestCluster cluster = start("abcd", false);

        cluster.world.node(name(3)).crash();
        cluster.world.runFor(millis(20_000));

        assertThat(cluster.await(s -> s.getUnsettled().isEmpty()).getStopObstacle())
                .contains("no majority");
    }

    @Test
    void notBetweenTheSilencesOfANodeThatKeepsFallingSilent() {
        TestCluster cluster = start("abcdef", false);

        for (int silence = 0; silence < 6; silence++) {
            cluster.world.node(name(5)).pause();
            cluster.world.runFor(millis(1_500));
            cluster.world.node(name(5)).resume();
            cluster.world.runFor(millis(2_400));
        }

        assertThat(cluster.await(s -> s.getUnsettled().isEmpty()).getStopObstacle())
                .contains("keeps falling silent");
        cluster.await(s -> s.getStopObstacle().isEmpty());
    }

    private static TestCluster start(String layout, boolean zones) {
        var cluster = new TestCluster(
                1,
                node -> zones ? "m" + node : layout.substring(node, node + 1),
                node -> zones ? layout.substring(node, node + 1) : "");
        IntStream.range(1, layout.length()).forEach(cluster::start);
        cluster.world.runFor(millis(10_000));
        cluster.place(300, 10);
        cluster.world.runFor(millis(10_000));
        return cluster;
    }
}
