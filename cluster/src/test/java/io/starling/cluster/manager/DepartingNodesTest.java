package io.starling.cluster.manager;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.sim.SimNode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The nodes that stay must serve, repair and tell the truth. */
class DepartingNodesTest {
    private static final int OBJECTS = 500;

    @Test
    @ExpectedToFail(
            value = "hang-21: scaling from ten nodes to three in two waves stops the cluster for good",
            withExceptions = AssertionError.class)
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
    @ExpectedToFail(
            value = "hang-24: each short life of a node that keeps crashing puts off the repair of its copies",
            withExceptions = AssertionError.class)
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
    @ExpectedToFail(
            value = "other-23: a dead leader's regions are listed as serving no objects, and the map counts by that",
            withExceptions = AssertionError.class)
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
