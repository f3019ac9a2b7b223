package io.starling.cluster.sequencer;

import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.RegionRecord;
import io.starling.cluster.wire.ShardCut;
import io.starling.cluster.wire.ShardRecord;
import io.starling.cluster.wire.StateEntry;
import io.starling.cluster.wire.StateImage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** What the Raft log has decided so far: the members, the shards with their committed lengths, and the regions. */
final class ClusterState {
    private final NavigableMap<String, NodeRecord> members = new TreeMap<>();

    /** The same members, for the look-ups that the leader makes for each of them at every cut. */
    private final Map<String, NodeRecord> membersByName = new HashMap<>();

    private final NavigableMap<Long, RegionRecord> regions = new TreeMap<>();
    private final List<ShardRecord> shards = new ArrayList<>();
    private long cluster;
    private long number;
    private long snapshot;
    private long version;
    private long lastRegion;
    private int ledgerNodes;
    private boolean solo;
    private String outage = "The cluster is starting.";

    ClusterState() {
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            shards.add(ShardRecord.newBuilder().setNumber(shard).build());
        }
    }

    static ClusterState of(StateImage image) {
        ClusterState state = new ClusterState();
        state.number = image.getEntry().getNumber() - 1;
        state.apply(image.getEntry());
        state.version = image.getVersion();
        return state;
    }

    StateImage image() {
        Reconfiguration.Builder all = Reconfiguration.newBuilder()
                .setCluster(cluster)
                .setSolo(solo)
                .setOutage(outage)
                .setLastRegion(lastRegion)
                .setLedgerNodes(ledgerNodes)
                .addAllJoined(members.values())
                .addAllShards(shards)
                .addAllRegions(regions.values());
        return StateImage.newBuilder()
                .setVersion(version)
                .setEntry(StateEntry.newBuilder()
                        .setNumber(number)
                        .setSnapshot(snapshot)
                        .setReconfiguration(all))
                .build();
    }

    /** Returns false if the entry is void. */
    boolean apply(StateEntry entry) {
        if (entry.getNumber() != number + 1) {
            return false;
        }
        number = entry.getNumber();
        snapshot = entry.getSnapshot();
        if (entry.hasReconfiguration()) {
            reconfigure(entry.getReconfiguration());
        }
        for (int i = 0; i < entry.getAdvancesCount(); i += 3) {
            advance((int) entry.getAdvances(i), entry.getAdvances(i + 1), entry.getAdvances(i + 2));
        }
        return true;
    }

    private void reconfigure(Reconfiguration change) {
        version++;
        cluster = change.hasCluster() ? change.getCluster() : cluster;
        solo = change.hasSolo() ? change.getSolo() : solo;
        outage = change.hasOutage() ? change.getOutage() : outage;
        lastRegion = change.hasLastRegion() ? change.getLastRegion() : lastRegion;
        ledgerNodes = change.hasLedgerNodes() ? change.getLedgerNodes() : ledgerNodes;
        change.getRemovedList().forEach(members::remove);
        change.getJoinedList().forEach(node -> members.put(node.getPeer().getNode(), node));
        change.getRemovedList().forEach(membersByName::remove);
        change.getJoinedList().forEach(node -> membersByName.put(node.getPeer().getNode(), node));
        change.getShardsList().forEach(shard -> shards.set(shard.getNumber(), shard));
        change.getDroppedRegionsList().forEach(regions::remove);
        change.getRegionsList().forEach(region -> regions.put(region.getRegion().getId(), region));
    }

    private void advance(int shard, long lengthGrowth, long floorGrowth) {
        ShardRecord before = shards.get(shard);
        ShardCut old = before.getCut();
        ShardCut.Builder cut =
                ShardCut.newBuilder().setLength(old.getLength() + lengthGrowth).setFloor(old.getFloor() + floorGrowth);
        for (int step = 0; step < old.getStepLengthsCount(); step++) {
            if (old.getStepLengths(step) > cut.getFloor()) {
                cut.addStepSnapshots(old.getStepSnapshots(step)).addStepLengths(old.getStepLengths(step));
            }
        }
        ShardRecord.Builder after = before.toBuilder();
        if (lengthGrowth > 0) {
            cut.addStepSnapshots(snapshot).addStepLengths(cut.getLength());
            after.setLengthEpoch(before.getShard().getEpoch());
        }
        shards.set(shard, after.setCut(cut).build());
    }

    boolean hasMember(String name) {
        return membersByName.containsKey(name);
    }

    /** Whether this very process is a member. */
    boolean isMember(Peer peer) {
        NodeRecord member = membersByName.get(peer.getNode());
        return member != null && member.getPeer().getIncarnation() == peer.getIncarnation();
    }

    /** Whether the member should hand over what it leads or owns. */
    boolean isResting(NodeRecord member) {
        return member.getDrain() != NodeRecord.Drain.NONE || member.getSlowUntil() > snapshot || member.getWaiting();
    }

    List<NodeRecord> membersAmong(List<String> names) {
        return names.stream().map(members::get).filter(Objects::nonNull).toList();
    }

    /** Whether one machine has half of the shard's copies or more. */
    boolean isCrowded(ShardRecord shard) {
        return Spread.isShort(membersAmong(shard.getShard().getReplicasList()));
    }

    /** Whether some shard is taking a new copy, or has yet to drop the old one. */
    boolean hasSpareCopies() {
        return shards.stream().anyMatch(shard -> shard.getShard().getReplicasCount() > Replicas.COPIES);
    }

    /** The nodes that should keep a copy of some shard. */
    Set<String> keepers() {
        Set<String> nodes = new HashSet<>();
        shards.forEach(shard -> nodes.addAll(shard.getShard().getReplicasList()));
        return nodes;
    }

    /** The voters, gateways and ledger nodes, which all the others wait for. */
    Set<String> centralNodes(List<String> voters) {
        Set<String> central = keepers();
        central.addAll(voters);
        members.values().stream().filter(Gateways::serves).map(Spread::name).forEach(central::add);
        return central;
    }

    NavigableMap<String, NodeRecord> members() {
        return Collections.unmodifiableNavigableMap(members);
    }

    NavigableMap<Long, RegionRecord> regions() {
        return Collections.unmodifiableNavigableMap(regions);
    }

    List<ShardRecord> shards() {
        return Collections.unmodifiableList(shards);
    }

    long cluster() {
        return cluster;
    }

    long number() {
        return number;
    }

    long snapshot() {
        return snapshot;
    }

    /** Rises with every change but a cut. */
    long version() {
        return version;
    }

    long lastRegion() {
        return lastRegion;
    }

    int ledgerNodes() {
        return ledgerNodes;
    }

    boolean solo() {
        return solo;
    }

    String outage() {
        return outage;
    }
}
