package io.starling.cluster.manager;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.manager.TestCluster.ledgerNodes;
import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Heartbeat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How far the roles spread under load. */
class HeadcountTest {
    @Test
    void busyGatewaysGetHelpFromNodesWithoutAnotherRoleUntilTheyAreIdle() {
        var cluster = zoned(36);
        cluster.await(s -> gateways(s).size() == 8);
        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.QUERIES ? 0.8f : 0));

        ClusterStatus status = cluster.await(s -> gateways(s).size() >= 12);

        assertThat(gateways(status))
                .hasSize(15)
                .doesNotContainAnyElementsOf(ledgerNodes(status))
                .doesNotContainAnyElementsOf(status.getNodesList().stream()
                        .filter(NodeStatus::getVoter)
                        .map(NodeStatus::getName)
                        .toList());
        cluster.world.nodes().forEach(node -> node.busy(slot -> 0));
        cluster.await(s -> gateways(s).size() == 14);
    }

    /** Each small node keeps one large node free of the role, but a third of the large ones may always have it. */
    @ParameterizedTest(name = "{0} large and {1} small nodes")
    @CsvSource({"15, 4, 11", "30, 24, 10"})
    void amongSmallNodesGatewaysStopGrowingAndTakeOnlyLargeOnes(int large, int small, int most) {
        var cluster = zoned(small);
        cluster.publicNodes = small + large;
        IntStream.range(small, small + large).forEach(node -> cluster.start(node, 2));
        List<String> largeOnes = IntStream.range(small, small + large)
                .mapToObj(TestCluster::name)
                .toList();
        cluster.await(s -> largeOnes.containsAll(gateways(s)) && s.getProblemsCount() == 0);

        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.QUERIES ? 0.8f : 0));
        cluster.await(s -> gateways(s).size() > 8);
        cluster.world.runFor(millis(30_000));

        assertThat(gateways(cluster.await(s -> s.getProblemsCount() == 0)))
                .hasSize(most)
                .isSubsetOf(largeOnes);
    }

    @Test
    void andSoTheyDoIfTheSmallOnesHaveNoPublicPort() {
        var cluster = new TestCluster(List.of(name(0), name(1), name(2)), node -> "z" + node % 3);
        cluster.publicNodes = 15;
        IntStream.range(0, 19).forEach(node -> cluster.start(node, node < 15 ? 2 : 1));
        cluster.world.runFor(millis(15_000));
        checkState(cluster.status(0).orElseThrow().getNodesCount() == 19);

        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.QUERIES ? 0.8f : 0));
        cluster.world.runFor(millis(45_000));

        assertThat(gateways(cluster.status(0).orElseThrow())).hasSizeLessThanOrEqualTo(11);
    }

    @ParameterizedTest(name = "{0} writes a second")
    @CsvSource({"1000, 6", "100000, 5"})
    void underAHeavyLoadANewNodeGetsClientsOnlyAfterItsOtherWork(int writes, int atFirst) {
        var cluster = new TestCluster(5, TestCluster::name, node -> "", 6);
        report(cluster, beat -> beat.getWritesBuilder().setPerSecond(writes));
        cluster.world.runFor(millis(1_000));

        cluster.start(5);
        cluster.world.runFor(millis(8_000));

        ClusterStatus status = cluster.await(s -> true);
        assertThat(ledgerNodes(status)).contains(name(5));
        assertThat(gateways(status)).hasSize(atFirst);
        cluster.world.runFor(millis(6_000));
        assertThat(gateways(cluster.await(s -> true))).hasSize(6);
    }

    @Test
    void manyWritesGiveEveryNodeEveryRole() {
        var cluster = zoned(15);
        cluster.await(s -> gateways(s).size() == 8 && ledgerNodes(s).size() == 6);

        report(cluster, beat -> beat.getWritesBuilder().setPerSecond(1_000_000));

        cluster.await(s -> gateways(s).size() == 15 && ledgerNodes(s).size() == 15 && s.getProblemsCount() == 0);
    }

    @ParameterizedTest(name = "{0}, away for {1} ms and back for {2}")
    @CsvSource({"restarts, 1000, 2000", "restarts, 100, 5900", "stalls, 1500, 3500", "stalls, 9500, 1500"})
    void aNodeThatFlapsDelaysNoGrowthAndGetsNoRole(String how, int awayMs, int backMs) {
        var cluster = zoned(15);
        int restless = withoutARole(cluster).get(0);
        flap(cluster, List.of(restless), how, awayMs, backMs, 4 * (awayMs + backMs));

        report(cluster, beat -> beat.getWritesBuilder().setPerSecond(1_000_000));
        flap(cluster, List.of(restless), how, awayMs, backMs, 18_000);

        ClusterStatus status = cluster.status(0).orElseThrow();
        assertThat(ledgerNodes(status)).hasSizeGreaterThan(6).doesNotContain(name(restless));
        assertThat(gateways(status)).hasSize(14).doesNotContain(name(restless));
        assertThat(status.getRegionsList())
                .noneMatch(region -> region.getOwner().equals(name(restless)));
        assertThat(status.getProblemsList()).anyMatch(line -> line.contains(name(restless) + " keeps "));
        cluster.await(s -> gateways(s).size() == 15 && s.getProblemsCount() == 0);
    }

    @Test
    void oneNodeThatKeepsRestartingDelaysNoGrowth() {
        var cluster = zoned(15);
        int restless = withoutARole(cluster).get(0);

        report(cluster, beat -> beat.getWritesBuilder().setPerSecond(1_000_000));
        flap(cluster, List.of(restless), "restarts", 1_000, 2_000, 36_000);

        assertThat(ledgerNodes(cluster.status(0).orElseThrow())).hasSizeGreaterThan(6);
    }

    /** None of them does so often enough to count as flapping, and it is never calm for over two seconds. */
    @Test
    void norDoNodesThatRestartInTurnStopIt() {
        var cluster = zoned(18);
        List<Integer> restless = withoutARole(cluster).subList(0, 2);

        report(cluster, beat -> beat.getWritesBuilder().setPerSecond(700_000));
        flap(cluster, restless, "restarts", 100, 4_900, 50_000);

        assertThat(gateways(cluster.status(0).orElseThrow())).hasSizeGreaterThan(8);
    }

    private static List<Integer> withoutARole(TestCluster cluster) {
        ClusterStatus status =
                cluster.await(s -> gateways(s).size() == 8 && ledgerNodes(s).size() == 6);
        return IntStream.range(3, status.getNodesCount())
                .filter(node -> !ledgerNodes(status).contains(name(node))
                        && !gateways(status).contains(name(node))
                        && !status.getLeader().equals(name(node)))
                .boxed()
                .toList();
    }

    private static void flap(TestCluster cluster, List<Integer> nodes, String how, int awayMs, int backMs, int forMs) {
        for (int turn = 0; turn * (awayMs + backMs) < forMs; turn++) {
            int node = nodes.get(turn % nodes.size());
            if (how.equals("stalls")) {
                cluster.world.node(name(node)).pause();
                cluster.world.runFor(millis(awayMs));
                cluster.world.node(name(node)).resume();
            } else {
                cluster.world.node(name(node)).crash();
                cluster.world.runFor(millis(awayMs));
                cluster.start(node);
            }
            cluster.world.runFor(millis(backMs));
        }
    }

    @ParameterizedTest(name = "{0} machines of {1} cores")
    @CsvSource({"10, 2", "1, 8"})
    void threadsWithoutCoresSpreadNoRole(int machines, int cores) {
        var cluster = new TestCluster(1, node -> "m" + node % machines, node -> "", 10);
        cluster.coresForHosts = hosts -> cores;
        cluster.world.node(name(0)).crash();
        IntStream.range(0, 10).forEach(node -> cluster.start(node, 2));

        cluster.world.runFor(millis(20_000));

        ClusterStatus status = cluster.await(s -> s.getNodesCount() == 10);
        assertThat(gateways(status)).hasSize(8);
        assertThat(ledgerNodes(status)).hasSize(6);
    }

    @Test
    void equalLargeNodesHaveEveryRoleWithoutALoadAndKeepIt() {
        var cluster = new TestCluster(List.of(name(0), name(1), name(2)));
        cluster.publicNodes = 10;
        IntStream.range(0, 10).forEach(node -> cluster.start(node, 2));

        cluster.await(s -> gateways(s).size() == 10 && ledgerNodes(s).size() == 10 && s.getProblemsCount() == 0);
        cluster.world.runFor(millis(35_000));

        ClusterStatus status = cluster.await(s -> true);
        assertThat(gateways(status)).hasSize(10);
        assertThat(ledgerNodes(status)).hasSize(10);
    }

    @Test
    void rolesDrawBackOnceSmallNodesJoinEvenUnderAnotherLeader() {
        var cluster = new TestCluster(List.of(name(0), name(1), name(2)));
        cluster.publicNodes = 16;
        IntStream.range(0, 10).forEach(node -> cluster.start(node, 2));
        String leader = cluster.await(s -> gateways(s).size() == 10 && s.getProblemsCount() == 0)
                .getLeader();
        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.QUERIES ? 0.2f : 0));
        cluster.world.node(leader).pause();
        cluster.world.runFor(millis(500));
        cluster.world.node(leader).resume();
        cluster.await(s -> !s.getLeader().equals(leader) && gateways(s).size() == 10);

        IntStream.range(10, 16).forEach(cluster::start);

        cluster.await(s -> gateways(s).size() == 8 && ledgerNodes(s).size() == 6);
    }

    @Test
    void fullLinksSpreadBothRolesButOneSlowPeerDoesNot() {
        var cluster = zoned(12);
        report(cluster, beat -> beat.getVitalsBuilder().addBacklogged("slow"));
        cluster.world.runFor(millis(25_000));
        ClusterStatus status = cluster.await(s -> true);
        assertThat(gateways(status)).hasSize(8);
        assertThat(ledgerNodes(status)).hasSize(6);

        report(cluster, beat -> beat.getVitalsBuilder().addBacklogged("one").addBacklogged("other"));

        cluster.await(s -> gateways(s).size() == 12 && ledgerNodes(s).size() == 12);
    }

    @Test
    void aNodeThatIsAloneInItsZoneGetsTheFewestRegions() {
        var cluster = zoned(5);
        cluster.place(200_000, 10);
        cluster.world.runFor(millis(20_000));

        ClusterStatus status = cluster.await(s -> s.getProblemsCount() == 0);

        assertThat(objectsOf(status, name(2))).isPositive().isLessThan(2 * 200_000 / 6);
    }

    private static long objectsOf(ClusterStatus status, String node) {
        return status.getRegionsList().stream()
                .filter(region -> region.getOwner().equals(node))
                .mapToLong(region -> region.getObjects())
                .sum();
    }

    private static TestCluster zoned(int nodes) {
        return new TestCluster(nodes, TestCluster::name, node -> "z" + node % 3, nodes);
    }

    private static void report(TestCluster cluster, Consumer<Heartbeat.Builder> change) {
        cluster.world.network().tap((from, to, message) -> {
            if (!message.getMember().hasHeartbeat()) {
                return message;
            }
            var changed = message.toBuilder();
            change.accept(changed.getMemberBuilder().getHeartbeatBuilder());
            return changed.build();
        });
    }

    private static List<String> gateways(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(node -> !node.getApi().isEmpty() && !node.getStandby())
                .map(NodeStatus::getName)
                .toList();
    }
}
