package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.sim.SimNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of five has five voters, unless that would let one machine of three take the votes with it. */
class FiveVotersTest {
    /** Each letter is a node's machine. */
    @ParameterizedTest
    @ValueSource(strings = {"aaaaa", "aaabb", "aabbb", "aabbc"})
    void itServesAfterAPowerCutWithAnyOneMissing(String machines) {
        for (int missing = 1; missing < 5; missing++) {
            TestCluster cluster = on(machines);
            cluster.world.nodes().forEach(SimNode::powerLoss);

            int lost = missing;
            IntStream.range(0, 5).filter(node -> node != lost).forEach(cluster::start);
            cluster.world.runFor(millis(12_000));

            assertThat(cluster.place(10, 10)).as("without n%d", lost).containsOnly(Outcome.APPLIED);
        }
    }

    @Test
    void aSlowVoterThatNobodyCanReplaceKeepsItsSeat() {
        TestCluster cluster = on("abcde");
        SimNode slow = cluster.world.node(name(4));

        for (int pause = 0; pause < 60; pause++) {
            slow.pause();
            cluster.world.runFor(millis(150));
            slow.resume();
            cluster.world.runFor(millis(20));
        }

        ClusterStatus status = cluster.await(s -> true);
        assertThat(status.getProblemsList()).anyMatch(problem -> problem.contains("n4 has been short of CPU"));
        assertThat(voters(status)).hasSize(5);
    }

    @Test
    void aMachineWithThreeOfTheFiveHasOneVoteOfThree() {
        ClusterStatus status = on("aaabc").await(s -> s.getProblemsCount() == 0);

        assertThat(voters(status)).extracting(NodeStatus::getMachine).containsExactlyInAnyOrder("a", "b", "c");
    }

    private static TestCluster on(String machines) {
        var cluster = new TestCluster(1, node -> machines.substring(node, node + 1), node -> "");
        IntStream.range(1, 5).forEach(cluster::start);
        cluster.world.runFor(millis(10_000));
        return cluster;
    }

    private static List<NodeStatus> voters(ClusterStatus status) {
        return status.getNodesList().stream().filter(NodeStatus::getVoter).toList();
    }
}
