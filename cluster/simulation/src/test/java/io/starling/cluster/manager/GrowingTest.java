package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.SimNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clusters that grow from one node or one machine, while the new copies are still empty. */
class GrowingTest {
    private static final Network.Tap NO_IMAGES =
            (from, to, message) -> message.getLedger().hasImageChunk() ? null : message;

    @Test
    void writesWaitUntilTheFirstDiskMayBeLost() {
        TestCluster cluster = growingFromOneNode();

        assertThat(cluster.place(500, 20)).doesNotContain(Outcome.APPLIED);

        cluster.world.network().tap((from, to, message) -> message);
        for (int tries = 0; !cluster.place(500, 30).stream().allMatch(Outcome.APPLIED::equals); tries++) {
            assertThat(tries).isLessThan(100);
            cluster.world.runFor(millis(50));
        }
        cluster.world.node(name(0)).wipe();
        cluster.world.runFor(millis(15_000));
        cluster.start(0);
        cluster.await(s -> s.getProblemsCount() == 0);
        assertThat(cluster.seqsNear(30)).hasSize(500);
    }

    @Test
    void aSoleWholeCopyCommitsNothingWithEmptyOnes() {
        var cluster = new TestCluster(1);
        cluster.place(500, 10);
        cluster.start(1);
        cluster.await(s -> s.getShardsList().stream().allMatch(shard -> shard.getCopies() == 2));
        cluster.world.runFor(millis(10_000));
        cluster.world.network().tap(NO_IMAGES);
        cluster.world.node(name(1)).wipe();
        cluster.start(1);
        cluster.world.runFor(millis(5_000));

        assertThat(cluster.place(500, 10)).doesNotContain(Outcome.APPLIED);

        cluster.world.network().tap((from, to, message) -> message);
        cluster.world.runFor(millis(5_000));
        assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void aNewNodeThatIsLostTakesNoWriteWithIt() {
        TestCluster cluster = growingFromOneNode();
        cluster.world
                .network()
                .tap((from, to, message) -> message.hasLedger() && !from.node().equals(to.node()) ? null : message);

        List<Outcome> outcomes = cluster.place(name(1), 500, 10);
        cluster.world.node(name(1)).wipe();

        assertThat(outcomes).doesNotContain(Outcome.APPLIED);
        cluster.world.network().tap((from, to, message) -> message);
        cluster.start(1);
        cluster.await(s -> s.getProblemsCount() == 0);
        assertThat(cluster.seqsNear(10)).hasSize(500);
    }

    @Test
    void theFirstNodeCommitsAloneOnlyUntilItsShardHasASecondWholeCopy() {
        TestCluster cluster = growingFromOneNode();
        Network network = cluster.world.network();
        network.tap((from, to, message) -> message.getLedger().hasImageAsk()
                        && message.getLedger().getImageAsk().getShard() == 0
                ? null
                : message);
        cluster.await(s -> s.getShardsList().stream()
                        .filter(shard -> shard.getCopies() > 1)
                        .count()
                == 63);
        cluster.world.runFor(millis(500));

        network.tap((from, to, message) -> message.hasLedger() && !from.node().equals(to.node()) ? null : message);

        assertThat(cluster.place(500, 10)).doesNotContain(Outcome.APPLIED);
    }

    @Test
    void theWarningAboutOneDiskOutlivesTheLeaderUntilASecondDiskHasItAll() {
        TestCluster cluster = growingFromOneNode();
        cluster.world.network().tap((from, to, message) -> {
            if (from.node().equals(name(0)) || !message.getCuts().hasHoldings()) {
                return message;
            }
            var unstored = message.toBuilder();
            unstored.getCutsBuilder().getHoldingsBuilder().clearStored();
            return unstored.build();
        });
        String leader = cluster.await(s -> s.getShardsList().stream().allMatch(shard -> shard.getCopies() == 3))
                .getLeader();
        cluster.world.runFor(millis(500));

        cluster.world.node(leader).pause();
        cluster.world.runFor(millis(400));
        cluster.world.node(leader).resume();

        assertThat(cluster.await(s -> !s.getLeader().equals(leader)).getProblemsList())
                .anyMatch(problem -> problem.contains("disk alone"));
        cluster.world.network().tap((from, to, message) -> message);
        cluster.await(s -> s.getProblemsCount() == 0);
    }

    @Test
    void aSecondMachineMayTakeLongOverItsCopies() {
        var cluster = new TestCluster(3, node -> node < 3 ? "first" : "second", node -> "");
        cluster.place(500, 10);
        cluster.world.runFor(millis(10_000));
        cluster.world.network().tap(NO_IMAGES);
        cluster.start(3);
        cluster.await(s -> s.getShards(0).getReplicasCount() == 4);

        // More steps than the cutter keeps for a shard that stores none.
        for (int step = 0; step < 3_500; step++) {
            assertThat(cluster.place(1, 10)).containsOnly(Outcome.APPLIED);
        }
    }

    @Test
    void queriesByIdKeepOffTheCopiesThatAreStillEmpty() {
        var cluster = new TestCluster(6);
        cluster.place(500, 10);
        cluster.world.runFor(millis(10_000));
        cluster.world.network().tap(NO_IMAGES);
        cluster.world.node(name(5)).crash();
        cluster.world.runFor(millis(12_000));
        var query = Query.newBuilder();
        IntStream.range(0, 500).forEach(object -> query.getIdsBuilder().addValues("o" + object));

        for (int turn = 0; turn < 16; turn++) {
            SimNode node = cluster.world.node(name(1 + turn % 4));
            node.pause();
            cluster.world.after(millis(300), node::resume);

            assertThat(cluster.seqs(query.build())).hasSize(500);
            cluster.world.runFor(millis(1_000));
        }
    }

    @Test
    void ifTheFirstNodesDiskIsLostBeforeItsDataIsCopiedTheOthersRefuse() {
        TestCluster cluster = growingFromOneNode();

        cluster.world.node(name(0)).wipe();
        cluster.world.network().tap((from, to, message) -> message);
        cluster.start(0);
        cluster.world.runFor(millis(15_000));

        assertThat(cluster.place(10, 10)).doesNotContain(Outcome.APPLIED);
        assertThatThrownBy(() -> cluster.seqsNear(10)).hasMessageContaining("No member has the committed data");
    }

    private static TestCluster growingFromOneNode() {
        var cluster = new TestCluster(1);
        cluster.place(500, 10);
        cluster.world.runFor(millis(10_000));
        cluster.world.network().tap(NO_IMAGES);
        cluster.start(1);
        cluster.await(s -> s.getShardsList().stream().allMatch(shard -> shard.getReplicasCount() == 2));
        cluster.start(2);
        cluster.await(
                s -> s.getNodesList().stream().filter(NodeStatus::getVoter).count() == 3);
        cluster.world.runFor(millis(1_000));
        return cluster;
    }
}
