package io.starling.cluster.manager.roles;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.memory.MemoryGauge;
import io.starling.cluster.memory.NodeMemory;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * How much of the regions' work the gateways and ledger nodes take on. A node with two roles has the messages of both, so they
 * take none once the <em>free</em> nodes, which have no other role, are enough for it.
 */
public final class Overlap {
    /** Below this, a host's part would not be worth its messages. */
    private static final double LEAST_CAPACITY = 0.25;

    /** To bring regions to all of them is a large move, which a few gateways more must not cause. */
    private static final double LEAST_CAPACITY_TO_BEGIN = 0.5;

    /** The free threads that are enough, for each thread of the others. Regions are usually two fifths of the work. */
    private static final double USUALLY_ENOUGH = 2.0 / 3;

    private static final double ENOUGH_IF_SHORT = 2;

    /** With fewer, the others take regions even if they have no time for them. */
    private static final double BARELY_ENOUGH = 0.25;

    /** Of the free nodes' threads or memory, if they had all regions. */
    private static final double SHORT_FROM = 0.8;

    private static final double SHORT_UNTIL = 0.6;

    /** New hosts take this long to compile their code. */
    private static final double MEMORY_NANOS = (double) SECONDS.toNanos(12);

    private final Configuration configuration;
    private final Roll roll;
    private double busy;
    private boolean isShort;
    private boolean areApart;
    private boolean reviewed;
    private long reviewedNanos;

    public Overlap(Configuration configuration, Roll roll) {
        this.configuration = configuration;
        this.roll = roll;
    }

    /** Returns the capacity of each thread of a gateway or ledger node, where that of a free node is 1. */
    public double review(List<NodeRecord> hosts, Situation situation) {
        List<NodeRecord> central = hosts.stream()
                .filter(node -> Relays.isCentral(node, configuration))
                .toList();
        // One that is silent or restarts is most likely back before its work could be moved.
        List<NodeRecord> free = hosts.stream()
                .filter(node -> !Relays.isCentral(node, configuration)
                        && node.getDrain() != NodeRecord.Drain.FULL
                        && node.getHealth() != NodeRecord.Health.SLOW)
                .toList();
        double freeThreads = threadsForTwins(free, Spread.count(hosts, NodeRecord::getZone) > 1);
        double latest = usedCores(hosts) / Math.max(1, freeThreads);
        if (!reviewed) {
            reviewed = true;
            busy = latest;
            isShort = configuration.regions().stream()
                    .map(region ->
                            configuration.member(region.getRegion().getOwner().getNode()))
                    .anyMatch(owner -> owner != null && Relays.isCentral(owner, configuration));
            areApart = !isShort;
        } else if (situation.calm()) {
            busy += Math.min(1, (double) (situation.nowNanos() - reviewedNanos) / MEMORY_NANOS) * (latest - busy);
        }
        reviewedNanos = situation.nowNanos();
        double full = MemoryGauge.shareOfHosts(memoryOf(configuration.members()), memoryOf(free));
        isShort = Math.max(busy, full) > (isShort ? SHORT_UNTIL : SHORT_FROM);

        double enough = isShort ? ENOUGH_IF_SHORT : USUALLY_ENOUGH;
        int centralThreads = central.stream().mapToInt(NodeRecord::getHosts).sum();
        double left = 1 - freeThreads / Math.max(1, enough * centralThreads);
        boolean couldStayApart = areApart && full <= SHORT_FROM && freeThreads >= BARELY_ENOUGH * centralThreads;
        double least = couldStayApart && !isShort ? LEAST_CAPACITY_TO_BEGIN : LEAST_CAPACITY;
        areApart = left < least || (couldStayApart && !new Leisure(configuration, roll).ofMost(central));
        return areApart ? 0 : left;
    }

    /** Twins are in different places, so no place can have more than half of the regions. */
    private static int threadsForTwins(List<NodeRecord> nodes, boolean zoned) {
        Map<String, Integer> byPlace = nodes.stream()
                .collect(groupingBy(
                        zoned ? NodeRecord::getZone : NodeRecord::getMachine, summingInt(NodeRecord::getHosts)));
        int all = nodes.stream().mapToInt(NodeRecord::getHosts).sum();
        return all == 0 ? 0 : Math.min(all, 2 * (all - Collections.max(byPlace.values())));
    }

    private double usedCores(List<NodeRecord> hosts) {
        return hosts.stream()
                .flatMap(node -> roll.of(node).stream())
                .filter(contact -> contact.beat().getHost().getRegionsCount() > 0)
                .mapToDouble(contact -> (double) contact.node().getHosts()
                        * contact.beat().getHost().getCpu())
                .sum();
    }

    private List<NodeMemory> memoryOf(Collection<NodeRecord> nodes) {
        return nodes.stream()
                .flatMap(node -> roll.of(node).stream())
                .map(Contact::memory)
                .toList();
    }
}
