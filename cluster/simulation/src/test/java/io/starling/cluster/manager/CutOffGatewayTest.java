package io.starling.cluster.manager;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.manager.TestCluster.ledgerNodes;
import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.env.NodeSettings.Role;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
        Set<String> cut = new HashSet<>();
        List<String> others = IntStream.range(0, size)
                .mapToObj(TestCluster::name)
                .filter(node -> !node.equals(gateway) && !node.equals(status.getLeader()))
                .filter(node -> !ledgerNodes(status).contains(node))
                .filter(node -> !serves || leavesEachBoxAHost(status, cut, node))
                .limit(lost)
                .toList();
        assertThat(others).hasSize(lost).allSatisfy(node -> {
            cluster.world.network().cut(gateway, node);
            cluster.world.network().cut(node, gateway);
        });

        cluster.world.runFor(millis(1000));

        for (int ms = 0; ms < 2000; ms += 20) {
            assertThat(cluster.refusal(gateway).isEmpty())
                    .as("%s", cluster.refusal(gateway))
                    .isEqualTo(serves);
            assertThat(cluster.refusal(name(0))).isEmpty();
            cluster.world.runFor(millis(20));
        }
        cluster.world.network().heal();
        cluster.world.runFor(millis(500));
        assertThat(cluster.place(gateway, 1, 10)).containsOnly(Outcome.APPLIED);
    }

    /** If so, adds the node to those that are cut. A gateway without any host of some box is unready for that reason. */
    private static boolean leavesEachBoxAHost(ClusterStatus status, Set<String> cut, String node) {
        return hostsOfBoxes(status).stream()
                        .allMatch(hosts -> hosts.stream().anyMatch(host -> !host.equals(node) && !cut.contains(host)))
                && cut.add(node);
    }

    private static Collection<List<String>> hostsOfBoxes(ClusterStatus status) {
        return status.getRegionsList().stream()
                .collect(groupingBy(
                        region -> List.of(region.getWest(), region.getSouth()),
                        LinkedHashMap::new,
                        mapping(RegionStatus::getOwner, toList())))
                .values();
    }

    @Test
    void itStaysUnreadyWhenTheLeadMovesToTheOneNodeThatItReaches() {
        var cluster = new TestCluster(5, TestCluster::name, node -> "", 5);
        cluster.world.runFor(millis(5_000));
        String leader = cluster.await(s -> s.getProblemsCount() == 0).getLeader();
        List<Integer> others = IntStream.range(0, 5)
                .filter(node -> !name(node).equals(leader))
                .boxed()
                .toList();
        String gateway = name(others.get(0));
        for (String node : List.of(leader, name(others.get(2)), name(others.get(3)))) {
            cluster.world.network().cut(gateway, node);
            cluster.world.network().cut(node, gateway);
        }
        cluster.world.runFor(millis(1_000));

        for (int ms = 0; ms < 7_000; ms += 10) {
            assertThat(cluster.refusal(gateway)).as("after %d ms", ms).isPresent();
            cluster.world.runFor(millis(10));
        }
        assertThat(cluster.status(others.get(1)).orElseThrow().getLeader()).isEqualTo(name(others.get(1)));
    }

    @Test
    void itIsUnreadyWhileItReachesNoRegionOfABox() {
        var cluster = new TestCluster(7);
        for (int node = 0; node < 7; node++) {
            cluster.roles.put(node, node < 5 ? Set.of(Role.VOTER, Role.LEDGER) : Set.of(Role.REGIONS));
            cluster.world.node(name(node)).crash();
            cluster.start(node, node < 5 ? 0 : 1);
        }
        cluster.world.runFor(millis(20_000));
        String gateway = name(cluster.status(0).orElseThrow().getLeader().equals(name(1)) ? 2 : 1);
        if (cluster.refusal(gateway).isPresent()) {
            throw new IllegalStateException("The cluster does not serve.");
        }

        for (String host : List.of(name(5), name(6))) {
            cluster.world.network().cut(gateway, host);
            cluster.world.network().cut(host, gateway);
        }
        cluster.world.runFor(millis(3000));

        assertThat(cluster.refusal(gateway)).isPresent();
        assertThat(cluster.place(gateway, 1, 10)).containsOnly(Outcome.APPLIED);
        cluster.world.network().heal();
        cluster.world.runFor(millis(500));
        assertThat(cluster.refusal(gateway)).isEmpty();
    }

    @Test
    void soItIsAmongManyNodes() {
        var cluster = new TestCluster(List.of(name(0), name(1), name(2)));
        List<String> hosts = List.of(name(19), name(24));
        for (int node = 0; node < 30; node++) {
            boolean isHost = hosts.contains(name(node));
            cluster.roles.put(node, isHost ? Set.of(Role.REGIONS) : Set.of(Role.VOTER, Role.LEDGER));
            cluster.start(node, isHost ? 1 : 0);
        }
        cluster.world.runFor(millis(15_000));
        String gateway = name(cluster.status(0).orElseThrow().getLeader().equals(name(1)) ? 2 : 1);
        checkState(cluster.refusal(gateway).isEmpty());

        for (String host : hosts) {
            cluster.world.network().cut(gateway, host);
            cluster.world.network().cut(host, gateway);
        }
        cluster.world.runFor(millis(3000));

        for (int ms = 0; ms < 10_000; ms += 100) {
            assertThat(cluster.refusal(gateway)).as("after %d ms", ms).isPresent();
            cluster.world.runFor(millis(100));
        }
        cluster.world.network().heal();
        cluster.world.runFor(millis(500));
        assertThat(cluster.refusal(gateway)).isEmpty();
    }

    @Test
    void andAmongManyHostsOnceAQueryHasFailed() {
        var cluster = new TestCluster(List.of(name(0), name(1), name(2)), node -> "z" + node % 3);
        cluster.eager = true;
        IntStream.range(0, 60).forEach(cluster::start);
        cluster.world.runFor(millis(5_000));
        cluster.place(100_000, 10);
        cluster.await(s -> TestCluster.loadedNodes(s) > 30);
        cluster.world.runFor(millis(5_000));
        ClusterStatus status = cluster.await(s -> s.getProblemsCount() == 0);
        Set<String> pinged = new HashSet<>();
        cluster.world.network().tap((from, to, message) -> {
            if (from.node().equals(name(0)) && message.getMember().hasPing()) {
                pinged.add(to.node());
            }
            return message;
        });
        cluster.world.runFor(millis(500));
        List<String> hosts = hostsOfBoxes(status).stream()
                .filter(owners -> Collections.disjoint(owners, pinged) && !owners.contains(status.getLeader()))
                .findFirst()
                .orElseThrow();
        for (String host : hosts) {
            cluster.world.network().cut(name(0), host);
            cluster.world.network().cut(host, name(0));
        }

        var all = Circle.newBuilder().setLon(10).setLat(50).setMeters(2e7);
        cluster.askAndForget(Query.newBuilder().setCircle(all).build());
        cluster.world.runFor(millis(3_000));

        assertThat(cluster.refusal(name(0)).orElse("")).contains("no host of some part");
    }
}
