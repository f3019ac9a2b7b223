package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.RegionStatus;
import io.starling.api.v1.ShardStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.node.Node;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManagerTest {
    @Test
    void copiesSpreadOverMachinesAndZones() {
        var cluster = new TestCluster(12, node -> "machine" + node / 2, node -> "zone" + node / 4);
        cluster.place(500, 10);

        ClusterStatus status = cluster.await(s -> s.getShardsList().stream()
                .allMatch(shard -> shard.getReplicasCount() == 3 && zones(s, shard.getReplicasList()) == 3));

        assertThat(status.getShardsList().stream()
                        .flatMap(shard -> shard.getReplicasList().stream())
                        .distinct())
                .hasSize(6);
        cluster.await(s -> zones(s, voters(s)) == 3 && voters(s).size() == 5);
    }

    @Test
    void everyNodeGetsRegionsAndTheyMergeWhenTheFleetLeaves() {
        var cluster = new TestCluster(6);
        cluster.place(1200, 10);
        ClusterStatus spread = cluster.await(s -> isEven(s, 1200));

        cluster.place(1200, -100);
        cluster.world.runFor(World.millis(25_000));
        ClusterStatus later = cluster.await(s -> isEven(s, 1200));

        assertThat(later.getRegionsCount()).isLessThanOrEqualTo(2 * spread.getRegionsCount());
        cluster.world.runFor(World.millis(10_000));
        List<RegionStatus> settled = cluster.await(s -> true).getRegionsList();
        cluster.world.runFor(World.millis(10_000));
        assertThat(cluster.await(s -> true).getRegionsList()).isEqualTo(settled);
    }

    @Test
    void fiveNodesOutliveTheLossOfAnyTwoAndRestartWithoutOne() {
        var cluster = new TestCluster(5);
        cluster.place(500, 10);
        cluster.world.nodes().forEach(SimNode::powerLoss);
        IntStream.of(0, 2, 3, 4).forEach(cluster::start);
        cluster.await(s -> s.getNodesCount() == 4);
        cluster.start(1);
        cluster.await(s -> voters(s).size() == 5 && s.getProblemsCount() == 0);

        IntStream.of(1, 2).forEach(node -> cluster.world.node(name(node)).wipe());

        cluster.await(s -> s.getNodesCount() == 3 && lacksOnlyVoters(s));
        assertThat(cluster.seqsNear(10)).hasSize(500);
        assertThat(cluster.place(500, 11)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void theLastNodeOfAThirdMachineIsDrainedTooAndStatusTellsWhatThatCosts() {
        var cluster = new TestCluster(6, node -> "machine" + (node < 4 ? node % 2 : node), node -> "");
        cluster.place(500, 10);

        cluster.drain(4);
        cluster.await(s -> s.getNodes(4).getDrained() && !mentions(s, name(4)));
        cluster.drain(5);
        ClusterStatus status = cluster.await(s -> s.getNodes(5).getDrained());
        assertThat(voters(status)).hasSize(3).doesNotContain(name(5));
        assertThat(mentions(status, name(5))).isFalse();

        IntStream.of(4, 5).forEach(node -> cluster.world.node(name(node)).crash());
        assertThat(cluster.await(s -> s.getNodesCount() == 4 && s.getProblemsCount() == 2)
                        .getProblemsList())
                .allMatch(problem -> problem.contains("add a node on another machine"));
        cluster.start(4);
        cluster.await(s -> s.getNodesCount() == 5 && s.getNodes(4).getDrained());
        cluster.undoDrain(4);
        cluster.await(s -> s.getProblemsCount() == 0 && voters(s).contains(name(4)));
    }

    @Test
    void aSmallNodeThatJoinsGetsOnlyWhatItCanHold() {
        var cluster = new TestCluster(3);
        cluster.place(100_000, 10);
        cluster.world.runFor(World.millis(5_000));

        cluster.world.node(name(3)).heapBytes(24 << 20);
        cluster.start(3);

        for (int round = 0; round < 15; round++) {
            cluster.world.runFor(World.millis(1_000));
            assertThat(cluster.place(100_001 + round, 10)).containsOnly(Outcome.APPLIED);
        }
        assertThat(cluster.await(s -> s.getProblemsCount() == 0).getShardsList())
                .filteredOn(shard -> shard.getReplicasList().contains(name(3)))
                .hasSizeBetween(1, 24);
    }

    @Test
    void aLostNodesCopiesAndVoteAreReplaced() {
        var cluster = new TestCluster(5);
        cluster.place(500, 10);

        cluster.world.node(name(1)).crash();

        ClusterStatus status =
                cluster.await(s -> s.getNodesCount() == 4 && lacksOnlyVoters(s) && !mentions(s, name(1)));
        assertThat(voters(status)).hasSize(3);
        assertThat(cluster.place(500, 11)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void twoNodesOfFiveRefuseAlthoughTheyAreMostOfThoseLeft() {
        var cluster = new TestCluster(5);
        cluster.world.network().isolate(List.of(name(3), name(4)));
        ClusterStatus three =
                cluster.await(s -> s.getNodesCount() == 3 && voters(s).size() == 3 && lacksOnlyVoters(s));
        assertThat(three.getLostList()).extracting(NodeStatus::getName).containsOnly(name(3), name(4));

        cluster.world.network().heal();
        cluster.world.network().isolate(List.of(name(2), name(3), name(4)));
        cluster.world.runFor(World.millis(1_000));
        for (int look = 0; look < 10; look++) {
            assertThat(cluster.place(10, 10)).containsOnly(Outcome.REFUSED);
            cluster.world.runFor(World.millis(2_000));
        }
        assertThat(cluster.status(0)).isEmpty();
        assertThat(cluster.lastRefusal).contains("hears from only 2 nodes", "the 5", "n2", "n3", "n4");
        assertThat(cluster.status(3)).isEmpty();
        assertThat(cluster.lastRefusal).contains("n3 cannot reach a leader", "It waits for n0, n1");
    }

    @Test
    void nodesCanBeReplacedInTurn() {
        var cluster = new TestCluster(5);
        for (int old = 1; old < 5; old++) {
            cluster.world.node(name(old)).crash();
            cluster.start(old + 4);
            String gone = name(old);
            cluster.await(s -> s.getNodesCount() == 5 && s.getProblemsCount() == 0 && !mentions(s, gone));
        }
        assertThat(cluster.place(10, 10)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void statusTellsWhenALostZonesCopiesShareAnother() {
        var cluster = new TestCluster(6, TestCluster::name, node -> "zone" + node % 3);
        cluster.world.network().isolate(List.of(name(2), name(5)));
        cluster.await(s -> s.getShardsList().stream().allMatch(shard -> shard.getCopies() == 3)
                && s.getProblemsList().stream().anyMatch(problem -> problem.startsWith("64 shards have half")));
        cluster.world.network().heal();
        ClusterStatus whole = cluster.await(s -> s.getNodesCount() == 6 && s.getProblemsCount() == 0);
        assertThat(whole.getShardsList()).allMatch(shard -> zones(whole, shard.getReplicasList()) == 3);
    }

    @Test
    void votersThatRestartWithWrongClocksDoNotMoveSnapshotsWhileOneStayedUp() {
        for (int survivor = 0; survivor < 3; survivor++) {
            var cluster = new TestCluster(3);
            long before = cluster.await(s -> true).getSnapshot();
            for (int node = 0; node < 3; node++) {
                if (node != survivor) {
                    cluster.world.node(name(node)).powerLoss();
                    cluster.world.node(name(node)).jumpClock(3_600_000_000L);
                    cluster.start(node);
                }
            }
            cluster.world.runFor(World.millis(5_000));
            assertThat(cluster.await(s -> true).getSnapshot() - before).isBetween(4_500_000L, 5_800_000L);
        }
    }

    @Test
    void aRemovedNodeThatReturnsMakesAMajorityWithTheOneThatIsLeft() {
        var cluster = new TestCluster(3);
        cluster.world.node(name(2)).pause();
        cluster.await(s -> s.getNodesCount() == 2);
        assertThat(cluster.place(10, 10)).containsOnly(Outcome.APPLIED);
        cluster.world.node(name(1)).crash();
        cluster.world.runFor(World.millis(1_500));
        assertThat(cluster.refusal(name(0))).isPresent();

        cluster.world.node(name(2)).resume();

        cluster.await(s -> cluster.refusal(name(0)).isEmpty());
        cluster.world.runFor(World.millis(2_000));
        assertThat(cluster.seqsNear(10)).hasSize(10);
        assertThat(cluster.place(10, 10)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void aDrainedNodeHoldsNothing() {
        var cluster = new TestCluster(5);
        cluster.place(500, 10);

        cluster.drain(2);

        ClusterStatus status = cluster.await(s -> s.getNodes(2).getDrained());
        assertThat(mentions(status, name(2))).isFalse();
        assertThat(voters(status)).hasSize(3).doesNotContain(name(2));
    }

    @ParameterizedTest(name = "drained for good: {0}")
    @ValueSource(booleans = {false, true})
    void nobodyIsStaleForTheWritesOfAGatewayThatHasExited(boolean forGood) {
        var cluster = new TestCluster(5, node -> "machine" + node, node -> "", 5);
        cluster.place(500, 10);
        if (forGood) {
            cluster.drain(4);
        } else {
            cluster.announceStop(4);
        }
        cluster.await(s -> s.getNodes(4).getDrained() && !s.getLeader().equals(name(4)));

        cluster.announceStop(4);
        cluster.world.node(name(4)).crash();

        for (int step = 0; step < 30; step++) {
            cluster.world.runFor(World.millis(20));
            assertThat(cluster.status(0).orElseThrow().getNodes(0).getGateway().getAgeMs())
                    .isBetween(1, 400);
        }
        cluster.start(4);
        cluster.await(s -> s.getNodesCount() == 5 && !s.getNodes(4).getStandby());
    }

    @Test
    void mostNodesCanStopAtOnceWhenTheyAreDrained() {
        var cluster = new TestCluster(12);
        cluster.place(500, 10);
        IntStream.range(5, 12).forEach(cluster::drain);
        cluster.await(
                s -> s.getNodesList().stream().filter(NodeStatus::getDrained).count() == 7);

        IntStream.range(5, 12).forEach(cluster::announceStop);
        IntStream.range(5, 12).forEach(node -> cluster.world.node(name(node)).crash());

        cluster.await(s -> s.getNodesCount() == 5);
        assertThat(cluster.place(500, 11)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void aClusterOfOneGrowsToThreeCopies() {
        var cluster = new TestCluster(1);
        assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);

        cluster.start(1);
        cluster.start(2);

        cluster.await(
                s -> voters(s).size() == 3 && s.getShardsList().stream().allMatch(shard -> shard.getCopies() == 3));
        assertThat(cluster.place(500, 11)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void aSoleSeedThatLostItsVoteFindsTheLeaderAfterARestart() {
        var cluster = new TestCluster(1);
        IntStream.of(1, 2, 3).forEach(cluster::start);
        cluster.await(s -> s.getNodesCount() == 4 && s.getProblemsCount() == 0);
        cluster.world.node(name(0)).crash();
        cluster.world.runFor(World.millis(10_000));

        cluster.start(0);

        cluster.await(s -> s.getNodesCount() == 4);
    }

    @Test
    void aRestingNodeTakesASeatThatWouldStayEmpty() {
        var cluster = new TestCluster(1);
        cluster.start(1);
        cluster.await(s -> voters(s).size() == 2);
        cluster.start(2);
        cluster.world
                .network()
                .tap((from, to, message) -> message.hasConsensus() && to.node().equals(name(2)) ? null : message);
        ClusterStatus joined = cluster.await(s -> s.getNodesCount() == 3);
        assertThat(joined.getProblemsList()).contains("Voter n2 is not up to date yet.");
        cluster.announceStop(2);
        cluster.await(s -> s.getNodes(2).getDraining());
        cluster.world.network().tap((from, to, message) -> message);
        assertThat(cluster.await(s -> voters(s).size() == 3).getNodes(2).getDraining())
                .isTrue();
    }

    @Test
    void snapshotTimeCatchesUpThoughTheFirstLeaderAfterAnOutageDiesAtOnce() {
        var cluster = new TestCluster(3);
        cluster.world.nodes().forEach(SimNode::powerLoss);
        cluster.world.runFor(World.millis(3_600_000));
        List<String> leaders = new ArrayList<>();
        cluster.world.network().tap((from, to, message) -> {
            if (leaders.isEmpty() && message.getMember().hasPoll()) {
                leaders.add(from.node());
            }
            boolean toFirstLeader = message.getMember().hasHeartbeat() && leaders.contains(to.node());
            return toFirstLeader ? null : message;
        });
        IntStream.range(0, 3).forEach(cluster::start);
        assertThat(cluster.world.runUntil(() -> !leaders.isEmpty(), World.millis(2_000)))
                .isTrue();
        cluster.world.runFor(World.millis(100));

        cluster.world.node(leaders.get(0)).pause();
        cluster.world.runFor(World.millis(1_000));
        cluster.world.node(leaders.get(0)).resume();

        assertThat(cluster.await(s -> true).getSnapshot())
                .isCloseTo(SimNode.EPOCH_MICROS + cluster.world.nanos() / 1_000, within(1_000_000L));
    }

    @Test
    void votersThatAreCutOffFromMostNodesRefuse() {
        var cluster = new TestCluster(13);
        List<String> voters = voters(cluster.await(s -> voters(s).size() == 5));

        cluster.world
                .network()
                .isolate(Stream.concat(voters.stream(), Stream.of(name(0)))
                        .distinct()
                        .toList());
        cluster.world.runFor(World.millis(10_000));

        assertThat(cluster.status(0)).isEmpty();
        assertThat(cluster.place(10, 10)).containsOnly(Outcome.REFUSED);
        cluster.world.network().heal();
        cluster.await(s -> s.getNodesCount() == 13);
    }

    @Test
    void aLateHeartbeatDoesNotLetAMinorityRemoveTheOthers() {
        var cluster = new TestCluster(7, TestCluster::name, node -> "", 7);
        ClusterStatus before = cluster.await(s -> voters(s).size() == 5);
        List<String> side = Stream.concat(Stream.of(before.getLeader()), voters(before).stream())
                .distinct()
                .limit(3)
                .toList();
        String late = before.getNodesList().stream()
                .filter(node -> !node.getVoter())
                .findFirst()
                .orElseThrow()
                .getName();
        assertThat(cluster.place(before.getLeader(), 10, 10)).containsOnly(Outcome.APPLIED);
        Network network = cluster.world.network();
        network.hold(late, before.getLeader());
        cluster.world.runFor(World.millis(90));
        network.isolate(side);
        cluster.world.runFor(World.millis(280));

        network.heal();
        network.isolate(side);
        cluster.world.runFor(World.millis(720));

        assertThat(cluster.place(before.getLeader(), 10, 10)).containsOnly(Outcome.REFUSED);
    }

    @Test
    void aClusterThatLostEveryCopySaysSo() {
        var cluster = new TestCluster(12);
        cluster.place(2000, 10);
        cluster.world.runFor(World.millis(30_000));
        ClusterStatus before = cluster.await(s -> s.getProblemsCount() == 0);
        List<String> keepers = before.getShardsList().stream()
                .map(ShardStatus::getReplicasList)
                .filter(replicas -> !replicas.contains(name(0))
                        && replicas.stream().filter(voters(before)::contains).count() < 3)
                .findFirst()
                .orElseThrow();

        cluster.world.network().isolate(keepers);

        cluster.await(s ->
                s.getProblemsList().stream().anyMatch(problem -> problem.contains("No member has the committed data")));
        assertThat(cluster.place(10, 10)).containsOnly(Outcome.REFUSED);
        cluster.world.network().heal();
        cluster.await(s -> s.getProblemsCount() == 0);
        assertThat(cluster.place(2000, 11)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void oneClockThatJumpsDoesNotMoveSnapshots() {
        var cluster = new TestCluster(3);
        ClusterStatus before = cluster.await(s -> true);

        cluster.world.node(before.getLeader()).jumpClock(3_600_000_000L);
        cluster.world.runFor(World.millis(5_000));

        assertThat(cluster.await(s -> true).getSnapshot() - before.getSnapshot())
                .isBetween(4_500_000L, 5_600_000L);
    }

    @Test
    void anEmptyNodeAtALostAddressIsLeftToItsOwnSeeds() {
        var cluster = new TestCluster(4);
        cluster.world.node(name(3)).wipe();
        cluster.world.runFor(World.millis(30_000));
        var settings = new NodeSettings(
                name(3),
                List.of(name(3), name(4), name(5)),
                "",
                name(3),
                "",
                1,
                EnumSet.allOf(NodeSettings.Role.class));

        Node.start(settings, cluster.world.node(name(3)).boot());

        cluster.world.runFor(World.millis(12_000));
        assertThat(cluster.await(s -> true).getNodesCount()).isEqualTo(3);
    }

    @ParameterizedTest(name = "without its file of voters: {0}")
    @ValueSource(booleans = {false, true})
    void aNodeRejoinsOnceTheSeedsAreGone(boolean forgotten) {
        var cluster = new TestCluster(7, TestCluster::name, node -> "", 7);
        IntStream.range(0, 3).forEach(cluster::drain);
        cluster.await(
                s -> IntStream.range(0, 3).allMatch(node -> s.getNodes(node).getDrained()));
        IntStream.range(0, 3).forEach(node -> cluster.world.node(name(node)).wipe());
        SimNode node = cluster.world.node(name(6));
        node.powerLoss();
        if (forgotten) {
            node.disk(Address.AGENT).delete("voters");
        }
        // The leader calls a lost node for ten minutes. After that only the node's own folder can help.
        cluster.world.runFor(World.millis(forgotten ? 30_000 : 630_000));

        cluster.start(6);

        cluster.world.runFor(World.millis(7_000));
        assertThat(cluster.status(3).orElseThrow().getNodesCount()).isEqualTo(4);
    }

    @Test
    void nodesThatComeBackTooSmallForTwinsKeepOneRegionOfEachBox() {
        var cluster = new TestCluster(3);
        cluster.place(50_000, 10);
        cluster.await(s -> isEven(s, 50_000));
        cluster.world.nodes().forEach(SimNode::crash);
        cluster.world.nodes().forEach(node -> node.heapBytes(16 << 20));

        IntStream.range(0, 3).forEach(cluster::start);

        ClusterStatus status = cluster.await(s -> objectsInRegions(s) == 50_000);
        assertThat(status.getProblemsList()).anyMatch(problem -> problem.contains("no memory for a second region"));
        IntStream.range(3, 6).forEach(cluster::start);
        cluster.await(s -> objectsInRegions(s) == 100_000);
    }

    private static boolean isEven(ClusterStatus status, int objects) {
        Map<String, Long> byOwner = status.getRegionsList().stream()
                .collect(Collectors.groupingBy(
                        RegionStatus::getOwner, Collectors.summingLong(RegionStatus::getObjects)));
        long mean = 2L * objects / status.getNodesCount();
        return status.getRegionsList().stream()
                        .allMatch(region -> region.getPhase().equals("serving"))
                && byOwner.size() == status.getNodesCount()
                && byOwner.values().stream().allMatch(held -> held > 0 && held <= 1.6 * mean);
    }

    private static boolean lacksOnlyVoters(ClusterStatus status) {
        List<String> problems = status.getProblemsList();
        boolean bareMajority = status.getNodesCount() == 3;
        return problems.size() == (bareMajority ? 2 : 1)
                && problems.get(0).equals("The cluster has lost nodes, and has 3 voters in place of 5.")
                && (!bareMajority || problems.get(1).startsWith("One more crash would stop the cluster"));
    }

    private static boolean mentions(ClusterStatus status, String node) {
        return status.getRegionsList().stream()
                        .anyMatch(region -> region.getOwner().equals(node))
                || status.getShardsList().stream()
                        .anyMatch(shard -> shard.getReplicasList().contains(node));
    }

    private static List<String> voters(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(NodeStatus::getVoter)
                .map(NodeStatus::getName)
                .toList();
    }

    private static long zones(ClusterStatus status, List<String> nodes) {
        return status.getNodesList().stream()
                .filter(node -> nodes.contains(node.getName()))
                .map(NodeStatus::getZone)
                .distinct()
                .count();
    }

    private static long objectsInRegions(ClusterStatus status) {
        return status.getRegionsList().stream()
                .mapToLong(RegionStatus::getObjects)
                .sum();
    }
}
