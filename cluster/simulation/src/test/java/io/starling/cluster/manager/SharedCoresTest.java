package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.loadedNodes;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.env.Address;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many more nodes than cores, which start bit by bit, as those of {@code starling up} do. */
class SharedCoresTest {
    private static final int NODES = 120;
    private static final int CORES_OF_EACH_MACHINE = 4;

    @Test
    void fewOfThemWorkHoweverBusyTheySeem() {
        var cluster = new TestCluster(1, node -> "m" + node % 3, node -> "");
        cluster.coresForHosts = hosts -> CORES_OF_EACH_MACHINE;
        for (int node = 1; node < NODES; node += 7) {
            IntStream.range(node, node + 7).forEach(cluster::start);
            cluster.world.runFor(millis(500));
        }
        cluster.await(status -> status.getNodesCount() == NODES && status.getProblemsCount() == 0);

        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.FIRST_HOST ? 0.4f : 0));
        cluster.place(20_000, 10);
        cluster.world.runFor(millis(10_000));

        ClusterStatus status = cluster.await(any -> true);
        assertThat(loadedNodes(status)).isGreaterThanOrEqualTo(6);
        assertThat(status.getRegionsList().stream().map(RegionStatus::getOwner).distinct())
                .hasSizeLessThan(16);
    }
}
