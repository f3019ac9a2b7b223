package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the leader tells an operator must be so. */
class StatusTest {
    @Test
    void aClusterThatGrowsFromOneNodeIsNotCalledWholeBeforeItsDataIsCopied() {
        var cluster = new TestCluster(1);
        cluster.place(500, 10);
        cluster.world
                .network()
                .tap((from, to, message) -> message.hasLedger() && !from.node().equals(to.node()) ? null : message);
        IntStream.of(1, 2).forEach(cluster::start);

        ClusterStatus status = cluster.await(
                s -> s.getNodesList().stream().filter(NodeStatus::getVoter).count() == 3);
        cluster.world.runFor(World.millis(2_000));

        assertThat(status.getShardsList()).anyMatch(shard -> shard.getCopies() < 2);
        assertThat(problems(cluster)).anyMatch(problem -> problem.contains("disk alone"));
        cluster.world.network().tap((from, to, message) -> message);
        assertThat(cluster.await(s -> s.getProblemsCount() == 0).getShardsList())
                .allMatch(shard -> shard.getCopies() == 3);
    }

    @Test
    void itSaysWhenBothCommittingCopiesAreOnOneMachine() {
        var cluster = new TestCluster(3);
        cluster.await(s -> s.getProblemsCount() == 0);
        cluster.moveToMachine(1, name(0));
        cluster.await(s -> s.getNodes(1).getMachine().equals(name(0)));
        assertThat(problems(cluster)).noneMatch(problem -> problem.contains("share a machine"));

        cluster.world.node(name(2)).pause();

        cluster.await(s -> s.getProblemsList().stream()
                .anyMatch(problem -> problem.startsWith("64 shards commit on two copies that share a machine")));
    }

    @Test
    void aBadLinkIsForgottenWithTheNodesLastCopy() {
        var cluster = new TestCluster(5);
        cluster.world
                .network()
                .tap((from, to, message) -> from.equals(new Address(name(0), Address.WRITES))
                                && to.equals(new Address(name(4), Address.LEDGER))
                        ? null
                        : message);
        cluster.await(s -> cluster.place(200, 10).size() == 200 && hasBadLink(s));

        cluster.drain(4);
        cluster.await(s -> cluster.place(200, 10).size() == 200 && s.getNodes(4).getDrained());

        assertThat(hasBadLink(cluster.status(0).orElseThrow())).isFalse();
    }

    @Test
    void anUndoIsAnsweredOnlyOnceItIsCommitted() {
        var cluster = new TestCluster(5);
        cluster.drain(4);
        cluster.await(s -> s.getNodes(4).getDrained());

        cluster.world.network().tap((from, to, message) -> message.hasConsensus() ? null : message);
        assertThat(cluster.undoDrain(4)).isEmpty();
        cluster.world.network().tap((from, to, message) -> message);
        cluster.await(s -> true);

        assertThat(cluster.undoDrain(4).orElseThrow().getNodes(4).getDraining()).isFalse();
    }

    @Test
    void theLeadSettlesWhenADrainedNodeMustKeepItsVote() {
        var cluster = new TestCluster(3, node -> "m" + (node < 3 ? node : node - 2), node -> "");
        cluster.start(3, 2);
        cluster.start(4, 2);
        cluster.await(s -> s.getNodesCount() == 5 && s.getProblemsCount() == 0);

        cluster.drain(0);
        String leader = cluster.await(s -> s.getNodes(0).getDrained()).getLeader();
        cluster.world.runFor(World.millis(3_000));

        assertThat(cluster.status(0).orElseThrow().getLeader())
                .isEqualTo(leader)
                .isIn(name(3), name(4));
    }

    private static List<String> problems(TestCluster cluster) {
        return cluster.await(s -> true).getProblemsList();
    }

    private static boolean hasBadLink(ClusterStatus status) {
        return status.getProblemsList().stream().anyMatch(problem -> problem.contains("link"));
    }
}
