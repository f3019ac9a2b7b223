package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.env.NodeSettings.Role;
import io.starling.cluster.sim.SimNode;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes whose disks hold duties that their roles do not allow. */
class RolesTest {
    @Test
    void aFirstSeedThatMayNotVoteFoundsTheClusterAndHandsOver() {
        var cluster = new TestCluster(List.of(name(0), name(1), name(2)));
        cluster.roles.put(0, Set.of(Role.LEDGER));

        IntStream.range(0, 4).forEach(cluster::start);

        cluster.await(s -> s.getNodesCount() == 4 && !s.getNodes(0).getVoter() && s.getProblemsCount() == 0);
        assertThat(cluster.place(10, 10)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void allVotesAndCopiesMoveOffNodesThatComeBackWithOnlyRegions() {
        var cluster = new TestCluster(3);
        cluster.place(500, 10);
        cluster.world.nodes().forEach(SimNode::powerLoss);
        IntStream.range(0, 3).forEach(node -> cluster.roles.put(node, Set.of(Role.REGIONS)));

        IntStream.range(0, 6).forEach(cluster::start);

        cluster.await(s -> s.getProblemsCount() == 0
                && IntStream.range(0, 3).noneMatch(node -> s.getNodes(node).getVoter())
                && Set.copyOf(TestCluster.ledgerNodes(s)).equals(Set.of(name(3), name(4), name(5))));
        assertThat(cluster.seqsNear(10)).hasSize(500);
    }

    @Test
    void aNodeThatLosesTheLedgerRoleBlocksNoRepair() {
        var cluster = new TestCluster(5);
        cluster.place(500, 10);
        cluster.world.node(name(4)).crash();
        cluster.roles.put(4, Set.of(Role.VOTER, Role.REGIONS));

        cluster.start(4);

        cluster.await(s -> !TestCluster.ledgerNodes(s).contains(name(4)) && s.getProblemsCount() == 0);
    }
}
