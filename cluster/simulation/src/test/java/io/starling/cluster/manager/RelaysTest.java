package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.ledgerNodes;
import static io.starling.cluster.manager.TestCluster.loadedNodes;
import static io.starling.cluster.manager.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Address;
import io.starling.cluster.manager.roles.Relays;
import io.starling.cluster.sim.World;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Relay;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelaysTest {
    private static final int NODES = 110;

    @Test
    void aLostRelayChangesNoOtherGroupsRelayAndTheLeaderRelaysForNone() {
        var cluster = new TestCluster(3, TestCluster::name, node -> "z" + node % 3);
        IntStream.range(3, 150).forEach(node -> cluster.start(node, node < 24 ? 2 : 1));
        Map<String, String> relayByNode = new TreeMap<>();
        cluster.world.network().tap((from, to, message) -> {
            for (Relay group : message.getMember().getPoll().getView().getRelaysList()) {
                group.getNodesList().forEach(node -> relayByNode.put(node, group.getRelay()));
            }
            return message;
        });
        cluster.await(s -> s.getNodesCount() == 150 && s.getProblemsCount() == 0);
        cluster.world.runFor(World.millis(3_000));
        ClusterStatus status = cluster.await(s -> s.getProblemsCount() == 0);
        ledgerNodes(status).forEach(relayByNode::remove);
        assertThat(relayByNode).hasSizeGreaterThan(100).doesNotContainValue(status.getLeader());
        String lost = relayByNode.get(name(149));
        Map<String, String> others = new TreeMap<>(relayByNode);
        others.values().removeIf(lost::equals);

        cluster.world.node(lost).crash();
        cluster.world.runFor(World.millis(1_500));

        assertThat(relayByNode).containsAllEntriesOf(others).doesNotContainValue(lost);
    }

    @ParameterizedTest(name = "{0} zones")
    @ValueSource(ints = {1, 3})
    void aLargeNodeWithAnotherRoleRelaysBeforeASmallOneDoes(int zones) {
        var change = Reconfiguration.newBuilder().setLedgerNodes(6);
        for (int node = 0; node < 400; node++) {
            change.addJoinedBuilder()
                    .setPeer(Peer.newBuilder().setNode(name(node)))
                    .setMachine(name(node))
                    .setZone("z" + node % zones)
                    .setHosts(node < 18 ? 2 : 1);
        }
        List<String> large = IntStream.range(0, 18).mapToObj(TestCluster::name).toList();
        change.addShardsBuilder().getShardBuilder().addAllReplicas(large);
        var configuration = new Configuration();
        configuration.apply(change.build());

        var relays = new Relays(configuration);

        assertThat(relays.all())
                .extracting(Relay::getRelay)
                .hasSizeGreaterThan(15)
                .isSubsetOf(large);
        if (zones == 1) {
            assertThat(relays.all())
                    .as("so that no twin of a group's region depends on its relay")
                    .allMatch(group -> relays.groupOf(group.getRelay()).equals(relays.groupOf(group.getNodes(0))));
        }
    }

    @Test
    void aGroupWithNearlyAllHostsHasNoRelayForBothTwinsToDependOn() {
        var cluster = new TestCluster(60, node -> node < 3 ? "machine" + node : "shared", node -> "");
        cluster.place(300, 10);
        cluster.await(s -> s.getNodesCount() == 60);
        cluster.world.runFor(World.millis(3_000));
        Set<String> relays = new TreeSet<>();
        cluster.world.network().tap((from, to, message) -> {
            if (to.slot() == Address.RELAY && message.hasBundle()) {
                relays.add(to.node());
            }
            return message;
        });

        assertThat(cluster.seqsNear(10)).hasSize(300);
        cluster.world.runFor(World.millis(500));
        assertThat(relays).isEmpty();
    }

    @Test
    void manyHostsAreReachedThroughAFewRelaysThatMayFail() {
        var cluster = new TestCluster(List.of(name(0), name(1), name(2)));
        cluster.eager = true;
        IntStream.range(0, NODES).forEach(node -> cluster.moveToMachine(node, "machine" + node / 2));
        cluster.await(s -> s.getNodesCount() == NODES && s.getProblemsCount() == 0);
        cluster.world.network().magnifyRegions(200);
        cluster.place(3000, 10);
        cluster.await(s -> loadedNodes(s) >= NODES - 9);
        Set<String> relays = new TreeSet<>();
        Map<String, Integer> heard = new TreeMap<>();
        Map<String, Integer> sent = new TreeMap<>();
        Set<Long> cuts = new TreeSet<>();
        cluster.world.runFor(World.millis(3_000));
        cluster.world.network().tap((from, to, message) -> {
            if (to.slot() == Address.RELAY && message.hasBundle()) {
                relays.add(to.node());
            } else if (from.slot() == Address.RELAY && to.slot() >= Address.FIRST_HOST) {
                heard.merge(to.node(), 1, Integer::sum);
            } else if (message.hasCut()) {
                cuts.add(message.getCut().getSnapshot());
            }
            if (from.slot() == Address.LEDGER && (message.hasBundle() || message.hasFeed())) {
                sent.merge(from.node(), 1, Integer::sum);
            }
            return message;
        });
        cluster.world.runFor(World.millis(2_000));
        assertThat(heard.values())
                .as("messages to each host, from six ledger nodes")
                .hasSizeGreaterThan(NODES * 3 / 4)
                .allMatch(messages -> messages < 2 * cuts.size());
        assertThat(sent.values()).hasSize(6).allMatch(messages -> messages < NODES / 3 * cuts.size());
        assertThat(cluster.seqsNear(10)).hasSize(3000).containsOnly(1L);

        String relay = relays.iterator().next();
        cluster.world.node(relay).crash();
        cluster.world.runFor(World.millis(1_500));
        assertThat(cluster.place(3000, 10)).containsOnly(Outcome.APPLIED);
        assertThat(cluster.seqsNear(10)).hasSize(3000).containsOnly(2L);
        assertThat(cluster.await(s -> true).getNodesList())
                .allMatch(
                        node -> node.getName().equals(relay) || node.getHosts(0).getBehindMs() == 0);
    }
}
