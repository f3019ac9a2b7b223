package io.starling.cluster.sequencer;

import static io.starling.cluster.sequencer.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader must place the old one's regions before every host has had its time to report. */
class SuccessionTest {
    @ParameterizedTest(name = "lost {0} ms into the period of the reports")
    @ValueSource(ints = {0, 50, 100, 150})
    void theLostLeadersRegionsAreRebuiltOnDifferentNodes(int phaseMillis) {
        assertSpread(heirsOfLeader(phaseMillis, false));
    }

    @Test
    void aHostWhoseReportsAreLostGetsNoMoreThanItsTurn() {
        assertSpread(heirsOfLeader(0, true));
    }

    /** The last copy cannot go to the last free node if its twin is there, so one node may get two. */
    private static void assertSpread(List<String> heirs) {
        assertThat(heirs).hasSizeGreaterThan(2);
        assertThat(Set.copyOf(heirs)).hasSizeGreaterThanOrEqualTo(heirs.size() - 1);
    }

    private static List<String> heirsOfLeader(int phaseMillis, boolean losingReports) {
        var cluster = new TestCluster(3);
        for (int node = 3; node < 5; node++) {
            cluster.world.runFor(World.millis(70));
            cluster.start(node);
        }
        cluster.place(20_000, 10);
        cluster.world.runFor(World.millis(10_000 + phaseMillis));
        ClusterStatus before = cluster.await(status ->
                status.getNodesList().stream().filter(NodeStatus::getVoter).count() == 5);
        List<Long> known =
                before.getRegionsList().stream().map(RegionStatus::getId).toList();

        int witness = before.getLeader().equals(name(0)) ? 1 : 0;
        if (losingReports) {
            cluster.world.network().tap((from, to, message) -> {
                if (!from.node().equals(name(witness))
                        || !message.getSequencer().hasHeartbeat()) {
                    return message;
                }
                var stripped = message.toBuilder();
                stripped.getSequencerBuilder().getHeartbeatBuilder().clearHosts();
                return stripped.build();
            });
        }
        cluster.world.node(before.getLeader()).crash();
        cluster.world.runFor(World.millis(600));

        return cluster.status(witness).orElseThrow().getRegionsList().stream()
                .filter(region -> !known.contains(region.getId()))
                .map(RegionStatus::getOwner)
                .toList();
    }
}
