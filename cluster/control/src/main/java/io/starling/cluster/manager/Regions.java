package io.starling.cluster.manager;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.roles.Cores;
import io.starling.cluster.manager.roles.Overlap;
import io.starling.cluster.manager.roles.Relays;
import io.starling.cluster.manager.roles.Replicas;
import io.starling.cluster.manager.roles.Situation;
import io.starling.cluster.manager.roles.Spread;
import io.starling.cluster.maps.MapPlanner;
import io.starling.cluster.memory.MemoryGauge;
import io.starling.cluster.memory.NodeMemory;
import io.starling.cluster.placement.Host;
import io.starling.cluster.placement.Lateness;
import io.starling.cluster.placement.Placement;
import io.starling.cluster.placement.Round;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells placement who the hosts are, and keeps what its last round found. */
final class Regions {
    /** About what a node's copies cost, beside its regions. */
    private static final double LEDGER_PER_REGIONS = 0.6;

    /** Of the nodes' budgets. Data that was stored under other limits, or on more nodes, can take more than writes may add. */
    private static final double NO_TWINS_FROM_SHARE = 1.5;

    private static final double TWINS_AGAIN_SHARE = 1.3;

    Round round = new Round(Reconfiguration.getDefaultInstance(), true, true, Set.of(), List.of(), Set.of());

    private static final String NO_TWINS =
            "The nodes have no memory for a second region of each box, so a lost node makes queries stale. Add nodes or memory.";

    private final Configuration configuration;
    private final Roll roll;
    private final MapPlanner maps;
    private final Placement placement;
    private final Overlap overlap;
    private boolean twins = true;

    /** The members that the last round left out, since they were catching up. */
    private List<Peer> leftOut = List.of();

    /** Those that the last round knew of. */
    private final Map<Peer, NodeRecord.Drain> drains = new HashMap<>();

    Regions(Configuration configuration, Roll roll, MapPlanner maps, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        this.maps = maps;
        placement = new Placement(nowNanos);
        overlap = new Overlap(configuration, roll);
    }

    void plan(Reconfiguration.Builder change, Relays relays, Lateness lateness, Situation situation) {
        placement.onLateness(lateness);
        twins = shareWithTwins() < (twins ? NO_TWINS_FROM_SHARE : TWINS_AGAIN_SHARE);
        placement.allowTwins(twins);
        round = placement.plan(
                configuration.regions(),
                configuration.lastRegion(),
                hosts(relays, situation),
                configuration.keepers().size(),
                situation.nowNanos());
        change.mergeFrom(round.edits());
        leftOut = configuration.members().stream()
                .filter(NodeRecord::getCatchingUp)
                .map(NodeRecord::getPeer)
                .toList();
        drains.clear();
        configuration.members().stream()
                .filter(node -> node.getDrain() != NodeRecord.Drain.NONE)
                .forEach(node -> drains.put(node.getPeer(), node.getDrain()));
    }

    List<String> problems() {
        return twins
                ? round.problems()
                : Stream.concat(Stream.of(NO_TWINS), round.problems().stream()).toList();
    }

    private double shareWithTwins() {
        List<NodeMemory> all = configuration.members().stream()
                .flatMap(node -> roll.of(node).stream())
                .map(Contact::memory)
                .toList();
        List<NodeMemory> hosts = all.stream().filter(node -> node.hosts() > 0).toList();
        return hosts.size() < 2 ? 0 : MemoryGauge.shareOfHosts(all, hosts);
    }

    /** Whether a round has seen the node drain, and found nothing more to take from it. */
    boolean hasEmptied(NodeRecord node) {
        return node.getHosts() == 0
                || (drains.get(node.getPeer()) == node.getDrain()
                        && !round.undrained().contains(Configuration.name(node)));
    }

    /** Whether the node has yet to take up its share. */
    boolean isFilling(NodeRecord node) {
        return leftOut.contains(node.getPeer()) || round.filling().contains(Configuration.name(node));
    }

    RegionReport reportOf(Region region) {
        return roll.of(region.getOwner().getNode()).map(Contact::host).stream()
                .flatMap(host -> host.getRegionsList().stream())
                .filter(report -> report.getId() == region.getId())
                .findAny()
                .orElse(RegionReport.getDefaultInstance());
    }

    private List<Host> hosts(Relays relays, Situation situation) {
        List<NodeRecord> able = configuration.members().stream()
                .filter(node -> node.getHosts() > 0)
                .toList();
        Predicate<NodeRecord> central = node -> Relays.isCentral(node, configuration);
        double left = overlap.review(able, situation);
        boolean zoned = Spread.count(able, NodeRecord::getZone) > 1;
        Map<String, Long> keepers = configuration.membersAmong(configuration.keepers()).stream()
                .collect(Collectors.groupingBy(NodeRecord::getZone, Collectors.counting()));
        Function<NodeRecord, String> ownerOfCores = Cores.ownerAmong(able);
        List<Host> hosts = new ArrayList<>();
        for (NodeRecord node : able) {
            boolean slow = node.getDrain() == NodeRecord.Drain.NONE
                    && (node.getHealth() == NodeRecord.Health.SLOW || node.getCatchingUp());
            long roomBytes =
                    roll.of(node).map(contact -> contact.memory().roomBytes()).orElse(Long.MAX_VALUE);
            HostReport report = roll.of(node).map(Contact::host).orElse(null);
            hosts.add(new Host(
                    node.getPeer(),
                    node.getHosts(),
                    node.getMachine(),
                    zoned ? node.getZone() : relays.groupOf(Configuration.name(node)),
                    new Host.Cores(ownerOfCores.apply(node), node.getMachineCores()),
                    node.getEager(),
                    !central.test(node) ? 1 : left * leftByCopies(node, keepers),
                    roomBytes,
                    roll.of(node).map(contact -> contact.memory().marginBytes()).orElse(0L),
                    report == null ? Set.of() : maps.lackedBy(Configuration.name(node)),
                    slow ? NodeRecord.Drain.BRIEF : node.getDrain(),
                    node.getHealth() == NodeRecord.Health.SILENT,
                    report));
        }
        return hosts;
    }

    /** Each of three zones keeps a copy of everything, so the nodes of a small one have less time for regions. */
    private double leftByCopies(NodeRecord node, Map<String, Long> keepersByZone) {
        if (keepersByZone.size() != Replicas.COPIES || !configuration.keepers().contains(Configuration.name(node))) {
            return 1;
        }
        double copies =
                (double) Collections.max(keepersByZone.values()) / keepersByZone.getOrDefault(node.getZone(), 1L);
        return 1 / (1 + LEDGER_PER_REGIONS * (copies - 1));
    }
}
