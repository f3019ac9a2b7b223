package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.cluster.sim.SimNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node has just been called drained, and is then away until the cluster has forgotten it. */
class LastingDrainTest {
    private final TestCluster cluster = new TestCluster(4);
    private final SimNode node = cluster.world.node(name(3));

    @BeforeEach
    void drain() {
        cluster.place(100, 10);
        cluster.drain(3);
        cluster.await(status -> status.getNodes(3).getDrained());
    }

    @Test
    void itStaysDrainedThroughAPause() {
        node.pause();
        awaitRemoval();
        node.resume();

        assertDrainedOnReturn(true);
    }

    @Test
    void itStaysDrainedThroughACutAndThenAPowerLoss() {
        cluster.world.network().isolate(List.of(name(3)));
        awaitRemoval();
        node.powerLoss();
        cluster.world.network().heal();
        cluster.start(3);

        assertDrainedOnReturn(true);
    }

    @Test
    void anUndoLastsToo() {
        cluster.undoDrain(3);
        cluster.world.runFor(millis(1_000));
        node.powerLoss();
        awaitRemoval();
        cluster.start(3);

        assertDrainedOnReturn(false);
    }

    @Test
    void itWorksAgainIfItIsStartedAfterItsCleanStop() {
        var stopper = new Stopper(cluster);
        stopper.signal(List.of(3));
        stopper.awaitExits();
        awaitRemoval();
        cluster.start(3);

        assertDrainedOnReturn(false);
    }

    @Test
    void anEmptyNodeOfItsNameWorks() {
        node.wipe();
        awaitRemoval();
        cluster.start(3);

        assertDrainedOnReturn(false);
    }

    @ParameterizedTest(name = "after its removal: {0}")
    @ValueSource(booleans = {false, true})
    void aDrainThatItNeverHeardOfLastsUntilItIsUndone(boolean removed) {
        cluster.undoDrain(3);
        assertDrainedOnReturn(false);
        node.pause();
        cluster.world.runFor(millis(removed ? 12_000 : 2_000));
        cluster.drain(3);
        awaitRemoval();
        cluster.world.runFor(millis(10_000));
        node.resume();
        assertDrainedOnReturn(true);

        cluster.undoDrain(3);
        cluster.world.runFor(millis(1_000));
        node.pause();
        awaitRemoval();
        node.resume();
        assertDrainedOnReturn(false);
    }

    @Test
    void aDrainThatItNeverHeardOfOutlastsAPowerLoss() {
        retireAfter(node::powerLoss);
        cluster.start(3);
        assertDrainedOnReturn(true);

        anUndoLastsToo();
    }

    @Test
    void aDrainAfterItsCleanStopOutlastsARestartOfAll() {
        retireAfter(() -> {
            var stopper = new Stopper(cluster);
            stopper.signal(List.of(3));
            stopper.awaitExits();
        });
        IntStream.range(0, 3).forEach(other -> cluster.world.node(name(other)).powerLoss());
        IntStream.range(0, 4).forEach(cluster::start);

        assertDrainedOnReturn(true);
    }

    @Test
    void anEmptyNodeReplacesARetiredOneEvenIfItIsGivenTheClustersId() {
        retireAfter(node::wipe);
        cluster.clusterId = cluster.admin(0).cluster();
        cluster.start(3);
        assertDrainedOnReturn(false);

        node.powerLoss();
        awaitRemoval();
        cluster.start(3);
        assertDrainedOnReturn(false);
    }

    private void retireAfter(Runnable departure) {
        cluster.undoDrain(3);
        cluster.world.runFor(millis(10_000));
        departure.run();
        awaitRemoval();
        cluster.drain(3);
        cluster.world.runFor(millis(10_000));
    }

    private void awaitRemoval() {
        cluster.await(status -> status.getNodesCount() == 3);
    }

    private void assertDrainedOnReturn(boolean drained) {
        cluster.await(status -> status.getNodesCount() == 4);
        cluster.world.runFor(millis(10_000));
        ClusterStatus status = cluster.status(0).orElseThrow();
        assertThat(status.getNodes(3).getDraining()).isEqualTo(drained);
        assertThat(status.getNodes(3).getDrained()).isEqualTo(drained);
        assertThat(status.getProblemsList()).isEmpty();
    }
}
