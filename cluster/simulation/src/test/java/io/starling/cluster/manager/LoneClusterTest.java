package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings.Role;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which clusters of one node admit a second. */
class LoneClusterTest {
    private final TestCluster cluster = new TestCluster(List.of(name(0)));

    @BeforeEach
    void foundPlainly() {
        cluster.operator.soleSeedHasSurvived = false;
    }

    @Test
    void oneThatWasFoundedAloneRefusesWithAdviceAndServesOn() {
        startAndFill(0);

        assertRefused(1);
        assertThat(cluster.seqsNear(10)).hasSize(100);
        assertThat(cluster.status(0).orElseThrow().getProblemsList()).isEmpty();

        cluster.world.node(name(0)).powerLoss();
        cluster.start(0);
        assertRefused(2);
    }

    @Test
    void itAlsoRefusesANodeThatWaitedBeforeInit() {
        cluster.operator.dismiss();
        cluster.world.expectStops(stop -> stop.node().equals(name(1)));
        IntStream.of(0, 1).forEach(cluster::start);
        cluster.world.runFor(millis(2_000));

        assertThat(cluster.init(0).orElseThrow().getFounded()).isTrue();
        cluster.world.runFor(millis(3_000));

        assertThat(cluster.world.stops()).extracting(World.Stop::node).containsExactly(name(1));
        assertThat(cluster.status(0).orElseThrow().getNodesCount()).isOne();
    }

    @Test
    void aFounderThatCannotServeAloneAdmitsOthersForGood() {
        cluster.roles.put(0, Set.of(Role.VOTER, Role.LEDGER));
        cluster.roles.put(1, Set.of(Role.REGIONS));
        cluster.start(0);
        cluster.world.runFor(millis(5_000));

        startAndFill(1);
    }

    @Test
    void soDoesOneThatHasMigrated() {
        foundAtLevelSix();
        migrate(1);

        assertRefused(1);
    }

    @Test
    void oneThatHasHadAMemberWithoutCopiesAdmitsWhenThatIsLongForgotten() {
        foundAtLevelSix();
        cluster.roles.put(1, Set.of(Role.REGIONS));
        cluster.start(1);
        cluster.await(s -> s.getNodesCount() == 2);
        migrate(2);
        cluster.drain(1);
        cluster.await(s -> s.getNodes(1).getDrained());
        cluster.announceStop(1);
        cluster.world.node(name(1)).wipe();
        cluster.await(s -> s.getNodesCount() == 1);

        cluster.start(2);

        cluster.await(s -> s.getNodesCount() == 2);
    }

    @Test
    void aSoleSurvivorAdmits() {
        cluster.operator.soleSeedHasSurvived = true;
        startAndFill(0);

        cluster.start(1);

        cluster.await(s -> s.getNodesCount() == 2);
    }

    private void foundAtLevelSix() {
        cluster.level = () -> new Level("", Level.SIX, Level.SIX, level -> {});
        startAndFill(0);
    }

    private void migrate(int nodes) {
        cluster.level = () -> new Level("", Level.ofThisRelease(), Level.SIX, level -> {});
        IntStream.range(0, nodes).forEach(node -> cluster.world.node(name(node)).crash());
        IntStream.range(0, nodes).forEach(cluster::start);
        cluster.world.runFor(millis(5_000));
        cluster.await(s -> s.getLevel() == Level.ofThisRelease() && s.getNodesCount() == nodes);
    }

    private void startAndFill(int node) {
        cluster.start(node);
        cluster.world.runFor(millis(5_000));
        assertThat(cluster.place(100, 10)).containsOnly(Outcome.APPLIED);
    }

    private void assertRefused(int node) {
        cluster.world.expectStops(stop -> stop.node().equals(name(node)));
        cluster.start(node);
        cluster.world.runFor(millis(5_000));

        assertThat(cluster.world.stops())
                .filteredOn(stop -> stop.node().equals(name(node)))
                .singleElement()
                .satisfies(stop -> assertThat(stop.cause()).hasMessageContaining("restore the backup"));
        assertThat(cluster.status(0).orElseThrow().getNodesCount()).isOne();
    }
}
