package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.ledgerNodes;
import static io.starling.cluster.manager.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In three zones, 21 large nodes and 9 small ones, all with a public port. */
class ZonesTest {
    private static final int NODES = 30;
    private static final int LARGE = 21;

    private final TestCluster cluster = new TestCluster(3, TestCluster::name, ZonesTest::zoneOf, NODES);
    private final ClusterStatus before = grow();

    @Test
    void aHostIsFedFromItsOwnZone() {
        Set<String> feeds = new TreeSet<>();
        cluster.world.network().tap((from, to, message) -> {
            if (message.getFeed().hasData()) {
                feeds.add(zoneOf(from.node()) + " to " + zoneOf(to.node()));
            }
            return message;
        });

        write(2_000);

        assertThat(feeds).containsOnly("z0 to z0", "z1 to z1", "z2 to z2");
    }

    @Test
    void aSilentGatewayKeepsItsSeat() {
        String silent = gateways(before).get(gateways(before).size() - 1);
        cluster.world.node(silent).pause();
        write(4_000);
        assertThat(gateways(cluster.await(s -> true))).hasSize(7).isSubsetOf(gateways(before));

        cluster.world.node(silent).resume();
        write(1_000);

        assertThat(gateways(cluster.await(s -> true))).isEqualTo(gateways(before));
    }

    @Test
    void theFirstSmallNodesOfAZoneThatReturnsGetNoRole() {
        List<Integer> zone =
                IntStream.range(0, NODES).filter(node -> node % 3 == 2).boxed().toList();
        zone.forEach(node -> cluster.world.node(name(node)).crash());
        write(14_000);

        zone.stream().filter(node -> node >= LARGE).forEach(cluster::start);
        write(1_500);
        ClusterStatus early = cluster.await(s -> true);
        zone.stream().filter(node -> node < LARGE).forEach(node -> cluster.start(node, 2));
        write(6_000);

        assertThat(early.getNodesCount()).isEqualTo(23);
        assertThat(gateways(early)).noneMatch(node -> zoneOf(node).equals("z2"));
        assertThat(ledgerNodes(early)).allMatch(node -> number(node) < LARGE);
        ClusterStatus whole = cluster.await(s -> s.getProblemsCount() == 0);
        assertThat(gateways(whole)).anyMatch(node -> zoneOf(node).equals("z2")).allMatch(node -> number(node) < LARGE);
    }

    private ClusterStatus grow() {
        IntStream.range(0, 3).forEach(node -> cluster.world.node(name(node)).crash());
        IntStream.range(0, NODES).forEach(node -> cluster.start(node, node < LARGE ? 2 : 1));
        cluster.await(s -> s.getNodesCount() == NODES
                && s.getProblemsCount() == 0
                && ledgerNodes(s).size() == 6);
        write(12_000);
        return cluster.await(s -> s.getProblemsCount() == 0 && ledgerNodes(s).size() == 6);
    }

    private void write(int millis) {
        for (long end = cluster.world.nanos() + World.millis(millis); cluster.world.nanos() < end; ) {
            cluster.place(300, 10);
            cluster.world.runFor(World.millis(200));
        }
    }

    private static List<String> gateways(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(node -> !node.getStandby())
                .map(NodeStatus::getName)
                .toList();
    }

    private static String zoneOf(int node) {
        return "z" + node % 3;
    }

    private static String zoneOf(String node) {
        return zoneOf(number(node));
    }

    private static int number(String node) {
        return Integer.parseInt(node.substring(1));
    }
}
