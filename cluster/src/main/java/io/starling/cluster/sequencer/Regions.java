package io.starling.cluster.sequencer;

import io.starling.cluster.placement.Host;
import io.starling.cluster.placement.Placement;
import io.starling.cluster.placement.Round;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Tells placement who the hosts are, and keeps what its last round found. */
final class Regions {
    /** In a cluster this large, gateways, voters and ledger nodes own no regions if a third of the nodes are left. */
    static final int MEMBERS_TO_SPECIALIZE = 32;

    Round round = new Round(Reconfiguration.getDefaultInstance(), true, List.of(), Set.of());

    private final ClusterState state;
    private final Roster roster;
    private final Placement placement;

    Regions(ClusterState state, Roster roster, long nowNanos) {
        this.state = state;
        this.roster = roster;
        placement = new Placement(nowNanos);
    }

    void plan(Reconfiguration.Builder change, List<String> voters, long nowNanos) {
        List<Host> hosts = hosts(voters, nowNanos);
        round = placement.plan(
                state.regions().values(),
                state.lastRegion(),
                hosts,
                state.keepers().size(),
                nowNanos);
        change.mergeFrom(round.edits());
    }

    boolean holdObjects() {
        return roster.workingHosts().stream()
                .flatMap(host -> host.report().getRegionsList().stream())
                .anyMatch(region -> region.getObjects() > 0);
    }

    RegionReport reportOf(Region region) {
        Presence owner = roster.of(region.getOwner().getNode());
        Presence.Host host = owner == null ? null : owner.hosts.get(region.getHost());
        List<RegionReport> reports = host == null ? List.of() : host.report().getRegionsList();
        return reports.stream()
                .filter(report -> report.getId() == region.getId())
                .findAny()
                .orElse(RegionReport.getDefaultInstance());
    }

    private List<Host> hosts(List<String> voters, long nowNanos) {
        List<NodeRecord> able = state.members().values().stream()
                .filter(node -> node.getHosts() > 0)
                .toList();
        Set<String> central = state.centralNodes(voters);
        long free = able.stream()
                .filter(node -> !central.contains(Spread.name(node)))
                .count();
        boolean specialized = able.size() >= MEMBERS_TO_SPECIALIZE && 3 * free >= able.size();
        List<Host> hosts = new ArrayList<>();
        for (NodeRecord node : able) {
            String name = Spread.name(node);
            Presence presence = roster.of(name);
            boolean resting = node.getDrain() == NodeRecord.Drain.NONE && state.isResting(node);
            for (int thread = 0; thread < node.getHosts(); thread++) {
                Presence.Host heard = presence == null ? null : presence.hosts.get(thread);
                hosts.add(new Host(
                        node.getPeer(),
                        thread,
                        node.getMachine(),
                        node.getZone(),
                        specialized && central.contains(name) ? 0 : 1,
                        resting ? NodeRecord.Drain.BRIEF : node.getDrain(),
                        roster.silentNanos(name, nowNanos) > roster.timeoutNanos(),
                        heard == null ? null : heard.report()));
            }
        }
        return hosts;
    }
}
