package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.ledgerNodes;
import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway loses its links to many nodes, but reaches the leader and the ledger. */
class CutOffGatewayTest {
    @ParameterizedTest(name = "cut off from {1} of {0}")
    @CsvSource({"17, 8, true", "17, 9, false", "60, 20, true", "60, 40, false"})
    void itServesOnlyWhileItReachesMostNodes(int size, int lost, boolean serves) {
        var cluster = new TestCluster(size, TestCluster::name, node -> "z" + node % 3);
        cluster.world.runFor(millis(5000));
        ClusterStatus status = cluster.await(s -> s.getProblemsCount() == 0);
        String gateway = name(status.getLeader().equals(name(1)) ? 2 : 1);
        List<String> others = IntStream.range(0, size)
                .mapToObj(TestCluster::name)
                .filter(node -> !node.equals(gateway) && !node.equals(status.getLeader()))
                .filter(node -> !ledgerNodes(status).contains(node))
                .limit(lost)
                .toList();
        assertThat(others).hasSize(lost).allSatisfy(node -> {
            cluster.world.network().cut(gateway, node);
            cluster.world.network().cut(node, gateway);
        });

        cluster.world.runFor(millis(1000));

        for (int ms = 0; ms < 2000; ms += 20) {
            assertThat(cluster.refusal(gateway).isEmpty()).isEqualTo(serves);
            assertThat(cluster.refusal(name(0))).isEmpty();
            cluster.world.runFor(millis(20));
        }
        cluster.world.network().heal();
        cluster.world.runFor(millis(500));
        assertThat(cluster.place(gateway, 1, 10)).containsOnly(Outcome.APPLIED);
    }
}
