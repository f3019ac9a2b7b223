package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings.Role;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Emptied seeds and rolled-back sole voters, which no other voter can hold back. */
class SecondHistoryTest {
    private static final List<String> SEEDS = List.of(name(0), name(1), name(2));

    @Test
    void aSecondClusterOfThreeSeedsStopsWhenItHearsOfTheFirst() {
        TestCluster cluster = foundedTwice();
        cluster.world.expectStops(stop -> SEEDS.contains(stop.node()));

        cluster.world.network().heal();
        cluster.world.runFor(millis(1_000));

        assertThat(cluster.world.stops()).extracting(World.Stop::node).containsExactlyInAnyOrderElementsOf(SEEDS);
        assertThat(cluster.status(3).orElseThrow().getProblemsList()).isEmpty();
        assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("Two clusters were founded");
    }

    @Test
    void aStrayNodeOfAClusterThatHasEndedStopsNobody() {
        TestCluster cluster = foundedTwice();
        IntStream.of(4, 5).forEach(node -> cluster.world.node(name(node)).wipe());
        cluster.world.runFor(millis(2_000));

        cluster.world.network().heal();
        cluster.world.runFor(millis(3_000));

        assertThat(cluster.place(10, 10)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void statusNamesASoleVoter() {
        TestCluster cluster = withOneVoter();
        addLedgerNodes(cluster);

        assertThat(cluster.status(0).orElseThrow().getProblemsList())
                .singleElement()
                .asString()
                .contains("only one voter");
    }

    @Test
    void aSoleVoterThatIsBehindItsLedgerNodesDoesNotServe() {
        TestCluster cluster = withOneVoter();
        addLedgerNodes(cluster);
        SimNode voter = cluster.world.node(name(0));
        Runnable older = voter.backUp();
        assertThat(cluster.place(100, 10)).containsOnly(Outcome.APPLIED);
        voter.crash();
        Runnable newest = voter.backUp();

        older.run();
        cluster.start(0);
        cluster.world.runFor(millis(5_000));

        assertThat(cluster.place(100, 10)).containsOnly(Outcome.REFUSED);
        assertThat(cluster.status(0)).isEmpty();
        assertThat(cluster.lastRefusal).contains("rolled back");
        newest.run();
        cluster.start(0);
        cluster.world.runFor(millis(5_000));
        assertThat(cluster.seqsNear(10)).hasSize(100);
    }

    @Test
    void norDoesOneFromBeforeItHadAny() {
        TestCluster cluster = withOneVoter();
        Runnable older = cluster.world.node(name(0)).backUp();
        addLedgerNodes(cluster);

        older.run();
        cluster.world.network().isolate(List.of(name(0)));
        cluster.start(0);
        cluster.world.runFor(millis(5_000));

        assertThat(cluster.place(100, 10)).containsOnly(Outcome.REFUSED);
    }

    @Test
    void seedsThatCameUpEmptyOnceMayGetTheirFoldersBackInTurn() {
        var cluster = new TestCluster(3);
        cluster.place(100, 10);
        long first = idOf(cluster);
        cluster.world.nodes().forEach(SimNode::crash);
        List<Runnable> folders =
                SEEDS.stream().map(seed -> cluster.world.node(seed).backUp()).toList();
        cluster.world.nodes().forEach(SimNode::wipe);
        foundAnew(cluster, 3);

        cluster.clusterId = first;
        for (int node = 0; node < 3; node++) {
            folders.get(node).run();
            cluster.start(node);
            cluster.world.runFor(millis(5_000));
        }

        assertThat(cluster.seqsNear(10)).hasSize(100);
    }

    @Test
    void aSoleVoterWithoutCopiesWaitsForItsOnlyLedgerNode() {
        var cluster = new TestCluster(List.of(name(0)));
        cluster.roles.put(0, Set.of(Role.VOTER, Role.REGIONS));
        cluster.roles.put(1, Set.of(Role.LEDGER));
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(5_000));
        assertThat(cluster.place(100, 10)).containsOnly(Outcome.APPLIED);
        cluster.world.nodes().forEach(SimNode::crash);

        cluster.start(0);

        cluster.world.runFor(millis(2_000));
        assertThat(cluster.status(0)).isEmpty();
        assertThat(cluster.lastRefusal).contains("compares its log", "n1");
    }

    @Test
    void aSoleFounderOnTheFolderOfAnEarlierTrialStops() {
        var cluster = new TestCluster(1);
        SimNode founder = cluster.world.node(name(0));
        Runnable trial = founder.backUp();
        founder.wipe();
        foundAnew(cluster, 1);
        IntStream.of(1, 2).forEach(cluster::start);
        cluster.await(s -> s.getNodesCount() == 3 && s.getProblemsCount() == 0);
        cluster.world.expectStops(stop -> stop.node().equals(name(0)));

        trial.run();
        cluster.rollNotesBack(0);
        cluster.start(0);
        cluster.world.runFor(millis(2_000));

        assertThat(founder.up()).isFalse();
    }

    @Test
    void aMachineThatIsRolledBackToATimeOfTwoVotersDoesNotGoOnBesideAnEmptyPartner() {
        var cluster = new TestCluster(SEEDS.subList(0, 2));
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(5_000));
        Runnable older = cluster.world.node(name(0)).backUp();
        IntStream.of(2, 3).forEach(cluster::start);
        checkThatItWaitsOnThisFolder(cluster, older);
    }

    @Test
    void norDoesOneThatIsRolledBackToWhenItHadOutlivedItsPartner() {
        var cluster = new TestCluster(SEEDS.subList(0, 2));
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(5_000));
        Runnable older = outliveThePartner(cluster);
        IntStream.of(1, 2, 3).forEach(cluster::start);
        checkThatItWaitsOnThisFolder(cluster, older);
    }

    @ParameterizedTest(name = "with its notes rolled back too: {0}")
    @ValueSource(booleans = {false, true})
    void norBesideAPartnerWithoutAVoteThatWasStoppedAtThatTime(boolean notesLost) {
        var cluster = new TestCluster(SEEDS.subList(0, 2));
        cluster.publicNodes = 4;
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(5_000));
        cluster.world.node(name(1)).wipe();
        cluster.world.runFor(millis(3_000));
        cluster.roles.put(1, Set.of(Role.LEDGER, Role.REGIONS));
        cluster.start(1);
        cluster.world.runFor(millis(15_000));
        cluster.world.node(name(1)).crash();
        cluster.world.runFor(millis(100));
        Runnable older = cluster.world.node(name(0)).backUp();
        IntStream.of(2, 3).forEach(cluster::start);
        cluster.await(s -> s.getShardsList().stream().allMatch(shard -> shard.getCopies() == 3));
        assertThat(cluster.place(100, 10)).containsOnly(Outcome.APPLIED);
        cluster.world.nodes().forEach(SimNode::powerLoss);

        older.run();
        if (notesLost) {
            cluster.rollNotesBack(0);
        }
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(15_000));

        assertThat(cluster.place(10, 10)).containsOnly(Outcome.REFUSED);
        IntStream.of(2, 3).forEach(cluster::start);
        cluster.world.runFor(millis(15_000));
        assertThat(cluster.seqsNear(10)).hasSize(100);
    }

    @Test
    void aVoterThatHasOutlivedItsPartnerRestartsOnItsOperatorsWord() {
        var cluster = new TestCluster(SEEDS.subList(0, 2));
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(5_000));
        cluster.place(100, 10);
        SimNode voter = cluster.world.node(name(0));
        outliveThePartner(cluster).run();

        voter.notes.write("newest-" + voter.notes.owner(), 1);
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(15_000));

        assertThat(cluster.seqsNear(10)).hasSize(100);
        assertThat(voter.notes.read("newest-" + voter.notes.owner())).hasValue(0);
    }

    @Test
    void itNeedsThatWordAlsoBesideANodeWithoutAVoteThatIsNoSeed() {
        var cluster = new TestCluster(1);
        cluster.start(1);
        cluster.world.runFor(millis(10_000));
        cluster.world.node(name(1)).wipe();
        cluster.world.runFor(millis(3_000));
        cluster.roles.put(1, Set.of(Role.LEDGER, Role.REGIONS));
        cluster.start(1);
        cluster.world.runFor(millis(15_000));
        Preconditions.checkState(cluster.place(10, 10).contains(Outcome.APPLIED));

        cluster.world.node(name(0)).crash();
        cluster.start(0);
        cluster.world.runFor(millis(10_000));

        assertThat(cluster.place(10, 10)).containsOnly(Outcome.REFUSED);
        SimNode voter = cluster.world.node(name(0));
        voter.crash();
        voter.notes.write("newest-" + voter.notes.owner(), 1);
        cluster.start(0);
        cluster.world.runFor(millis(10_000));
        assertThat(cluster.place(10, 10)).containsOnly(Outcome.APPLIED);
    }

    @Test
    @ExpectedToFail(
            value = "seed 3103124: a drained node does not vouch for the folder of one of two voters",
            withExceptions = AssertionError.class)
    void twoVotersGoOnBesideADrainedNodeAfterAPowerCutThatEmptiesOne() {
        var cluster = new TestCluster(List.of(name(0), name(1), name(2)));
        IntStream.range(0, 4).forEach(cluster::start);
        cluster.await(s -> s.getNodesCount() == 4 && s.getProblemsCount() == 0);
        cluster.drain(1);
        cluster.world.runFor(millis(1_000));
        cluster.world.node(name(3)).crash();
        cluster.world.runFor(millis(15_000));
        Preconditions.checkState(cluster.place(10, 10).contains(Outcome.APPLIED));

        IntStream.range(0, 3).forEach(node -> cluster.world.node(name(node)).powerLoss());
        cluster.world.node(name(0)).wipe();
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.world.runFor(millis(20_000));

        assertThat(cluster.place(10, 10)).containsOnly(Outcome.APPLIED);
    }

    /** The cluster has four nodes, loses the second in good order, and then the first is rolled back beside it. */
    private static void checkThatItWaitsOnThisFolder(TestCluster cluster, Runnable older) {
        cluster.await(s -> s.getNodesCount() == 4 && s.getProblemsCount() == 0);
        cluster.drain(1);
        cluster.await(s -> s.getNodes(1).getDrained());
        cluster.place(100, 10);
        cluster.world.nodes().forEach(SimNode::powerLoss);
        cluster.world.node(name(1)).wipe();
        older.run();
        cluster.rollNotesBack(0);

        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(15_000));

        assertThat(cluster.place(10, 10)).containsOnly(Outcome.REFUSED);
        IntStream.of(2, 3).forEach(cluster::start);
        cluster.world.runFor(millis(15_000));
        assertThat(cluster.seqsNear(10)).hasSize(100);
    }

    /** The second node comes back empty, and fails again before it has a seat. Returns the first one's folder of then. */
    private static Runnable outliveThePartner(TestCluster cluster) {
        SimNode partner = cluster.world.node(name(1));
        partner.wipe();
        cluster.world
                .network()
                .tap((from, to, message) -> message.getConsensus().getStanding().getInvite() ? null : message);
        cluster.start(1);
        cluster.world.runFor(millis(3_000));
        partner.wipe();
        cluster.world.network().tap((from, to, message) -> message);
        cluster.world.runFor(millis(1_000));
        return cluster.world.node(name(0)).backUp();
    }

    @Test
    void aRestartedVoterOfTwoGoesOnBesideAnEmptyPartnerOnceForEachWordOfItsOperator() {
        var cluster = new TestCluster(SEEDS.subList(0, 2));
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(5_000));
        cluster.place(100, 10);
        SimNode voter = cluster.world.node(name(0));

        for (int loss = 0; loss < 2; loss++) {
            voter.powerLoss();
            cluster.world.node(name(1)).wipe();
            IntStream.of(0, 1).forEach(cluster::start);
            cluster.world.runFor(millis(10_000));
            assertThat(cluster.place(10, 10)).containsOnly(Outcome.REFUSED);

            voter.crash();
            voter.notes.write("newest-" + voter.notes.owner(), 1);
            cluster.start(0);
            cluster.world.runFor(millis(10_000));
            assertThat(cluster.seqsNear(10)).hasSize(100);
        }
    }

    @Test
    void seedsRefuseTheFoldersOfAnEarlierTrialByTheirNotes() {
        TestCluster cluster = new TrialComesBack().cluster;

        IntStream.range(0, 3)
                .forEach(node ->
                        assertThatThrownBy(() -> cluster.start(node)).hasMessageContaining("last ran in cluster"));
    }

    @Test
    void andByTheIdThatTheyAreGiven() {
        var mishap = new TrialComesBack();
        TestCluster cluster = mishap.cluster;
        SEEDS.forEach(seed -> cluster.world.node(seed).notes.lose());
        cluster.clusterId = mishap.realId;

        IntStream.range(0, 3)
                .forEach(node ->
                        assertThatThrownBy(() -> cluster.start(node)).hasMessageContaining("its --cluster-id is"));
    }

    @Test
    void andWhenTheyHaveNeither() {
        TestCluster cluster = new TrialComesBack().cluster;
        SEEDS.forEach(seed -> cluster.world.node(seed).notes.lose());

        IntStream.range(0, 3)
                .forEach(node -> assertThatThrownBy(() -> cluster.start(node)).hasMessageContaining("has no note"));
    }

    @Test
    void nodesThatHaveLostTheirNotesNeedTheIdOnce() {
        var cluster = new TestCluster(3);
        cluster.place(100, 10);
        long id = idOf(cluster);
        SEEDS.forEach(seed -> cluster.world.node(seed).notes.lose());

        for (long given : List.of(id, 0L)) {
            cluster.clusterId = given;
            cluster.world.nodes().forEach(SimNode::crash);
            IntStream.range(0, 3).forEach(cluster::start);
            cluster.world.runFor(millis(5_000));
            assertThat(cluster.seqsNear(10)).hasSize(100);
        }
    }

    @Test
    void aFolderOfLevelSixNeedsNoNote() {
        var cluster = new TestCluster(SEEDS);
        cluster.level = () -> new Level("", Level.SIX, Level.SIX, level -> {});
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.await(s -> s.getProblemsCount() == 0);
        cluster.world.nodes().forEach(SimNode::crash);
        cluster.world.node(name(0)).notes.lose();

        cluster.level = () -> new Level("", Level.ofThisRelease(), Level.SIX, level -> {});
        IntStream.range(0, 3).forEach(cluster::start);

        cluster.await(s -> s.getProblemsCount() == 0);
    }

    @Test
    void withTheTrialsNotesTooTheyStopWhenTheRealClusterCallsAndDoNotStopThatOne() {
        var mishap = new TrialComesBack();
        TestCluster cluster = mishap.cluster;
        IntStream.range(0, 3).forEach(cluster::rollNotesBack);
        cluster.world.expectStops(stop -> SEEDS.contains(stop.node()));

        IntStream.range(0, 3).forEach(cluster::start);
        cluster.world.runFor(millis(10_000));

        assertThat(cluster.world.stops()).extracting(World.Stop::node).containsExactlyInAnyOrderElementsOf(SEEDS);
        cluster.clusterId = mishap.realId;
        for (int node = 0; node < 3; node++) {
            mishap.realFolders.get(node).run();
            cluster.start(node);
            cluster.world.runFor(millis(5_000));
        }
        assertThat(cluster.world.stops()).hasSize(3);
        assertThat(cluster.seqsNear(10)).hasSize(100);
    }

    @Test
    void aSecondClusterRunsOnceItsNodesAreGivenItsId() {
        TestCluster cluster = foundedTwice();
        cluster.clusterId = idOf(cluster);
        cluster.world.expectStops(stop -> SEEDS.contains(stop.node()));
        cluster.world.network().heal();
        cluster.world.runFor(millis(1_000));

        IntStream.range(0, 3).forEach(cluster::start);
        cluster.world.runFor(millis(5_000));

        assertThat(cluster.place(10, 10)).containsOnly(Outcome.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneSeedWhoseClockIsBehindDoesNotMakeTheSecondClusterTheFirst(int seed) {
        TestCluster cluster = foundedTwice(world -> world.node(name(seed)).jumpClock(-TimeUnit.DAYS.toMicros(30)));
        cluster.world.expectStops(stop -> SEEDS.contains(stop.node()));

        cluster.world.network().heal();
        cluster.world.runFor(millis(1_000));

        assertThat(cluster.world.stops()).extracting(World.Stop::node).containsExactlyInAnyOrderElementsOf(SEEDS);
    }

    /** The cluster has moved off its seeds, which are down, and have the folders of a cluster that they had before. */
    static final class TrialComesBack {
        final TestCluster cluster = new TestCluster(3, TestCluster::name, node -> "", 6);
        final List<Runnable> realFolders;
        final long realId;

        TrialComesBack() {
            List<SimNode> seeds = SEEDS.stream().map(cluster.world::node).toList();
            List<Runnable> trial = seeds.stream().map(SimNode::backUp).toList();
            seeds.forEach(SimNode::wipe);
            foundAnew(cluster, 3);
            moveOffTheSeeds(cluster);
            realId = idOf(cluster);
            realFolders = seeds.stream().map(SimNode::backUp).toList();
            trial.forEach(Runnable::run);
        }
    }

    private static TestCluster foundedTwice() {
        return foundedTwice(world -> {});
    }

    /** The cluster has moved off its seeds, which were emptied and have founded another out of its reach. */
    private static TestCluster foundedTwice(Consumer<World> inBetween) {
        var cluster = new TestCluster(SEEDS);
        cluster.publicNodes = 6;
        moveOffTheSeeds(cluster);
        SEEDS.forEach(seed -> cluster.world.node(seed).wipe());
        cluster.world.runFor(millis(10_000));
        inBetween.accept(cluster.world);
        cluster.world.network().isolate(SEEDS);
        foundAnew(cluster, 3);
        return cluster;
    }

    /** Starts the emptied seeds, and runs init in spite of its warning. */
    private static void foundAnew(TestCluster cluster, int seeds) {
        IntStream.range(0, seeds).forEach(cluster::start);
        String former = cluster.init(0).orElseThrow().getReplaceable();
        assertThat(cluster.init(0, former).orElseThrow().getFounded()).isTrue();
        cluster.await(s -> s.getProblemsCount() == 0);
    }

    private static long idOf(TestCluster cluster) {
        return cluster.admin(0).cluster();
    }

    private static void moveOffTheSeeds(TestCluster cluster) {
        IntStream.range(0, 6)
                .filter(node -> !cluster.world.node(name(node)).up())
                .forEach(cluster::start);
        cluster.await(s -> s.getNodesCount() == 6 && s.getProblemsCount() == 0);
        cluster.place(100, 10);
        IntStream.range(0, 3).forEach(cluster::drain);
        cluster.await(
                s -> IntStream.range(0, 3).allMatch(node -> s.getNodes(node).getDrained()));
    }

    private static TestCluster withOneVoter() {
        var cluster = new TestCluster(1);
        IntStream.of(1, 2).forEach(node -> cluster.roles.put(node, Set.of(Role.LEDGER, Role.REGIONS)));
        return cluster;
    }

    private static void addLedgerNodes(TestCluster cluster) {
        IntStream.of(1, 2).forEach(cluster::start);
        cluster.await(s -> s.getShardsList().stream().allMatch(shard -> shard.getCopies() == 3));
        cluster.world.runFor(millis(3_000));
    }
}
