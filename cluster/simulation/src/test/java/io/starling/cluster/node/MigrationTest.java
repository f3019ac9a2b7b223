package io.starling.cluster.node;

import static io.starling.cluster.node.Disaster.CARS;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.ShardFate;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Three nodes of release 0.6.0 were killed. All cars had entered the fence "depot" when the third went, and had moved on to
 * "yard" when the others did.
 */
class MigrationTest {
    private static final int NEWEST = Level.ofThisRelease();
    private static final long KILLED_MICROS = 1_799_532_360_000_000L;
    private static final long CLUSTER = 0x944efe312de5327L;
    private static final String A = "127.0.0.1:7101";
    private static final String B = "127.0.0.1:7102";
    private static final String C = "127.0.0.1:7103";
    private static final Map<String, Integer> ALL_EVENTS =
            Map.of("ENTER depot", CARS, "LEAVE depot", CARS, "ENTER yard", CARS);

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final OldFolders folders = new OldFolders(world, Path.of("src/test/formats/cluster-0.6.0.zip"));
    private final Disaster cluster = new Disaster(nodes, folders);

    MigrationTest() {
        world.nodes().forEach(node -> node.jumpClock(KILLED_MICROS - SimNode.EPOCH_MICROS));
    }

    @Test
    void theClusterHasTheNewestLevelBeforeAnyNodeGetsWork() {
        var levels = new TreeSet<Integer>();
        world.network().tap((from, to, message) -> {
            if (message.getMember().getPoll().hasView()) {
                levels.add(message.getMember().getPoll().getLevel());
            }
            message.getLedger().getBatches().getBatchesList().stream()
                    .filter(batch -> from.slot() == Address.WRITES)
                    .forEach(batch -> levels.add(batch.getFormat()));
            return message;
        });

        cluster.names.forEach(cluster::start);

        assertMigrated();
        assertThat(levels).containsExactly(NEWEST);
    }

    @Test
    void anEmptyNodeTakesThePlaceOfALostOne() {
        world.node(B).wipe();
        folders.levels.remove(B);

        cluster.names.forEach(cluster::start);

        assertMigrated();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void itSurvivesAPowerCutOfAllNodesAsAVoterStoresItsFirstEntries(int sync) {
        cluster.names.forEach(cluster::start);
        world.node(A).disk(Address.SEQUENCER).failPowerAtSync(sync, () -> cluster.leaveOnly());
        assertThat(world.runUntil(() -> !world.node(A).up(), millis(10_000))).isTrue();

        cluster.names.forEach(cluster::start);

        assertMigrated();
    }

    @Test
    void aMinorityServesNobodyAndKeepsItsWayBack() {
        cluster.start(A);
        world.runFor(millis(20_000));

        assertThat(nodes.place(A, 1)).isEqualTo(Outcome.REFUSED);
        assertThat(folders.levels.values()).containsOnly(Level.FIVE);
    }

    @Test
    void aNodeTakesNoPartInAClusterThatRunsAtLevelFive() {
        runReleaseBefore();
        world.node(A).crash();

        cluster.start(A);
        world.runFor(millis(20_000));

        assertThat(nodes.status(B).orElseThrow().getNodesList())
                .noneMatch(node -> node.getName().equals(A));
        assertThat(cluster.look(A).getRefusal()).contains("has its majority");
        assertThat(folders.levels.values()).containsOnly(Level.FIVE);
    }

    @Test
    void anEmptyNodeThatMeetsSuchAClusterStopsWithAdvice() {
        runReleaseBefore();
        world.expectStops(stop -> stop.node().equals("new"));

        cluster.start("new");
        world.runFor(millis(5_000));

        assertThat(world.stops())
                .singleElement()
                .satisfies(stop -> assertThat(stop.cause()).hasMessageContaining("or stop all nodes"));
        assertThat(folders.levels).doesNotContainKey("new");
    }

    @Test
    void aNodeThatMissedTheUpgradeToLevelSevenJoinsAtThatLevel() {
        nodes.clusterId = CLUSTER;
        folders.levels.put(A, Level.SEVEN);
        List.of(A, B).forEach(node -> start(node, Level.SEVEN));

        cluster.start(C);

        assertThat(cluster.awaitWhole(C, 3).getLevel()).isEqualTo(Level.SEVEN);
        assertThat(folders.levels.values()).containsOnly(Level.SEVEN);
    }

    @Test
    void recoverFoundsAtTheNewestLevelAndTellsReadersOfLostWrites() {
        cluster.start(C);

        RecoverReply recovery = cluster.recover(C);

        assertThat(nodes.status(C).orElseThrow().getLevel()).isEqualTo(NEWEST);
        assertThat(folders.levels).containsEntry(C, NEWEST);
        assertThat(recovery.getShardsList()).allMatch(fate -> fate.getLoss() == ShardFate.Loss.LATER_WRITES);
        assertThat(cluster.events(C, cluster.cursorPastLoss(C, ""), cursor -> {}))
                .isEqualTo(Map.of("ENTER depot", CARS));
    }

    /** These two have every write, but their visits could end without a leave. */
    @Test
    void survivorsThatNeverMigratedTellReadersToo() {
        List.of(A, B).forEach(cluster::start);

        RecoverReply recovery = cluster.recover(A);

        assertThat(recovery.getShardsList()).anyMatch(fate -> fate.getLoss() == ShardFate.Loss.LATER_WRITES);
        assertThat(cluster.eventsLeftBy(recovery, A)).isEqualTo(ALL_EVENTS);
        assertThat(cluster.seqs(A).values()).hasSize(CARS).containsOnly(2L);
    }

    @Test
    void survivorsThatHaveMigratedLoseNothing() {
        cluster.names.forEach(cluster::start);
        cluster.awaitWhole(A, 3);
        world.runFor(millis(10_000));
        world.network().tap((from, to, message) -> message.hasConsensus() ? Envelope.getDefaultInstance() : message);
        world.runFor(millis(1_000));
        cluster.leaveOnly();
        world.network().tap((from, to, message) -> message);
        List.of(A, B).forEach(cluster::start);

        assertThat(cluster.recover(A).getShardsList()).allMatch(fate -> fate.getLoss() == ShardFate.Loss.NONE);
        assertThat(cluster.events(A)).isEqualTo(ALL_EVENTS);
    }

    @Test
    void recoverRefusesASurvivorOnTheReleaseBefore() {
        cluster.start(A);
        start(B, Level.SIX);

        assertThat(cluster.look(A).getRefusal()).startsWith(B + " runs release r6");
    }

    /** Only the committed state says where such copies end. Nodes that no poll reaches stay in it. */
    @Test
    void recoverRefusesFoldersOfFormatOneAndAdvisesTheBackup() {
        assertThat(refusalOfFormatOne()).endsWith("Restore a backup.");
    }

    @Test
    @ExpectedToFail(value = "K17: a recovery cannot convert copies of format 1", withExceptions = AssertionError.class)
    void recoverTakesFoldersOfFormatOneToo() {
        assertThat(refusalOfFormatOne()).isEmpty();
    }

    private String refusalOfFormatOne() {
        var old = new Disaster(nodes, new OldFolders(world, Path.of("../../cli/src/test/formats/0.3.0/data.zip")));
        world.network().tap((from, to, message) -> message.getMember().hasPoll() ? null : message);
        old.names.forEach(old::start);
        return old.look(old.names.get(0)).getRefusal();
    }

    private void runReleaseBefore() {
        cluster.names.forEach(node -> start(node, Level.SIX));
        assertThat(cluster.awaitWhole(A, 3).getLevel()).isEqualTo(Level.FIVE);
    }

    private void start(String node, int release) {
        nodes.start(node, cluster.names, 1, folders.levelOf(node, release));
    }

    private void assertMigrated() {
        assertThat(cluster.awaitWhole(C, 3).getLevel()).isEqualTo(NEWEST);
        assertThat(folders.levels.values()).hasSize(3).containsOnly(NEWEST);
        assertThat(cluster.seqs(C).values()).hasSize(CARS).containsOnly(2L);
        assertThat(cluster.events(C)).isEqualTo(ALL_EVENTS);
        assertThat(nodes.place(C, 1)).isEqualTo(Outcome.APPLIED);
    }
}
