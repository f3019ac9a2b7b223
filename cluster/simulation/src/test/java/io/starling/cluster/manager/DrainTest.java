package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.NodeSettings.Role;
import io.starling.cluster.sim.SimNode;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node that is called drained can be thrown away at once. */
class DrainTest {
    @Test
    void theTwoThatAreLeftOfThreeRestartWithoutTheThird() {
        var cluster = new TestCluster(3);
        cluster.place(500, 10);

        drainAndDiscard(cluster, 2);

        restartAndCheck(cluster, 0, 1);
    }

    @Test
    void threeNodesOnOneMachineTakeAllFromTwoOthers() {
        var cluster = new TestCluster(3, node -> node < 3 ? "big" : name(node), node -> "");
        IntStream.of(3, 4).forEach(cluster::start);
        cluster.await(s -> s.getNodesCount() == 5 && s.getProblemsCount() == 0);
        cluster.place(500, 10);

        drainAndDiscard(cluster, 3, 4);

        restartAndCheck(cluster, 0, 1, 2);
    }

    @Test
    void mostNodesMayBeSwitchedOffWithoutAWord() {
        var cluster = new TestCluster(5);
        cluster.place(500, 10);

        drainAndDiscard(cluster, 2, 3, 4);

        restartAndCheck(cluster, 0, 1);
    }

    @Test
    void theSecondOfThreeIsRefused() {
        var cluster = new TestCluster(3);
        cluster.drain(2);

        NodeStatus second = cluster.drain(1).orElseThrow().getNodes(1);

        assertThat(second.getDraining()).isFalse();
        assertThat(second.getDrainObstacle()).contains("two other nodes that may vote", "has one");
    }

    @Test
    void aLateCopyOfADrainDoesNothingEvenUnderAnotherLeader() {
        var cluster = new TestCluster(4);
        var drain = DrainRequest.newBuilder().setNode(name(3)).setRequestId("1").build();
        assertThat(cluster.ask(name(0), drain).orElseThrow().getNodes(3).getDraining())
                .isTrue();
        cluster.undoDrain(3);
        IntStream.range(0, 4).forEach(node -> cluster.world.node(name(node)).crash());
        IntStream.range(0, 4).forEach(cluster::start);
        cluster.await(s -> s.getNodesCount() == 4 && s.getProblemsCount() == 0);

        assertThat(cluster.ask(name(1), drain).orElseThrow().getNodes(3).getDraining())
                .isFalse();
        assertThat(cluster.drain(3).orElseThrow().getNodes(3).getDraining()).isTrue();
    }

    @Test
    void aNodeThatIsDownDoesNotCount() {
        var cluster = new TestCluster(3);
        cluster.world.node(name(1)).crash();
        cluster.world.runFor(millis(2_000));

        assertThat(cluster.drain(2).orElseThrow().getNodes(2).getDraining()).isFalse();
    }

    @Test
    void aDrainThatLosesItsHeirSaysWhyItCannotEnd() {
        var cluster = new TestCluster(3);
        cluster.world.node(name(1)).crash();

        cluster.drain(2);

        ClusterStatus status = cluster.await(s -> {
            assertThat(s.getNodesList()).noneMatch(NodeStatus::getDrained);
            return s.getNodesCount() == 2;
        });
        assertThat(status.getNodes(1).getDrainObstacle()).contains("two other nodes");
        assertThat(cluster.place(10, 10)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void aDrainIsRefusedIfTheOthersHaveNoRoom() {
        var cluster = new TestCluster(4);
        cluster.place(50_000, 10);
        cluster.world.node(name(1)).crash();
        cluster.world.node(name(1)).heapBytes(4 << 20);
        cluster.start(1);
        cluster.world.runFor(millis(5_000));

        NodeStatus node = cluster.drain(3).orElseThrow().getNodes(3);

        assertThat(node.getDraining()).isFalse();
        assertThat(node.getDrainObstacle()).contains("no room");
    }

    @ParameterizedTest(name = "cleanly: {0}")
    @ValueSource(booleans = {false, true})
    void aDrainGoesOnWhenItsNodeRestarts(boolean cleanly) {
        var cluster = new TestCluster(4);
        int process = cluster.drain(3).orElseThrow().getNodes(3).getProcess();

        if (cleanly) {
            cluster.announceStop(3);
        }
        cluster.world.node(name(3)).crash();
        cluster.start(3);

        assertThat(cluster.await(s -> s.getNodes(3).getProcess() != process)
                        .getNodes(3)
                        .getDraining())
                .isTrue();
        cluster.await(s -> s.getNodes(3).getDrained());
    }

    @ParameterizedTest(name = "node {0}")
    @ValueSource(ints = {0, 1})
    void oneOfTwoMayComeBackEmpty(int emptied) {
        var cluster = new TestCluster(3);
        cluster.place(500, 10);
        drainAndDiscard(cluster, 2);

        cluster.world.node(name(emptied)).wipe();
        cluster.world.runFor(millis(3_000));
        cluster.start(emptied);

        cluster.await(s -> s.getShardsList().stream().allMatch(shard -> shard.getCopies() == 2)
                && s.getNodesList().stream().filter(NodeStatus::getVoter).count() == 2);
        restartAndCheck(cluster, 0, 1);
    }

    @Test
    void oneOfTwoComesBackEmptyThoughItsLedgerWasReadyBeforeItsAgent() {
        var cluster = new TestCluster(3);
        cluster.place(500, 10);
        drainAndDiscard(cluster, 2);
        cluster.world.node(name(1)).wipe();
        cluster.world.runFor(millis(3_000));
        long startNanos = cluster.world.nanos();
        cluster.world
                .network()
                .tap((from, to, message) ->
                        message.getReport().hasLedger() && cluster.world.nanos() - startNanos < millis(50)
                                ? null
                                : message);

        cluster.start(1);

        cluster.await(s -> s.getShardsList().stream().allMatch(shard -> shard.getCopies() == 2));
    }

    @Test
    void oneOfTwoMayComeBackWithAFolderFromBeforeItsSeat() {
        var cluster = new TestCluster(3);
        cluster.start(3);
        cluster.await(s -> s.getNodesCount() == 4 && s.getProblemsCount() == 0);
        cluster.place(500, 10);
        assertThat(cluster.await(s -> true).getNodes(3).getVoter()).isFalse();
        Runnable rollBack = cluster.world.node(name(3)).backUp();
        drainAndDiscard(cluster, 1, 2);

        rollBack.run();
        cluster.world.runFor(millis(3_000));
        cluster.start(3);

        cluster.await(s -> s.getShardsList().stream().allMatch(shard -> shard.getCopies() == 2));
        assertThat(cluster.place(500, 11)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void oneOfThreeIsRefusedBesideAStalledDisk() {
        var cluster = new TestCluster(3);
        cluster.world.node(name(1)).laneDelay(millis(60_000), millis(60_000));
        cluster.world.runFor(millis(3_000));

        assertThat(cluster.drain(2).orElseThrow().getNodes(2).getDrainObstacle())
                .isNotEmpty();
    }

    @ParameterizedTest(name = "node {0}")
    @ValueSource(ints = {0, 1, 2})
    void theOnlyNodeThatReachesBothEndsOfABadLinkIsRefused(int bridge) {
        var cluster = new TestCluster(3);
        int end = (bridge + 1) % 3;
        cluster.world.network().cut(name(end), name((bridge + 2) % 3));
        cluster.world.network().cut(name((bridge + 2) % 3), name(end));
        for (int write = 0; write < 75; write++) {
            cluster.place(10, 10);
            cluster.world.runFor(millis(200));
        }

        NodeStatus node = cluster.drain(bridge).orElseThrow().getNodes(bridge);

        assertThat(node.getDraining()).isFalse();
        assertThat(node.getDrainObstacle()).contains("link");
        cluster.drain(end);
        cluster.await(s -> s.getNodesList().stream().anyMatch(NodeStatus::getDrained));
    }

    @Test
    void copiesThatAreLeavingCommitAgainWhenAnotherDiskStalls() {
        var cluster = new TestCluster(3);
        cluster.place(500, 10);
        cluster.world.node(name(1)).laneDelay(millis(60_000), millis(60_000));

        cluster.drain(2);
        cluster.world.runFor(millis(3_000));

        assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
        ClusterStatus status = cluster.await(s -> true);
        assertThat(status.getNodes(2).getDraining()).isTrue();
        assertThat(status.getNodes(2).getDrained()).isFalse();
    }

    @Test
    void aNodeThatTheMajorityNeedsAfterLossesIsRefused() {
        var cluster = new TestCluster(5);
        for (int lost = 4; lost > 2; lost--) {
            int left = lost;
            cluster.world.node(name(lost)).crash();
            cluster.await(s -> s.getNodesCount() == left);
        }
        cluster.world.runFor(millis(3_000));

        assertThat(cluster.drain(2).orElseThrow().getNodes(2).getDrainObstacle())
                .contains("majority");
    }

    @Test
    void aClusterThatKeepsThreeCopiesKeepsThreeVoters() {
        var cluster = new TestCluster(3);
        cluster.roles.put(3, Set.of(Role.LEDGER));
        cluster.start(3);
        cluster.await(s -> s.getNodesCount() == 4);

        assertThat(cluster.drain(2).orElseThrow().getNodes(2).getDrainObstacle())
                .contains("three other nodes that may vote");
    }

    @Test
    void aVoterThatWentOnAloneRestartsOnlyOnItsOperatorsWord() {
        TestCluster cluster = withAVoterThatWentOnAlone();
        cluster.world.nodes().forEach(SimNode::powerLoss);
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(15_000));
        assertThat(cluster.place(10, 10)).containsOnly(Outcome.REFUSED);

        SimNode voter = cluster.world.node(name(0));
        voter.notes.write("newest-" + voter.notes.owner(), 1);

        restartAndCheck(cluster, 0, 1);
    }

    private static TestCluster withAVoterThatWentOnAlone() {
        var cluster = new TestCluster(3);
        cluster.place(500, 10);
        drainAndDiscard(cluster, 2);
        cluster.world.node(name(1)).wipe();
        cluster.world.runFor(millis(3_000));
        cluster.roles.put(1, Set.of(Role.LEDGER, Role.REGIONS));
        cluster.start(1);
        cluster.await(s -> s.getShardsList().stream().allMatch(shard -> shard.getCopies() == 2));
        return cluster;
    }

    @Test
    void theLeadersDrainCostsNoNodeBehindABadLink() {
        drainTheLeaderBesideBadLinksFrom(1);
        drainTheLeaderBesideBadLinksFrom(2);
    }

    @Test
    void norOneThatReachesNoOtherVoter() {
        drainTheLeaderBesideBadLinksFrom(1, 2);
    }

    @Test
    @ExpectedToFail(
            value = "K186: a slow leader hands over even to an end of a bad link",
            withExceptions = AssertionError.class)
    void norDoesASlowSpellOfTheLeader() {
        var cluster = new TestCluster(3);
        int leader = Integer.parseInt(
                cluster.await(s -> s.getProblemsCount() == 0).getLeader().substring(1));
        cluster.world.network().cut(name((leader + 1) % 3), name((leader + 2) % 3));
        cluster.world.network().cut(name((leader + 2) % 3), name((leader + 1) % 3));
        cluster.world.runFor(millis(10_000));

        for (int i = 0; i < 150; i++) {
            cluster.world.node(name(leader)).pause();
            cluster.world.runFor(millis(54));
            cluster.world.node(name(leader)).resume();
            cluster.world.runFor(millis(6));
        }
        cluster.world.runFor(millis(30_000));

        assertThat(cluster.status(leader).orElseThrow().getNodesCount()).isEqualTo(3);
    }

    private static void drainTheLeaderBesideBadLinksFrom(int... ends) {
        var cluster = new TestCluster(4);
        int leader = Integer.parseInt(
                cluster.await(s -> s.getProblemsCount() == 0).getLeader().substring(1));
        for (int end : ends) {
            cluster.world.network().cut(name((leader + end) % 3), name(3));
            cluster.world.network().cut(name(3), name((leader + end) % 3));
        }
        cluster.world.runFor(millis(10_000));

        cluster.drain(leader);
        cluster.world.runFor(millis(20_000));

        assertThat(cluster.status(leader).orElseThrow().getNodesList())
                .anyMatch(node -> node.getName().equals(name(3)));
    }

    private static void drainAndDiscard(TestCluster cluster, int... nodes) {
        IntStream.of(nodes).forEach(cluster::drain);
        cluster.await(s -> IntStream.of(nodes).allMatch(node -> s.getNodes(node).getDrained()));
        IntStream.of(nodes).forEach(node -> cluster.world.node(name(node)).wipe());
    }

    private static void restartAndCheck(TestCluster cluster, int... nodes) {
        cluster.world.nodes().forEach(SimNode::powerLoss);
        IntStream.of(nodes).forEach(cluster::start);
        cluster.await(s ->
                s.getNodesCount() == nodes.length && cluster.refusal(name(0)).isEmpty());
        cluster.world.runFor(millis(2_000));
        assertThat(cluster.seqsNear(10)).hasSize(500);
        assertThat(cluster.place(500, 11)).containsOnly(Outcome.APPLIED);
    }
}
