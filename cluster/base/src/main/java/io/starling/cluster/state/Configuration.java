package io.starling.cluster.state;

import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Absence;
import io.starling.cluster.wire.AbsenceList;
import io.starling.cluster.wire.Format1End;
import io.starling.cluster.wire.Loss;
import io.starling.cluster.wire.Losses;
import io.starling.cluster.wire.MapCatalog;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.RegionRecord;
import io.starling.cluster.wire.RelayChoices;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.ShardRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who the members are and what each is to do. The manager changes it, and the cutter only reads it. */
public final class Configuration {
    public static final String STARTING = "The cluster is starting.";

    public static final String LACKS_SECOND_DISK =
            "The cluster was recovered from one ledger node, so it takes no write until a second has"
                    + " copied its data. Add nodes with empty folders.";

    /** How an outage begins that only a returning node or a recovery can end. */
    public static final String LACKS_SHARDS = "No member has the committed data of ";

    private static final int MOST_DRAIN_REQUESTS = 1_000;

    private final Map<String, NodeRecord> members = new TreeMap<>();
    /** The same, since a leader looks up every member many times in each round. */
    private Map<String, NodeRecord> membersByHash = Map.of();

    private final Map<Long, RegionRecord> regions = new TreeMap<>();

    /** Oldest first. */
    private final Set<Long> drainRequests = new LinkedHashSet<>();

    private final Set<Peer> retired = new LinkedHashSet<>();

    private List<Shard> shards = Collections.nCopies(Shards.COUNT, Shard.getDefaultInstance());
    private Set<String> keepers = Set.of();
    private List<NodeRecord> gateways = List.of();
    private Losses losses = Losses.getDefaultInstance();
    private List<Absence> absences = List.of();
    private Places places = new Places(members, absences);
    private Format1End format1 = Format1End.getDefaultInstance();
    private RelayChoices relays = RelayChoices.getDefaultInstance();
    private MapCatalog maps = MapCatalog.getDefaultInstance();
    private long cluster;
    private int level;
    private long version;
    private long lastRegion;
    private int ledgerNodes;
    private boolean solo;
    private boolean mayGrow;
    private boolean survivor;
    private String outage = STARTING;
    private long discardedAt;

    /** Takes what {@link #whole} gave at that version. */
    public static Configuration of(Reconfiguration whole, long version) {
        var configuration = new Configuration();
        configuration.apply(whole);
        configuration.version = version;
        return configuration;
    }

    public static String name(NodeRecord node) {
        return node.getPeer().getNode();
    }

    /** Whether the node takes writes and queries itself. */
    public static boolean isGateway(NodeRecord node) {
        return !node.getApi().isEmpty() && node.getDuty() != NodeRecord.Duty.STANDBY;
    }

    /** The shard's keepers, but for those that start from nothing and have yet to catch up. */
    public static List<String> wholeCopies(Shard shard) {
        return shard.getReplicasList().stream()
                .filter(node -> !shard.getJoiningList().contains(node))
                .toList();
    }

    /** The members whose copies of the shard count towards its commits. */
    public List<NodeRecord> committers(Shard shard) {
        return membersAmong(shard.getReplicasList()).stream()
                .filter(node -> !shard.getLeavingList().contains(name(node)))
                .toList();
    }

    /** The change that makes this configuration from nothing. */
    public Reconfiguration whole() {
        Reconfiguration.Builder all = Reconfiguration.newBuilder()
                .setCluster(cluster)
                .setLevel(level)
                .setSolo(solo)
                .setMayGrow(mayGrow)
                .setSurvivor(survivor)
                .setOutage(outage)
                .setDiscardedAt(discardedAt)
                .setLastRegion(lastRegion)
                .setLedgerNodes(ledgerNodes)
                .setLosses(losses)
                .setAbsences(AbsenceList.newBuilder().addAllAbsences(absences))
                .setFormat1(format1)
                .setRelays(relays)
                .addAllDrainRequests(drainRequests)
                .addAllRetired(retired)
                .addAllJoined(members.values())
                .addAllRegions(regions.values());
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            all.addShards(ShardRecord.newBuilder().setNumber(shard).setShard(shards.get(shard)));
        }
        return (maps.getVersion() == 0 ? all : all.setMaps(maps)).build();
    }

    public void apply(Reconfiguration change) {
        version++;
        level = Math.max(level, change.getLevel());
        cluster = change.hasCluster() ? change.getCluster() : cluster;
        solo = change.hasSolo() ? change.getSolo() : solo;
        mayGrow |= change.getMayGrow();
        survivor |= change.getSurvivor();
        outage = change.hasOutage() ? change.getOutage() : outage;
        discardedAt = Math.max(discardedAt, change.getDiscardedAt());
        lastRegion = change.hasLastRegion() ? change.getLastRegion() : lastRegion;
        ledgerNodes = change.hasLedgerNodes() ? change.getLedgerNodes() : ledgerNodes;
        losses = change.hasLosses() ? change.getLosses() : losses;
        format1 = change.hasFormat1() ? change.getFormat1() : format1;
        relays = change.hasRelays() ? change.getRelays() : relays;
        maps = change.hasMaps() ? change.getMaps() : maps;
        keepLatest(drainRequests, change.getDrainRequestsList());
        keepLatest(retired, change.getRetiredList());
        change.getJoinedList()
                .forEach(node -> retired.removeIf(peer -> peer.getNode().equals(name(node))));
        change.getDroppedRegionsList().forEach(regions::remove);
        change.getRegionsList().forEach(region -> regions.put(region.getRegion().getId(), region));
        if (change.getRemovedCount() + change.getJoinedCount() > 0) {
            change.getRemovedList().forEach(members::remove);
            change.getJoinedList().forEach(node -> members.put(name(node), node));
            membersByHash = new HashMap<>(members);
            gateways =
                    members.values().stream().filter(Configuration::isGateway).toList();
        }
        if (change.hasAbsences() || change.hasLosses() || change.getRemovedCount() + change.getJoinedCount() > 0) {
            absences = absencesAfter(change);
            places = new Places(members, absences);
        }
        if (change.getShardsCount() > 0) {
            List<Shard> next = new ArrayList<>(shards);
            change.getShardsList().forEach(shard -> next.set(shard.getNumber(), shard.getShard()));
            shards = List.copyOf(next);
            keepers = new TreeSet<>();
            shards.forEach(shard -> keepers.addAll(shard.getReplicasList()));
        }
    }

    /** Before format 5, the recent losses were all that the state knew of absent nodes. */
    private List<Absence> absencesAfter(Reconfiguration change) {
        if (change.hasAbsences()) {
            return change.getAbsences().getAbsencesList();
        }
        return change.hasLosses()
                ? losses().stream()
                        .filter(loss -> !members.containsKey(name(loss.getNode())))
                        .map(loss -> Absence.newBuilder()
                                .setNode(loss.getNode())
                                .setMachineAwaited(true)
                                .setZoneAwaited(true)
                                .build())
                        .toList()
                : absences;
    }

    /** Whether this request to drain a node, or to undo that, is one of the latest that were carried out. */
    public boolean hasTaken(long drainRequest) {
        return drainRequests.contains(drainRequest);
    }

    /** The last processes of the absent nodes that have been drained, which they may not know. */
    public Stream<Peer> retired() {
        return retired.stream();
    }

    private static <T> void keepLatest(Set<T> ids, List<T> more) {
        ids.addAll(more);
        while (ids.size() > MOST_DRAIN_REQUESTS) {
            ids.remove(ids.iterator().next());
        }
    }

    void setFormat1(Format1End end) {
        format1 = end;
    }

    public Collection<NodeRecord> members() {
        return Collections.unmodifiableCollection(members.values());
    }

    /** The members, and those that were lost lately. One that has come back is there twice. */
    public List<NodeRecord> recentMembers() {
        return Stream.concat(members.values().stream(), freshLosses().map(Loss::getNode))
                .toList();
    }

    /** A loss without a snapshot has lapsed. It is kept only so that operators are told of it. */
    public Stream<Loss> freshLosses() {
        return losses().stream().filter(loss -> loss.getSnapshot() != 0);
    }

    public @Nullable NodeRecord member(String name) {
        return membersByHash.get(name);
    }

    /** Whether this very process is a member. */
    public boolean isMember(String name, long incarnation) {
        NodeRecord member = member(name);
        return member != null && member.getPeer().getIncarnation() == incarnation;
    }

    public boolean isMember(Peer peer) {
        return isMember(peer.getNode(), peer.getIncarnation());
    }

    /** Whether the member is drained for good, and has handed over all its copies. */
    public boolean hasLeft(NodeRecord member) {
        return member.getDrain() == NodeRecord.Drain.FULL && !keepers.contains(name(member));
    }

    public List<NodeRecord> membersAmong(Collection<String> names) {
        return names.stream().map(members::get).filter(Objects::nonNull).toList();
    }

    public List<NodeRecord> gateways() {
        return gateways;
    }

    /** By number. It stays the same list for as long as none changes. */
    public List<Shard> shards() {
        return shards;
    }

    /** The nodes that should keep a copy of some shard. */
    public Set<String> keepers() {
        return Collections.unmodifiableSet(keepers);
    }

    public Collection<RegionRecord> regions() {
        return Collections.unmodifiableCollection(regions.values());
    }

    public List<Loss> losses() {
        return losses.getLossesList();
    }

    public List<Absence> absences() {
        return absences;
    }

    public Places places() {
        return places;
    }

    /** Its step is 0 unless the shards have yet to leave format 1. */
    public Format1End format1() {
        return format1;
    }

    /** The node that was last chosen to relay for each group. */
    public Map<String, String> relayByGroup() {
        return relays.getRelayByGroupMap();
    }

    public MapCatalog maps() {
        return maps;
    }

    /** 0 until the cluster is founded. */
    public long cluster() {
        return cluster;
    }

    /** 0 until a leader with levels has made a change. */
    public int level() {
        return level;
    }

    /** Rises with every change. */
    public long version() {
        return version;
    }

    public long lastRegion() {
        return lastRegion;
    }

    public int ledgerNodes() {
        return ledgerNodes;
    }

    public boolean solo() {
        return solo;
    }

    /** Whether a recovery has left one disk of several, and some shard is on no other yet. */
    public boolean awaitsSecondDisk() {
        return solo && survivor;
    }

    /** Whether the operator founded the cluster on one ledger node, and no second has joined it. */
    public boolean hasOneDisk() {
        return solo
                && !survivor
                && keepers().size() <= 1
                && members().stream().filter(NodeRecord::getMayKeepCopies).count() <= 1;
    }

    public boolean mayGrow() {
        return mayGrow;
    }

    public String outage() {
        return outage;
    }

    public long discardedAt() {
        return discardedAt;
    }
}
