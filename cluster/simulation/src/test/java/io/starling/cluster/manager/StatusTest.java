package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        var cluster = new TestCluster(1, node -> node < 2 ? "a" : "b", node -> "");
        IntStream.of(1, 2).forEach(cluster::start);
        cluster.world.runFor(World.millis(8_000));
        assertThat(problems(cluster)).noneMatch(problem -> problem.contains("share a machine"));

        cluster.drain(2);

        cluster.await(s -> s.getProblemsList().stream()
                .anyMatch(problem -> problem.startsWith("64 shards commit on two copies that share a machine")));
    }

    @Test
    void aBadLinkIsNamedWhileItIsUsed() {
        var cluster = new TestCluster(5);
        List<String> followers = followers(cluster);
        cluster.world.network().cut(followers.get(0), followers.get(3));

        ClusterStatus status = cluster.await(s -> cluster.place(200, 10).size() == 200 && hasBadLink(s));
        assertThat(status.getProblemsList())
                .filteredOn(problem -> problem.contains("link"))
                .singleElement(STRING)
                .contains(followers.get(0) + " and " + followers.get(3));

        cluster.world.network().heal();
        cluster.world.runFor(World.millis(3_500));
        assertThat(problems(cluster)).isEmpty();
    }

    @ParameterizedTest(name = "from the leader: {0}")
    @ValueSource(booleans = {false, true})
    void aBadLinkToTheLeaderIsNamed(boolean fromLeader) {
        var cluster = new TestCluster(9);
        ClusterStatus before = cluster.await(s -> true);
        String leader = before.getLeader();
        String node = before.getNodesList().stream()
                .filter(other -> !other.getVoter() && other.getApi().isEmpty())
                .findFirst()
                .orElseThrow()
                .getName();
        cluster.world.network().cut(fromLeader ? leader : node, fromLeader ? node : leader);

        cluster.world.runFor(World.millis(12_000));

        assertThat(problems(cluster))
                .filteredOn(problem -> problem.contains("link"))
                .singleElement(STRING)
                .contains(leader, node);
    }

    @Test
    void ofThreeNodesTheOneThatReachesBothOthersComesToLead() {
        var cluster = new TestCluster(3);
        String leader = cluster.await(s -> true).getLeader();
        List<String> followers = followers(cluster);
        cluster.world.network().cut(leader, followers.get(1));
        cluster.world.network().cut(followers.get(1), leader);

        for (int round = 0; round < 100; round++) {
            cluster.place(followers.get(0), 200, 10);
            cluster.world.runFor(World.millis(200));
        }

        ClusterStatus status = cluster.await(s -> true);
        assertThat(status.getLeader()).isEqualTo(followers.get(0));
        assertThat(status.getNodesCount()).isEqualTo(3);
        assertThat(status.getShardsList()).allMatch(shard -> shard.getCopies() == 3);
    }

    @Test
    void aNodeThatReachesOnlyTheLeaderRests() {
        var cluster = new TestCluster(5);
        List<String> followers = followers(cluster);
        String node = followers.get(3);
        for (String other : followers.subList(0, 3)) {
            cluster.world.network().cut(node, other);
            cluster.world.network().cut(other, node);
        }

        ClusterStatus status = cluster.await(s -> cluster.place(200, 10).size() == 200
                && s.getProblemsList().stream().anyMatch(problem -> problem.contains("badly connected")));

        assertThat(status.getProblemsList())
                .filteredOn(problem -> problem.contains("badly connected"))
                .singleElement(STRING)
                .contains(node);
    }

    @Test
    void aNodeThatWasCutOffLeavesNoBadLinksBehind() {
        var cluster = new TestCluster(5);
        cluster.place(200, 10);
        cluster.world.network().isolate(List.of(followers(cluster).get(3)));
        cluster.world.runFor(World.millis(6_000));
        cluster.world.network().heal();

        for (int look = 0; look < 30; look++) {
            assertThat(problems(cluster)).noneMatch(problem -> problem.matches(".*(link|connected).*"));
            cluster.world.runFor(World.millis(200));
        }
    }

    @Test
    void withoutAQuorumANodeGivesItsOwnView() {
        var cluster = new TestCluster(3);
        cluster.place(500, 10);
        cluster.world.runFor(World.millis(1_000));
        IntStream.of(1, 2).forEach(node -> cluster.world.node(name(node)).crash());
        cluster.world.runFor(World.millis(3_000));

        assertThat(cluster.status(0)).isEmpty();
        assertThat(cluster.lastRefusal)
                .contains("waits for n1, n2", "The voters are n0, n1, n2", "copies of 64 shards, with 500 ids");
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
    void theLeadSettlesWhenTheOnlyNodeOfAMachineIsDrained() {
        var cluster = new TestCluster(3, node -> "m" + (node < 3 ? node : node - 2), node -> "");
        cluster.start(3, 2);
        cluster.start(4, 2);
        cluster.await(s -> s.getNodesCount() == 5 && s.getProblemsCount() == 0);

        cluster.drain(0);
        String leader = cluster.await(s -> s.getNodes(0).getDrained()).getLeader();
        cluster.world.runFor(World.millis(3_000));

        ClusterStatus status = cluster.status(0).orElseThrow();
        assertThat(status.getLeader()).isEqualTo(leader);
        assertThat(status.getNodesList())
                .filteredOn(NodeStatus::getVoter)
                .extracting(NodeStatus::getName)
                .hasSize(3)
                .contains(leader, name(3), name(4))
                .doesNotContain(name(0));
        assertThat(TestCluster.ledgerNodes(status)).doesNotContain(name(0));
    }

    @Test
    void noStatusIsGivenBeforeTheClusterHasItsId() {
        var cluster = new TestCluster(List.of(name(0), name(1), name(2)));
        cluster.world
                .network()
                .tap((from, to, message) -> message.getLeader().getAdvice().hasChange() ? null : message);
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.world.runFor(World.millis(2_000));

        assertThat(cluster.status(0)).isEmpty();
    }

    @Test
    void aClusterOfFourThatHasReplacedANodeMissesNoVoters() {
        var cluster = new TestCluster(4);
        cluster.world.node(name(3)).crash();
        cluster.await(s -> s.getNodesCount() == 3);

        cluster.start(4);

        cluster.await(s -> s.getNodesCount() == 4 && s.getProblemsCount() == 0);
    }

    private static List<String> followers(TestCluster cluster) {
        ClusterStatus status = cluster.await(s -> true);
        return status.getNodesList().stream()
                .map(NodeStatus::getName)
                .filter(node -> !node.equals(status.getLeader()))
                .toList();
    }

    private static List<String> problems(TestCluster cluster) {
        return cluster.await(s -> true).getProblemsList();
    }

    private static boolean hasBadLink(ClusterStatus status) {
        return status.getProblemsList().stream().anyMatch(problem -> problem.contains("link"));
    }
}
