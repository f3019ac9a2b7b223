package io.starling.cluster.manager;

import io.starling.cluster.manager.roles.Feeders;
import io.starling.cluster.manager.roles.Relays;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Format1End;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.cluster.wire.Relay;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The part of the configuration that each member needs, and the version at which that part last changed. */
final class Views {
    private final Configuration configuration;
    private final Map<String, Versioned> byNode = new HashMap<>();
    private final Map<String, List<Shard>> lastShards = new HashMap<>();
    private final Map<String, MapHistory> mapsByZone = new HashMap<>();
    private @Nullable Relays relays;

    private record Content(
            Peer peer,
            List<Shard> shards,
            List<Region> regions,
            List<Long> awaited,
            List<Peer> gateways,
            List<Relay> relays,
            Format1End format1,
            String outage,
            boolean awaitsSecondDisk,
            long discardedAt,
            @Nullable List<String> standsByFor,
            boolean draining) {}

    /**
     * @param map that of a gateway, which it has had since {@code mapVersion}
     */
    private record Versioned(
            Content content,
            long version,
            long relaysVersion,
            @Nullable MapHistory map,
            long mapVersion) {}

    Views(Configuration configuration) {
        this.configuration = configuration;
    }

    Relays relays() {
        return relays == null ? relaysAnew() : relays;
    }

    /** The member's view, unless it has that already. A gateway's is large, so it gets the changes where they are known. */
    Optional<View> newerThan(String node, long version) {
        if (byNode.isEmpty()) {
            update();
        }
        return Optional.ofNullable(byNode.get(node))
                .filter(view -> view.version > version)
                .map(view -> build(view, version));
    }

    /** Works out the views anew. */
    void update() {
        byNode.keySet().removeIf(node -> configuration.member(node) == null);
        Relays groups = relaysAnew();
        List<Region> regions = configuration.regions().stream()
                .map(RegionRecord::getRegion)
                .filter(region -> !isFollowed(region.getOwner()))
                .toList();
        Map<String, List<Region>> regionsByOwner = regions.stream()
                .collect(Collectors.groupingBy(region -> region.getOwner().getNode()));
        Map<String, List<Long>> awaitedByOwner = awaitedByOwner();
        List<Peer> gateways =
                configuration.gateways().stream().map(NodeRecord::getPeer).toList();
        List<String> apis = configuration.gateways().stream()
                .filter(node -> node.getDuty() == NodeRecord.Duty.LISTED)
                .map(NodeRecord::getApi)
                .toList();
        Map<String, List<Shard>> shardsByZone = new HashMap<>();
        Map<String, List<Region>> regionsByZone = new HashMap<>();
        var shares = new ZoneShares(
                configuration.gateways().stream().map(NodeRecord::getZone).toList(), this::zoneOf);
        long version = configuration.version();
        for (NodeRecord member : configuration.members()) {
            String name = Configuration.name(member);
            MapHistory map = Configuration.isGateway(member)
                    ? mapsByZone.computeIfAbsent(member.getZone(), zone -> new MapHistory())
                    : null;
            var content = new Content(
                    member.getPeer(),
                    shardsByZone.computeIfAbsent(member.getZone(), this::shardsSeenFrom),
                    map != null
                            ? regionsByZone.computeIfAbsent(
                                    member.getZone(), zone -> map.update(shares.seenFrom(zone, regions), version))
                            : regionsByOwner.getOrDefault(name, List.of()),
                    awaitedByOwner.getOrDefault(name, List.of()),
                    gateways,
                    Relays.isCentral(member, configuration) ? groups.all() : groups.of(name),
                    configuration.format1(),
                    configuration.outage(),
                    configuration.awaitsSecondDisk(),
                    configuration.discardedAt(),
                    member.getDuty() == NodeRecord.Duty.STANDBY ? apis : null,
                    member.getDrain() != NodeRecord.Drain.NONE);
            Versioned before = byNode.get(name);
            boolean sameMap = before != null && Objects.equals(before.map, map);
            if (before == null || !sameMap || !before.content.equals(content)) {
                long relaysVersion =
                        before != null && before.content.relays.equals(content.relays) ? before.relaysVersion : version;
                long mapVersion = before != null && sameMap ? before.mapVersion : version;
                byNode.put(name, new Versioned(content, version, relaysVersion, map, mapVersion));
            }
        }
    }

    private Map<String, List<Long>> awaitedByOwner() {
        Set<String> served = configuration.regions().stream()
                .filter(each -> each.getRegion().getPhase() == Region.Phase.SERVING
                        && configuration.isMember(each.getRegion().getOwner()))
                .map(RegionRecord::getPath)
                .collect(Collectors.toSet());
        return configuration.regions().stream()
                .filter(each -> !each.hasRedraws() && !served.contains(each.getPath()))
                .map(RegionRecord::getRegion)
                .filter(region -> region.getPhase() == Region.Phase.BUILDING)
                .collect(Collectors.groupingBy(
                        region -> region.getOwner().getNode(), Collectors.mapping(Region::getId, Collectors.toList())));
    }

    /** A lost region may stay on record for a while, and a gateway has only one link to each node's host. */
    private boolean isFollowed(Peer process) {
        return configuration.member(process.getNode()) != null && !configuration.isMember(process);
    }

    private String zoneOf(Region region) {
        NodeRecord owner = configuration.member(region.getOwner().getNode());
        return owner == null ? "" : owner.getZone();
    }

    /** It stays the same list while it is equal, which spares comparing it for every member. */
    private List<Shard> shardsSeenFrom(String zone) {
        return lastShards.merge(zone, Feeders.seenFrom(zone, configuration), (old, now) -> old.equals(now) ? old : now);
    }

    private Relays relaysAnew() {
        relays = new Relays(configuration);
        return relays;
    }

    private View build(Versioned versioned, long held) {
        Content content = versioned.content;
        View.Builder view = View.newBuilder()
                .setVersion(versioned.version)
                .setCluster(configuration.cluster())
                .addAllShards(content.shards)
                .addAllAwaitedRegions(content.awaited)
                .addAllGateways(content.gateways)
                .setOutage(content.outage)
                .setAwaitsSecondDisk(content.awaitsSecondDisk)
                .setDiscardedAt(content.discardedAt)
                .setDraining(content.draining);
        if (versioned.map != null && held >= versioned.mapVersion && versioned.map.remembers(held)) {
            view.getChangesBuilder().setSince(held).setSameRelays(held >= versioned.relaysVersion);
            versioned.map.addChangesSince(held, view);
        } else {
            view.addAllRegions(content.regions);
        }
        if (!view.getChanges().getSameRelays()) {
            view.addAllRelays(content.relays);
        }
        if (content.standsByFor != null) {
            view.addAllGatewayApis(content.standsByFor)
                    .setStandby("This node is not a gateway for now. Use one of these: "
                            + String.join(", ", content.standsByFor) + ".");
        }
        if (content.format1.getStep() != 0) {
            view.setFormat1(content.format1);
        }
        return view.build();
    }
}
