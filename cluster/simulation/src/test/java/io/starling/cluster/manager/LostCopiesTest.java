package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.NodeSettings.Role;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair ends without a word from the nodes that are lost. */
class LostCopiesTest {
    private final TestCluster cluster = new TestCluster(List.of(name(0), name(1), name(2)));

    /** All copies that run are then clones of one, and a comparison would wait for the lost ones. */
    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void aLostCopyGoesThoughARunningOneIsToGoWithIt(int drained) {
        IntStream.range(0, 3).forEach(node -> cluster.roles.put(node, Set.of(Role.VOTER, Role.REGIONS)));
        IntStream.range(3, 9).forEach(node -> cluster.roles.put(node, Set.of(Role.LEDGER)));
        IntStream.range(0, 6).forEach(cluster::start);
        cluster.await(s -> s.getNodesCount() == 6 && s.getProblemsCount() == 0);
        assertThat(cluster.place(100, 10)).containsOnly(Outcome.APPLIED);

        IntStream.of(4, 5).forEach(node -> cluster.world.node(name(node)).crash());
        cluster.start(6);
        cluster.await(s -> s.getNodesCount() == 5
                && s.getShardsList().stream()
                        .allMatch(shard -> shard.getReplicasList().contains(name(6))));
        cluster.world.runFor(millis(5_000));
        cluster.world.network().tap((from, to, message) -> message.getLedger().hasImageChunk() ? null : message);
        cluster.start(7);
        cluster.await(s -> TestCluster.ledgerNodes(s).contains(name(7)));
        cluster.start(8);
        cluster.await(s -> s.getNodesCount() == 7);
        cluster.drain(drained);
        cluster.world.network().tap((from, to, message) -> message);

        cluster.await(LostCopiesTest::hasThreeCopies);
        assertThat(cluster.seqsNear(10)).hasSize(100);
    }

    private static boolean hasThreeCopies(ClusterStatus status) {
        return status.getShardsList().stream()
                .allMatch(shard -> shard.getCopies() == 3 && shard.getReplicasCount() == 3);
    }
}
