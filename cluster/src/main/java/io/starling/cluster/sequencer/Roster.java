package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.api.v1.DrainRequest;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.ShardRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who the leader hears from, and so who should be a member and whether the leader may act at all. */
final class Roster {
    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);

    /** After a restart of the whole cluster, the time for the slower nodes to come back before work is given out. */
    private static final long COLD_START_NANOS = SECONDS.toNanos(3);

    /** How long a removed node keeps its copies and its vote, since most are only restarting. */
    private static final long ABSENCE_NANOS = SECONDS.toNanos(8);

    /** A process that was silent and came back may well do so again. */
    private static final long PROBATION_MICROS = SECONDS.toMicros(10);

    private static final long USUAL_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(20);
    private static final int FEW_MEMBERS = 32;
    private static final int MOST_GREET_MILLIS = 500;

    private final ClusterState state;
    private final CutTimes cuts;
    private final Map<String, Presence> heard = new LinkedHashMap<>();
    private final Map<String, Departure> departed = new HashMap<>();
    private final Map<String, NodeRecord.Drain> drains = new TreeMap<>();
    private final Set<String> leavers = new HashSet<>();
    private final Set<String> exiting = new HashSet<>();
    private final long startNanos;
    private final String leader;
    private final String formerLeader;
    private final long feedMicros;

    /** Silence counts from here at the earliest. */
    private long listeningNanos;

    private long reviewedNanos;

    /**
     * Starts to listen.
     *
     * @param formerLeader the leader whose silence caused this one's election, or empty */
    Roster(ClusterState state, CutTimes cuts, NodeSettings settings, String formerLeader, boolean cold, long nowNanos) {
        leader = settings.name();
        feedMicros = settings.feedMicros();
        this.state = state;
        this.cuts = cuts;
        this.formerLeader = formerLeader;
        startNanos = nowNanos;
        reviewedNanos = nowNanos;
        listeningNanos = nowNanos + (cold ? COLD_START_NANOS : 0);
    }

    /** Returns the sender's presence, or null if the heartbeat is too short to introduce it. */
    @Nullable
    Presence onHeartbeat(String node, Heartbeat beat, long nowNanos) {
        Presence before = heard.get(node);
        Presence presence = before;
        if (presence == null || presence.record.getPeer().getIncarnation() != beat.getIncarnation()) {
            if (!beat.hasNode()) {
                return null;
            }
            presence = new Presence(beat.getNode(), beat.getSentNanos());
            heard.put(node, presence);
        }
        // A node that cannot hear the leader is as absent as one that cannot be heard.
        long usualAgeNanos = patience().heartbeatNanos() + greetNanos();
        long heardNanos = nowNanos - Math.max(0, beat.getLeaderAgeNanos() - usualAgeNanos);
        // A process that has just restarted has yet to hear the leader, and is no more absent than the one before it.
        presence.heardNanos = before != null && before.heardNanos - heardNanos > 0 ? before.heardNanos : heardNanos;
        // A heartbeat that was long on its way may predate a partition. The bound is for an echo of another's clock.
        long roundTripNanos = Math.min(ABSENCE_NANOS, nowNanos - beat.getLeaderSentNanos() - beat.getLeaderAgeNanos());
        presence.contactNanos = presence.heardNanos - Math.max(0, Math.max(0, roundTripNanos) - timeoutNanos() / 8);
        // Reports that have queued for a busy leader do not show that their hosts are late.
        presence.onHeartbeat(beat, nowNanos, Math.max(0, roundTripNanos - USUAL_ROUND_TRIP_NANOS), cuts);
        return presence;
    }

    void drain(DrainRequest request) {
        state.members().forEach((name, member) -> {
            boolean named = request.getNode().equals(name)
                    || (!member.getApi().isEmpty() && request.getNode().equals(member.getApi()));
            boolean weaker = request.getBrief() && member.getDrain() == NodeRecord.Drain.FULL;
            if (named && request.getLast()) {
                exiting.add(name);
            } else if (named && weaker) {
                leavers.add(name);
            } else if (named) {
                NodeRecord.Drain drain = request.getBrief() ? NodeRecord.Drain.BRIEF : NodeRecord.Drain.FULL;
                drains.put(name, request.getUndo() ? NodeRecord.Drain.NONE : drain);
            }
        });
    }

    /** What has been heard from the process that is the member of this name. */
    @Nullable
    Presence of(String node) {
        Presence presence = heard.get(node);
        return presence != null && state.isMember(presence.record.getPeer()) ? presence : null;
    }

    /** What has been heard from the newest process of this name, member or not. */
    Optional<Presence> heardFrom(String node) {
        return Optional.ofNullable(heard.get(node));
    }

    boolean isLeader(NodeRecord member) {
        return Spread.name(member).equals(leader);
    }

    /** The members that have been heard from. */
    List<Presence> present() {
        return heard.values().stream()
                .filter(presence -> state.isMember(presence.record.getPeer()))
                .toList();
    }

    /** The members' region hosts that have a ready region. */
    List<Presence.Host> workingHosts() {
        return present().stream()
                .flatMap(member -> member.hosts.values().stream())
                .filter(host -> host.report().getSnapshot() != 0)
                .toList();
    }

    /** The members whose copies of the shard are up to date. */
    List<Presence> followers(ShardRecord shard) {
        return shard.getShard().getReplicasList().stream()
                .map(this::of)
                .filter(presence -> presence != null && presence.follows(shard))
                .toList();
    }

    /** Whether the leader is still waiting for members that it has never heard from. */
    boolean gathering(long nowNanos) {
        return nowNanos - listeningNanos < 0
                && state.members().keySet().stream().anyMatch(node -> of(node) == null);
    }

    /** The last record of a node that was removed so lately that it should keep its place. */
    Optional<NodeRecord> expectedBack(String node, long nowNanos) {
        Departure departure = departed.get(node);
        if (departure == null) {
            NodeRecord.Builder unknown = NodeRecord.newBuilder().setMachine(node);
            unknown.getPeerBuilder().setNode(node);
            departure = new Departure(unknown.build(), startNanos);
        }
        return nowNanos - departure.atNanos < ABSENCE_NANOS ? Optional.of(departure.record) : Optional.empty();
    }

    long timeoutNanos() {
        return patience().timeoutNanos();
    }

    Patience patience() {
        return new Patience(crowd(), feedMicros);
    }

    /** A member that gets no cuts hears this often that the leader is there: at each heartbeat in a small cluster. */
    long greetNanos() {
        return MILLISECONDS.toNanos(Math.min(MOST_GREET_MILLIS, Math.max(0, crowd() - FEW_MEMBERS)));
    }

    /** Counts those that wait to be admitted too, or their heartbeats could keep the leader from admitting them. */
    private int crowd() {
        return Math.max(state.members().size(), heard.size());
    }

    /** How long ago the leader was last in touch with a majority. Only meaningful while {@link #hearsMajority}. */
    long majorityAgeNanos(long nowNanos) {
        List<String> counted = counted(nowNanos);
        return counted.stream()
                .filter(heard::containsKey)
                .mapToLong(member -> nowNanos - Objects.requireNonNull(heard.get(member)).contactNanos)
                .sorted()
                .skip(counted.size() / 2)
                .findFirst()
                .orElse(0);
    }

    /** Whether the leader may cut. A call also tells that the leader's own thread is running. */
    boolean hearsMajority(long nowNanos) {
        boolean majority = mostAreHeard(nowNanos);
        boolean stalled = nowNanos - reviewedNanos > timeoutNanos() / 2;
        // Once all members are back, a cold start is no more reason to bear with one that falls silent.
        if (nowNanos - listeningNanos >= 0 ? !majority || stalled : !gathering(nowNanos)) {
            listeningNanos = nowNanos;
        }
        reviewedNanos = nowNanos;
        return majority;
    }

    private boolean mostAreHeard(long nowNanos) {
        long windowNanos = timeoutNanos();
        int count = 0;
        List<String> counted = counted(nowNanos);
        for (String member : counted) {
            Presence presence = heard.get(member);
            count += presence != null && nowNanos - presence.heardNanos <= windowNanos ? 1 : 0;
        }
        return counted.isEmpty() || 2 * count > counted.size();
    }

    /** The nodes of which a majority is needed. Those that wait count too, since only a majority can admit them. */
    private List<String> counted(long nowNanos) {
        Stream<String> members = state.members().values().stream()
                .filter(member -> !member.getLeaving())
                .map(Spread::name);
        Stream<String> waiting = heard.entrySet().stream()
                .filter(node ->
                        !state.hasMember(node.getKey()) && nowNanos - node.getValue().heardNanos < timeoutNanos())
                .map(Map.Entry::getKey);
        return Stream.concat(members, waiting).toList();
    }

    /** Admits new processes, removes the overdue ones, and records drains. */
    void plan(Reconfiguration.Builder change, Set<String> overdue, long nowNanos) {
        state.members().forEach((name, member) -> {
            NodeRecord.Drain drain = drains.getOrDefault(name, member.getDrain());
            if (overdue.contains(name)) {
                LOG.warn("Removing {}, which has been silent for {} ms", name, silentNanos(name, nowNanos) / 1_000_000);
                change.addRemoved(name);
                departed.put(name, new Departure(member, nowNanos));
                heard.remove(name);
            } else if (drain != member.getDrain()) {
                LOG.info("Setting the drain of {} to {}", name, drain);
                change.addJoined(
                        member.toBuilder().setDrain(drain).setLeaving(false).setExiting(false));
            } else {
                // A drained node may say both within one round.
                boolean leaves = leavers.contains(name) && !member.getLeaving();
                boolean exits = exiting.contains(name) && drain != NodeRecord.Drain.NONE && !member.getExiting();
                if (leaves || exits) {
                    change.addJoined(stopping(member, leaves, exits));
                }
            }
        });
        drains.clear();
        leavers.clear();
        exiting.clear();
        for (Presence presence : heard.values()) {
            if (!state.isMember(presence.record.getPeer()) && nowNanos - presence.heardNanos < timeoutNanos()) {
                change.addJoined(admit(presence.record).toBuilder().setAdmission(state.version() + 1));
            }
        }
    }

    private static NodeRecord.Builder stopping(NodeRecord member, boolean leaves, boolean exits) {
        NodeRecord.Builder record = member.toBuilder();
        if (leaves) {
            LOG.info("{} is drained and stops, so it no longer counts towards a majority", Spread.name(member));
            record.setLeaving(true);
        }
        return exits ? record.setExiting(true).setDuty(NodeRecord.Duty.STANDBY) : record;
    }

    private NodeRecord admit(NodeRecord node) {
        Departure before = departed.get(node.getPeer().getNode());
        if (before == null || !before.record.getPeer().equals(node.getPeer())) {
            LOG.info("Admitting {}", node.getPeer().getNode());
            return node;
        }
        LOG.info("Admitting {} again, after its silence", node.getPeer().getNode());
        return before.record.toBuilder()
                .setSlowUntil(state.snapshot() + PROBATION_MICROS)
                .build();
    }

    long silentNanos(String node, long nowNanos) {
        Presence presence = heard.get(node);
        long listened = nowNanos - listeningNanos;
        if (presence != null) {
            return Math.min(listened, nowNanos - presence.heardNanos);
        }
        // The election has already waited for the former leader.
        return node.equals(formerLeader) ? listened + timeoutNanos() * 3 / 4 : listened;
    }

    private record Departure(NodeRecord record, long atNanos) {}
}
