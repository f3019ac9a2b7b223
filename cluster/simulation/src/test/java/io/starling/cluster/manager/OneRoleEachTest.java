package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.ledgerNodes;
import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.env.Address;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Equal large machines in three zones, all with the same command line. */
class OneRoleEachTest {
    private static final int NODES = 27;
    private static final int OBJECTS = 60_000;

    private final TestCluster cluster = new TestCluster(List.of(name(0), name(1), name(2)), node -> "z" + node % 3);

    @Test
    void theyAreSharedOutAndALossShiftsNoRole() {
        start();
        ClusterStatus before = cluster.await(OneRoleEachTest::hasOneRoleEach);
        String lost = owners(before).stream()
                .filter(node -> !node.equals(name(0)))
                .findFirst()
                .orElseThrow();

        cluster.world.node(lost).crash();

        ClusterStatus after = cluster.await(s -> s.getNodesCount() == NODES - 1 && s.getProblemsCount() == 0);
        assertThat(gateways(after)).isEqualTo(gateways(before));
        assertThat(ledgerNodes(after)).hasSameElementsAs(ledgerNodes(before));
        assertThat(owners(after)).isSubsetOf(owners(before));
    }

    @Test
    void theOthersTakeRegionsForAsLongAsTheHostsAreShortOfTime() {
        start();
        cluster.await(OneRoleEachTest::hasOneRoleEach);

        // The actor's time is that of its two threads.
        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.FIRST_HOST ? 1.9f : 0));
        cluster.world.runFor(millis(30_000));
        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.FIRST_HOST ? 1.4f : 0));
        cluster.await(s -> !Collections.disjoint(owners(s), gateways(s)));

        cluster.world.nodes().forEach(node -> node.busy(slot -> 0));
        cluster.await(OneRoleEachTest::hasOneRoleEach);
    }

    @Test
    void noRoleSpreadsWhileAllAreShortOfTime() {
        start();
        ClusterStatus before = cluster.await(OneRoleEachTest::hasOneRoleEach);

        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.FIRST_HOST ? 1.7f : 0.85f));
        cluster.world.runFor(millis(40_000));

        ClusterStatus after = cluster.await(s -> true);
        assertThat(gateways(after)).isEqualTo(gateways(before));
        assertThat(ledgerNodes(after)).hasSameElementsAs(ledgerNodes(before));
        assertThat(owners(after)).hasSameElementsAs(owners(before));
    }

    @Test
    void aFewMoreGatewaysBringNoRegionsToTheLedger() {
        start();
        cluster.await(OneRoleEachTest::hasOneRoleEach);

        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.QUERIES ? 0.49f : 0));
        cluster.await(s -> gateways(s).size() == 14);
        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.QUERIES ? 0.3f : 0));
        cluster.world.runFor(millis(15_000));

        ClusterStatus after = cluster.await(s -> true);
        assertThat(owners(after)).doesNotContainAnyElementsOf(ledgerNodes(after));
    }

    private void start() {
        cluster.publicNodes = NODES;
        IntStream.range(0, NODES).forEach(node -> cluster.start(node, 2));
        cluster.await(s -> s.getNodesCount() == NODES && s.getProblemsCount() == 0);
        cluster.world.runFor(millis(4_000));
        cluster.place(gateways(cluster.await(s -> true)).get(0), OBJECTS, 10);
    }

    private static boolean hasOneRoleEach(ClusterStatus status) {
        return status.getProblemsCount() == 0
                && gateways(status).size() == 9
                && ledgerNodes(status).size() == 6
                && owners(status).size() == 12
                && Collections.disjoint(gateways(status), ledgerNodes(status))
                && Collections.disjoint(gateways(status), owners(status))
                && Collections.disjoint(ledgerNodes(status), owners(status));
    }

    private static List<String> owners(ClusterStatus status) {
        return status.getRegionsList().stream()
                .map(RegionStatus::getOwner)
                .distinct()
                .toList();
    }

    private static List<String> gateways(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(node -> !node.getApi().isEmpty() && !node.getStandby())
                .map(NodeStatus::getName)
                .toList();
    }
}
