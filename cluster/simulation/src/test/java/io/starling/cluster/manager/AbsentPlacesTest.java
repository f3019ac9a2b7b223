package io.starling.cluster.manager;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Machines and zones that are away for longer than a node stays a member. */
class AbsentPlacesTest {
    private static final int OBJECTS = 300;

    /** Each letter of the layout is a node's machine, or else its zone, in which it has a machine of its own. */
    private static final class Site {
        final TestCluster cluster;
        private final StringBuilder layout;
        private final Function<NodeStatus, String> placeOf;

        Site(String places, boolean zones) {
            layout = new StringBuilder(places);
            placeOf = zones ? NodeStatus::getZone : NodeStatus::getMachine;
            cluster = new TestCluster(1, node -> zones ? "m" + node : letter(node), node -> zones ? letter(node) : "");
            IntStream.range(1, places.length()).forEach(cluster::start);
            cluster.world.runFor(millis(10_000));
            assertThat(write()).containsOnly(Outcome.APPLIED);
        }

        private String letter(int node) {
            return layout.substring(node, node + 1);
        }

        IntStream nodesOf(String place) {
            return IntStream.range(0, layout.length())
                    .filter(node -> letter(node).equals(place));
        }

        void stop(String place) {
            nodesOf(place).forEach(node -> cluster.world.node(name(node)).crash());
            cluster.world.runFor(millis(12_000));
        }

        void addNode(String place) {
            layout.append(place);
            cluster.start(layout.length() - 1);
            cluster.world.runFor(millis(5_000));
        }

        ClusterStatus retire(String name) {
            var request = DrainRequest.newBuilder().setNode(name).setRequestId("retire " + name);
            return cluster.ask(name(0), request.build()).orElseThrow();
        }

        List<Outcome> write() {
            return cluster.place(OBJECTS, 10);
        }

        List<String> problems() {
            return cluster.await(s -> true).getProblemsList();
        }

        /** The places of the members that vote. */
        String votes() {
            return cluster.await(s -> true).getNodesList().stream()
                    .filter(NodeStatus::getVoter)
                    .map(placeOf)
                    .sorted()
                    .collect(joining());
        }
    }

    @ParameterizedTest
    @CsvSource({"aaabc, false, ac", "aabbcc, false, aacc", "aaabc, true, ac", "aaabbcc, true, aacc"})
    void anAbsentPlaceKeepsAVoteAndIsNamed(String layout, boolean zones, String votes) {
        var site = new Site(layout, zones);

        site.stop("b");

        assertThat(site.votes()).isEqualTo(votes);
        assertThat(site.problems()).anyMatch(problem -> problem.endsWith("`starling drain b`."));
        assertThat(site.write()).containsOnly(Outcome.APPLIED);
    }

    @ParameterizedTest
    @CsvSource({"cbaaa, false", "cbaabc, false", "cbaaa, true"})
    void writesOutliveTheLargePlaceThatIsLostWhileAnotherIsAway(String layout, boolean zones) {
        var site = new Site(layout, zones);
        site.stop("b");
        assertThat(site.write()).containsOnly(Outcome.APPLIED);

        site.nodesOf("a").forEach(node -> site.cluster.world.node(name(node)).wipe());
        IntStream.concat(site.nodesOf("a"), site.nodesOf("b")).forEach(site.cluster::start);

        site.cluster.world.runFor(millis(2_000));
        site.cluster.await(s -> s.getNodesCount() == layout.length() && s.getProblemsCount() == 0);
        assertThat(site.cluster.seqsNear(10)).hasSize(OBJECTS).containsOnly(2L);
    }

    @Test
    void nodesWithoutAZoneKeepTheirVoteUntilTheyAreRetired() {
        var cluster = new TestCluster(1, TestCluster::name, List.of("a", "a", "a", "b", "")::get);
        IntStream.range(1, 5).forEach(cluster::start);
        cluster.world.runFor(millis(10_000));

        cluster.world.node(name(4)).crash();
        cluster.world.runFor(millis(15_000));

        ClusterStatus status = cluster.await(s -> true);
        assertThat(status.getNodesList())
                .filteredOn(NodeStatus::getVoter)
                .extracting(NodeStatus::getZone)
                .containsExactly("a", "b");
        assertThat(status.getProblemsList()).anyMatch(problem -> problem.endsWith("for each of them: n4."));
        cluster.drain(4);
        cluster.await(s -> s.getProblemsList().stream().noneMatch(problem -> problem.contains("absent")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoCopiesInOnePlaceCommitNothing(boolean zones) {
        var site = new Site("aaabc", zones);
        site.stop("b");

        site.cluster
                .world
                .network()
                .tap((from, to, message) ->
                        to.node().equals(name(4)) && message.getLedger().hasBatches() ? null : message);

        assertThat(site.write()).doesNotContain(Outcome.APPLIED);
    }

    @ParameterizedTest
    @CsvSource({"aaabc, false, abf", "aaabc, true, abf", "aac, false, aaf"})
    void placesWithNewNamesStandInWithNoOperator(String layout, boolean zones, String votes) {
        var site = new Site(layout, zones);

        for (String change : List.of("cd", "de", "ef")) {
            site.stop(change.substring(0, 1));
            site.addNode(change.substring(1));
        }

        assertThat(site.votes()).isEqualTo(votes);
        assertThat(site.problems()).noneMatch(problem -> problem.contains("absent") || problem.contains("is down"));
        assertThat(site.write()).containsOnly(Outcome.APPLIED);
    }

    @ParameterizedTest
    @CsvSource({"aaabc, false, b, aac", "aaabc, false, n3, aac", "aaabc, true, b, aac", "abc, false, b, ac"})
    void aRetiredPlaceIsAwaitedNoLonger(String layout, boolean zones, String name, String votes) {
        var site = new Site(layout, zones);
        site.stop("b");

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(site.retire(name).getLostList()).singleElement().matches(NodeStatus::getDrained);
        }

        site.cluster.world.runFor(millis(3_000));
        assertThat(site.votes()).isEqualTo(votes);
        assertThat(site.problems()).noneMatch(problem -> problem.contains("absent") || problem.contains("is down"));
    }

    @Test
    void aVoterIsListedForAsLongAsItIsAwaited() {
        var cluster = new TestCluster(3);
        cluster.world.node(name(2)).crash();

        cluster.world.runFor(millis(11 * 60_000));

        assertThat(cluster.await(s -> true).getLostList())
                .singleElement()
                .matches(node -> node.getName().equals(name(2)) && node.getVoter() && node.getSilentMs() >= 600_000);
        cluster.start(2);
        cluster.await(s -> s.getLostCount() == 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"replace", "drain"})
    void oneNodeOfFiveIsListedAndMissedUntilAnOperatorSeesToIt(String remedy) {
        var cluster = new TestCluster(5);
        cluster.world.node(name(4)).crash();

        cluster.world.runFor(millis(11 * 60_000));

        ClusterStatus status = cluster.await(s -> true);
        assertThat(status.getLostList()).extracting(NodeStatus::getName).containsExactly(name(4));
        assertThat(status.getProblemsList()).singleElement().asString().contains("in place of 5");
        if (remedy.equals("replace")) {
            cluster.start(5);
        } else {
            cluster.drain(4);
        }
        cluster.await(s -> s.getLostCount() == 0 && s.getProblemsCount() == 0);
    }

    @Test
    void aRetiredNodeThatReturnsIsNamedAsWhyCopiesAreMissing() {
        var site = new Site("abc", false);
        site.stop("c");
        site.retire("c");

        site.cluster.start(2);
        site.cluster.world.runFor(millis(5_000));

        assertThat(site.problems()).anyMatch(problem -> problem.endsWith("`starling drain --undo n2`."));
    }

    @Test
    void aMachineThatStillHasANodeIsNotCalledRetired() {
        var site = new Site("abcc", false);
        site.cluster.world.node(name(3)).crash();
        site.cluster.await(s -> s.getLostCount() == 1);

        assertThat(site.retire("c").getLostList()).noneMatch(NodeStatus::getDrained);
    }

    @Test
    void aVoterThatCrashesMeanwhileWaitsForTheAbsentOneWhichMayComeBackEmpty() {
        var cluster = new TestCluster(3);
        cluster.world.node(name(2)).crash();
        cluster.world.runFor(millis(20_000));
        checkState(cluster.place(1, 10).equals(List.of(Outcome.APPLIED)));

        cluster.world.node(name(1)).crash();
        cluster.start(1);
        cluster.world.runFor(millis(30_000));
        assertThat(cluster.place(1, 10)).containsOnly(Outcome.REFUSED);

        cluster.world.node(name(2)).wipe();
        cluster.start(2);
        cluster.world.runFor(millis(10_000));
        assertThat(cluster.place(1, 10)).containsOnly(Outcome.APPLIED);
    }

    @Test
    @ExpectedToFail(
            value = "hang-23: on the way from three voters to five there are four, and one of three machines has two",
            withExceptions = AssertionError.class)
    void noMachineHasHalfOfTheVotesWhileVotersAreAdded() {
        var site = new Site("abc", false);
        site.cluster
                .world
                .network()
                .tap((from, to, message) -> to.node().equals(name(4)) && message.hasConsensus() ? null : message);
        site.addNode("a");
        site.addNode("b");

        assertThat(site.votes()).isIn("abc", "aabbc");
    }

    @Test
    void aChangeOfVotersThatStallsHalfWayLeavesNoMachineWithMostVotes() {
        var site = new Site("abcd", false);
        site.addNode("a");
        site.cluster
                .world
                .network()
                .tap((from, to, message) -> to.node().equals(name(5)) && message.hasConsensus() ? null : message);
        site.addNode("e");

        IntStream.of(2, 3).forEach(site.cluster::drain);
        site.cluster.world.runFor(millis(2_000));
        assertThat(site.votes()).isIn("abc", "abd");

        site.cluster.world.network().tap((from, to, message) -> message);
        site.cluster.world.runFor(millis(2_000));
        assertThat(site.votes()).isEqualTo("abe");
    }

    @Test
    void aNodeThatMovesToTheOnlyOtherMachineLeavesItsOwnAwaited() {
        var site = new Site("aab", false);

        site.cluster.moveToMachine(2, "a");
        site.cluster.world.runFor(millis(3_000));
        assertThat(site.write()).doesNotContain(Outcome.APPLIED);

        site.retire("b");
        site.cluster.world.runFor(millis(1_000));
        assertThat(site.write()).containsOnly(Outcome.APPLIED);
    }

    @Test
    void aDrainThatWouldLeaveTheRestWaitingForAnAbsentMachineIsRefused() {
        var site = new Site("aaabc", false);
        site.stop("b");

        assertThat(site.cluster.drain(4).orElseThrow().getNodesList())
                .anyMatch(node -> node.getDrainObstacle().contains("absent"))
                .noneMatch(NodeStatus::getDraining);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatReturnsHasCaughtUpOnlyOnceTheCopiesAreSpreadAgain(boolean zones) {
        var site = new Site("aaabc", zones);
        site.stop("b");

        site.cluster.start(3);
        ClusterStatus status =
                site.cluster.await(s -> s.getNodesCount() == 5 && s.getNodes(3).getCaughtUp());

        assertThat(status.getShardsList())
                .allSatisfy(
                        shard -> assertThat(shard.getReplicasList()).hasSize(3).contains(name(3), name(4)));
    }
}
