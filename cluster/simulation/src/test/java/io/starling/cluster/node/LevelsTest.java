package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import io.starling.model.ClusterId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The later release here knows one more level, in which nothing changes. Real builds meet in .ci/faults.d/upgrade. */
class LevelsTest {
    private static final int OLD = Level.ofThisRelease();
    private static final int NEW = OLD + 1;
    private static final List<String> SEEDS = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();
    private final Map<String, Integer> folders = new HashMap<>();
    private int newestBatch;
    private int newestStep;

    LevelsTest() {
        nodes.world.network().tap(this::asThisReleaseReadsIt);
    }

    @Test
    void nothingIsOfTheNewLevelUntilAllNodesKnowItAndTheOperatorCommits() {
        SEEDS.forEach(node -> run(node, OLD));
        awaitSettled();
        roll("a", NEW);
        roll("b", NEW);
        assertThat(upgrade().getUpgradeObstacle()).startsWith("c runs release r" + OLD);
        roll("c", NEW);
        roll("a", OLD);
        roll("a", NEW);
        assertThat(nodes.place("a", 1)).isEqualTo(Outcome.APPLIED);
        assertThat(folders.values()).containsOnly(OLD);
        assertThat(List.of(newestBatch, newestStep)).containsOnly(OLD);

        assertThat(upgrade().getLevel()).isEqualTo(NEW);
        assertThat(nodes.place("a", 2)).isEqualTo(Outcome.APPLIED);
        assertThat(folders.values()).containsOnly(NEW);
        assertThat(List.of(newestBatch, newestStep)).containsOnly(NEW);
    }

    @Test
    void aSilentNodeHoldsTheCommitUpUntilItIsRetiredAndThenFollows() {
        SEEDS.forEach(node -> run(node, OLD));
        awaitSettled();
        SEEDS.forEach(node -> roll(node, NEW));
        nodes.world.node("c").crash();
        nodes.world.runFor(millis(2_000));
        assertThat(upgrade().getUpgradeObstacle()).startsWith("c is restarting");
        assertThat(upgrade().getUnsettled()).startsWith("c does not answer");
        nodes.world.runFor(millis(10_000));
        assertThat(upgrade().getUpgradeObstacle()).startsWith("c is absent");
        assertThat(folders.values()).containsOnly(OLD);

        var retire = DrainRequest.newBuilder().setNode("c").build();
        nodes.<ClusterStatus>ask(reply -> nodes.ports("a").admin().drain(retire, reply));
        nodes.world.runFor(millis(2_000));
        assertThat(upgrade().getLevel()).isEqualTo(NEW);
        roll("c", NEW);
        assertThat(folders.values()).containsOnly(NEW);
    }

    @Test
    void anAbsentNodeHoldsTheCommitUpLongAfterItsWorkHasMoved() {
        SEEDS.forEach(node -> run(node, OLD));
        awaitSettled();
        roll("a", NEW);
        roll("b", NEW);
        nodes.world.node("c").crash();
        run("d", NEW);
        nodes.world.runFor(millis(11 * 60_000));

        assertThat(upgrade().getUpgradeObstacle()).startsWith("c is absent");
        assertThat(folders.values()).containsOnly(OLD);

        var retire = DrainRequest.newBuilder().setNode("c").build();
        nodes.<ClusterStatus>ask(reply -> nodes.ports("a").admin().drain(retire, reply));
        assertThat(upgrade().getLevel()).isEqualTo(NEW);
    }

    @Test
    void aNewClusterHasTheNewestLevelAndTakesNoEarlierRelease() {
        SEEDS.forEach(node -> run(node, NEW));
        assertThat(awaitSettled().getLevel()).isEqualTo(NEW);
        assertRefuses(OLD, NEW);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeTakesNoLevelFromAClusterThatHasNotAdmittedIt(boolean knowsTheId) {
        SEEDS.forEach(node -> run(node, NEW));
        String id = awaitSettled().getClusterId();
        nodes.clusterId = knowsTheId ? ClusterId.parse(id) : 0;
        List<Integer> polled = new ArrayList<>();
        nodes.world.network().tap((from, to, message) -> {
            if (to.node().equals("d") && message.getMember().hasPoll()) {
                polled.add(message.getMember().getPoll().getLevel());
            }
            return from.node().equals("d") && !polled.isEmpty() ? null : asThisReleaseReadsIt(from, to, message);
        });

        run("d", NEW);
        nodes.world.runFor(millis(3_000));

        assertThat(polled).contains(NEW);
        assertThat(folders).containsEntry("d", OLD);
    }

    @Test
    void aNewNodeWhoseFolderIsMarkedWithALaterLevelRaisesNobody() {
        SEEDS.forEach(node -> run(node, OLD));
        awaitSettled();
        SEEDS.forEach(node -> roll(node, NEW));

        folders.put("d", NEW);
        run("d", NEW);
        nodes.world.runFor(millis(3_000));

        assertThat(SEEDS).map(folders::get).containsOnly(OLD);
        assertThat(awaitSettled().getLevel()).isEqualTo(OLD);
    }

    @Test
    void aReleaseThatIsTwoAheadRaisesNobody() {
        SEEDS.forEach(node -> run(node, OLD));
        awaitSettled();
        SEEDS.forEach(node -> roll(node, NEW));
        assertRefuses(NEW + 1, OLD);
    }

    @Test
    void theClusterIsSettledOnlyOnceEveryBoxHasTwoRegionsAgain() {
        SEEDS.forEach(node -> run(node, OLD));
        String host = awaitSettled().getRegionsList().stream()
                .map(RegionStatus::getOwner)
                .filter(node -> !node.equals("a"))
                .findFirst()
                .orElseThrow();
        nodes.world.network().tap((from, to, message) -> message.hasFeed() ? Envelope.getDefaultInstance() : message);
        run(host, OLD);
        nodes.world.runFor(millis(4_000));
        ClusterStatus status = nodes.status("a").orElseThrow();
        assertThat(status.getShardsList()).allMatch(shard -> shard.getCopies() == 3);
        assertThat(status.getUnsettled()).contains("second region");

        nodes.world.network().tap(this::asThisReleaseReadsIt);
        awaitSettled();
    }

    @Test
    void aCopyStopsAtAStepOfALevelThatItDoesNotKnow() {
        nodes.world.network().tap((from, to, message) -> message);
        SEEDS.forEach(node -> run(node, NEW));
        nodes.world.runFor(millis(5_000));
        assertThat(nodes.status("a").orElseThrow().getShardsList())
                .allMatch(shard -> shard.getReplicasCount() == 3 && shard.getCopies() == 0);
    }

    private void assertRefuses(int release, int level) {
        run("d", release);
        assertThatThrownBy(() -> nodes.world.runFor(millis(3_000)))
                .hasStackTraceContaining("The cluster is at level " + level);
        ClusterStatus status = awaitSettled();
        assertThat(status.getLevel()).isEqualTo(level);
        assertThat(status.getLostList()).isEmpty();
    }

    private void run(String node, int release) {
        nodes.world.node(node).crash();
        int stored = folders.computeIfAbsent(node, unused -> Level.oldestOf(release));
        nodes.start(node, SEEDS, 1, new Level("r" + release, release, stored, level -> folders.put(node, level)));
    }

    private void roll(String node, int release) {
        run(node, release);
        assertThat(awaitSettled().getNodesList())
                .anyMatch(
                        each -> each.getName().equals(node) && each.getRelease().equals("r" + release));
    }

    private ClusterStatus awaitSettled() {
        for (int second = 0; second < 30; second++) {
            nodes.world.runFor(millis(2_000));
            Optional<ClusterStatus> status = nodes.status("a")
                    .filter(each ->
                            each.getNodesCount() == 3 && each.getUnsettled().isEmpty());
            if (status.isPresent()) {
                return status.get();
            }
        }
        throw new AssertionError("Not settled: " + nodes.status("a"));
    }

    private ClusterStatus upgrade() {
        return nodes.<ClusterStatus>ask(reply -> nodes.ports("a").admin().upgrade(NEW, reply))
                .orElseThrow();
    }

    /** Notes the levels of batches and steps, and lowers them to what the ledger's code knows. */
    private Envelope asThisReleaseReadsIt(Address from, Address to, Envelope message) {
        Envelope.Builder known = message.toBuilder();
        if (message.getLedger().hasBatches()) {
            for (WriteBatch.Builder batch :
                    known.getLedgerBuilder().getBatchesBuilder().getBatchesBuilderList()) {
                newestBatch = Math.max(newestBatch, batch.getFormat());
                batch.setFormat(OLD);
            }
        } else if (message.getCuts().hasSteps()) {
            for (Step.Builder step : known.getCutsBuilder().getStepsBuilder().getStepsBuilderList()) {
                newestStep = Math.max(newestStep, step.getLevel());
                step.setLevel(OLD);
            }
        }
        return known.build();
    }
}
