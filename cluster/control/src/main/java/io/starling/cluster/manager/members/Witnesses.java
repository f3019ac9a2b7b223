package io.starling.cluster.manager.members;

import static java.util.stream.Collectors.groupingBy;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Chooses the members by which a gateway learns whether it reaches most: all, or a sample of a large cluster. */
public final class Witnesses {
    private static final int MOST = 25;

    /** Its rank is its place in its zone, from 0 to 1. */
    private record Ranked(String node, double rank) {}

    private Witnesses() {}

    /** The nodes that have regions, if a gateway can afford to ping them all. Else none. */
    public static List<String> hostsOf(Configuration configuration) {
        List<String> hosts = configuration.regions().stream()
                .map(region -> region.getRegion().getOwner().getNode())
                .distinct()
                .limit(MOST + 1)
                .toList();
        return hosts.size() > MOST ? List.of() : hosts;
    }

    /** Each zone has its share of a sample. A join or a loss changes little, since each new witness costs connections. */
    public static List<String> among(Collection<NodeRecord> members) {
        List<Ranked> ranked = new ArrayList<>();
        members.stream()
                .filter(member -> member.getDrain() == NodeRecord.Drain.NONE)
                .sorted(Comparator.comparingLong(
                        member -> Configuration.name(member).hashCode() * 0x9E3779B97F4A7C15L))
                .collect(groupingBy(NodeRecord::getZone, TreeMap::new, Collectors.toList()))
                .forEach((zone, nodes) -> {
                    for (int i = 0; i < nodes.size(); i++) {
                        ranked.add(new Ranked(Configuration.name(nodes.get(i)), (i + 0.5) / nodes.size()));
                    }
                });
        return ranked.stream()
                .sorted(Comparator.comparingDouble(Ranked::rank))
                .limit(MOST)
                .map(Ranked::node)
                .toList();
    }
}
