package io.starling.cluster.manager;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The nodes that stay must serve, repair and tell the truth. */
class DepartingNodesTest {
    private static final int OBJECTS = 500;

    @Test
    void threeOfTenServeAfterTheOthersStopInTwoWaves() {
        var cluster = new TestCluster(10);
        cluster.place(OBJECTS, 10);
        List<String> keepers = TestCluster.ledgerNodes(
                cluster.await(status -> status.getUnsettled().isEmpty()
                        && TestCluster.ledgerNodes(status).size() <= 6));
        List<Integer> idleFirst = IntStream.range(1, 10)
                .boxed()
                .sorted(Comparator.comparing(node -> keepers.contains(name(node))))
                .toList();

        stop(cluster, idleFirst.subList(0, 3), 2_000);
        stop(cluster, idleFirst.subList(3, 7), 40_000);

        assertThat(cluster.place(1, 11)).as("%s", cluster.refusal(name(0))).containsOnly(Outcome.APPLIED);
    }

    @Test
    void theCopiesOfANodeThatKeepsCrashingAreRebuiltElsewhere() {
        var cluster = new TestCluster(4);
        SimNode failing = cluster.world.node(name(3));
        cluster.await(status -> status.getUnsettled().isEmpty()
                && TestCluster.ledgerNodes(status).contains(name(3)));

        // A supervisor starts it 2 s after each exit.
        for (int life = 0; life < 30; life++) {
            failing.crash();
            cluster.send(name(0), OBJECTS, 10);
            cluster.world.runFor(millis(2_000));
            cluster.start(3);
            cluster.world.runFor(millis(500));
        }

        assertThat(TestCluster.ledgerNodes(cluster.status(0).orElseThrow())).doesNotContain(name(3));
    }

    @Test
    void theVoteOfANodeThatKeepsCrashingMovesAndItWorksAgainOnceItIsWell() {
        var cluster = new TestCluster(4);
        NodeStatus voter = cluster.await(status -> true).getNodesList().stream()
                .filter(node -> node.getVoter() && !node.getName().equals(name(0)))
                .findFirst()
                .orElseThrow();
        int failing = Integer.parseInt(voter.getName().substring(1));

        for (int life = 0; life < 10; life++) {
            cluster.world.node(name(failing)).crash();
            cluster.world.runFor(millis(2_000));
            cluster.start(failing);
            cluster.world.runFor(millis(500));
        }

        ClusterStatus looping = cluster.status(0).orElseThrow();
        assertThat(looping.getNodesList())
                .filteredOn(NodeStatus::getVoter)
                .extracting(NodeStatus::getName)
                .hasSize(3)
                .doesNotContain(name(failing));
        assertThat(looping.getProblemsList()).anyMatch(problem -> problem.contains("keeps restarting"));
        cluster.await(status -> status.getProblemsCount() == 0
                && TestCluster.ledgerNodes(status).contains(name(failing)));
    }

    @Test
    void theStopOfAnOldProcessLeavesItsReplacementAtWork() {
        var cluster = new TestCluster(3);
        List<Envelope> goodbyes = new ArrayList<>();
        cluster.world.network().tap((from, to, message) -> {
            if (message.getMember().getCall().getDrain().getBrief()) {
                goodbyes.add(message);
                return null;
            }
            return message;
        });
        int node = cluster.status(0).orElseThrow().getLeader().equals(name(2)) ? 1 : 2;
        cluster.announceStop(node);
        cluster.world.node(name(node)).crash();
        cluster.start(node);
        cluster.world.runFor(millis(5_000));

        // The old process's word reaches the leader under the name that both have.
        cluster.world
                .network()
                .tap((from, to, message) ->
                        from.node().equals(name(node)) && message.getMember().hasCall() ? goodbyes.get(0) : message);
        cluster.status(node);

        assertThat(cluster.status(0).orElseThrow().getNodesList()).hasSize(3).noneMatch(NodeStatus::getDraining);
    }

    @Test
    void theStatusShowsNoEmptyRegionOfADeadLeaderAsServing() {
        var cluster = new TestCluster(3);
        cluster.place(OBJECTS, 10);
        cluster.world.runFor(millis(10_000));
        ClusterStatus before = cluster.status(0).orElseThrow();
        List<Long> filled = before.getRegionsList().stream()
                .filter(region -> region.getOwner().equals(before.getLeader()) && region.getObjects() > 0)
                .map(RegionStatus::getId)
                .toList();
        checkState(!filled.isEmpty());

        cluster.world.node(before.getLeader()).crash();
        cluster.world.runFor(millis(3_000));

        assertThat(cluster.status(before.getLeader().equals(name(0)) ? 1 : 0)
                        .orElseThrow()
                        .getRegionsList())
                .filteredOn(region ->
                        filled.contains(region.getId()) && region.getPhase().equals("serving"))
                .extracting(RegionStatus::getObjects)
                .doesNotContain(0L);
    }

    /** As on SIGTERM: each says that it stops, and exits as soon as the status lets it. */
    private static void stop(TestCluster cluster, List<Integer> wave, int forMillis) {
        wave.forEach(cluster::announceStop);
        List<String> names = wave.stream().map(TestCluster::name).toList();
        for (long end = cluster.world.nanos() + millis(forMillis); cluster.world.nanos() < end; ) {
            cluster.status(0).stream()
                    .flatMap(status -> status.getNodesList().stream())
                    .filter(node -> names.contains(node.getName())
                            && node.getDrained()
                            && node.getDrainObstacle().isEmpty())
                    .forEach(node -> cluster.world.node(node.getName()).crash());
            cluster.world.runFor(millis(50));
        }
    }
}
