package io.starling.cluster.sequencer;

import static io.starling.cluster.sequencer.TestCluster.ledgerNodes;
import static io.starling.cluster.sequencer.TestCluster.loadedNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class RelaysTest {
    /** Three gateways, six ledger nodes and five voters. */
    private static final int CENTRAL_NODES = 14;

    @Test
    void manyHostsAreReachedThroughAFewRelaysThatMayFail() {
        var cluster = new TestCluster(40, node -> "machine" + node / 2, node -> "");
        cluster.place(1500, 10);
        cluster.await(s -> loadedNodes(s) == 40 - CENTRAL_NODES);
        Set<String> inward = new TreeSet<>();
        Set<String> outward = new TreeSet<>();
        Map<String, Integer> heard = new TreeMap<>();
        Set<Long> cuts = new TreeSet<>();
        cluster.world.runFor(World.millis(3_000));
        cluster.world.network().tap((from, to, message) -> {
            if (to.slot() == Address.RELAY && message.hasBundle()) {
                (from.slot() >= Address.FIRST_HOST ? outward : inward).add(to.node());
            } else if (to.slot() >= Address.FIRST_HOST && (message.hasBundle() || message.hasFeed())) {
                heard.merge(to.node(), 1, Integer::sum);
            } else if (message.getSequencer().getLead().hasCut()) {
                cuts.add(message.getSequencer().getLead().getCut().getSnapshot());
            }
            return message;
        });
        cluster.world.runFor(World.millis(2_000));
        assertThat(inward).hasSizeBetween(3, 4);
        assertThat(outward).hasSameSizeAs(inward).isNotEqualTo(inward);
        assertThat(heard.values())
                .as("messages to each host, from six ledger nodes")
                .hasSizeGreaterThanOrEqualTo(40 - CENTRAL_NODES)
                .allMatch(messages -> messages < 2 * cuts.size());
        assertThat(cluster.seqsNear(10)).hasSize(1500).containsOnly(1L);

        outward.removeAll(inward);
        int losses = 0;
        for (Set<String> relays : List.of(inward, outward)) {
            String relay = relays.stream()
                    .filter(node -> node.length() > 2)
                    .findFirst()
                    .orElseThrow();
            cluster.world.node(relay).crash();
            int left = 40 - ++losses;
            cluster.await(s -> s.getNodesCount() == left);
            assertThat(cluster.place(1500, 10)).containsOnly(Outcome.APPLIED);
            assertThat(cluster.seqsNear(10)).hasSize(1500).containsOnly(1L + losses);
        }
    }

    @Test
    void aLostRelaysGroupKeepsItsFeedsAndItsMachineGoesAtOnce() {
        var cluster = new TestCluster(60, node -> "machine" + node / 3, node -> "");
        cluster.place(3000, 10);
        cluster.await(s -> loadedNodes(s) == 60 - CENTRAL_NODES);
        cluster.world.runFor(World.millis(15_000));
        Set<String> inward = new TreeSet<>();
        List<String> subscribers = new ArrayList<>();
        Set<Long> removals = new TreeSet<>();
        cluster.world.network().tap((from, to, message) -> {
            if (to.slot() == Address.RELAY && from.slot() == Address.LEDGER) {
                inward.add(to.node());
            } else if (message.getFeed().getSubscribe().getRegionsList().stream()
                    .anyMatch(region -> region.getLoaded() != 0)) {
                subscribers.add(from.node());
            }
            return message;
        });
        cluster.world.runFor(World.millis(500));
        var before = cluster.await(s -> true);
        List<String> machine = inward.stream()
                .map(relay -> Integer.parseInt(relay.substring(1)) / 3 * 3)
                .map(first -> List.of("n" + first, "n" + (first + 1), "n" + (first + 2)))
                .filter(nodes -> !nodes.contains("n0") && nodes.stream().noneMatch(ledgerNodes(before)::contains))
                .findFirst()
                .orElseThrow();

        machine.forEach(node -> cluster.world.node(node).crash());
        for (long end = cluster.world.nanos() + World.millis(1_500); cluster.world.nanos() < end; ) {
            removals.add(60L - cluster.status(0).orElseThrow().getNodesCount());
        }

        assertThat(removals).containsExactly(0L, 3L);
        assertThat(cluster.place(3000, 10)).containsOnly(Outcome.APPLIED);
        assertThat(cluster.seqsNear(10)).hasSize(3000).containsOnly(2L);
        assertThat(subscribers).as("hosts that had to resume a feed").isEmpty();
    }

    @Test
    void aHeavyLoadGoesWithoutRelays() {
        var cluster = new TestCluster(56);
        cluster.place(3000, 10);
        cluster.world.nodes().forEach(node -> node.busy(slot -> slot == Address.LEDGER ? 0.5f : 0));
        cluster.await(s -> ledgerNodes(s).size() >= 12);
        cluster.world.runFor(World.millis(1_000));
        Set<String> relays = new TreeSet<>();
        cluster.world.network().tap((from, to, message) -> {
            if (to.slot() == Address.RELAY && message.hasBundle()) {
                relays.add(to.node());
            }
            return message;
        });

        assertThat(cluster.place(3000, 10)).containsOnly(Outcome.APPLIED);
        assertThat(cluster.seqsNear(10)).hasSize(3000).containsOnly(2L);
        assertThat(relays).isEmpty();
    }
}
