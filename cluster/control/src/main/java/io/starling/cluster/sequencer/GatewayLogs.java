package io.starling.cluster.sequencer;

import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.tickets.Speakers;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.ClearNotice;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.WriterRecord;
import io.starling.model.Invariant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, advances and seals the gateways' logs, and proves from their beats up to when all writes are settled.
 *
 * <p>The proof waits for every open log. A gateway that {@linkplain Progress trails} the others, in hearing the cuts
 * or in getting its batches stored, has its log sealed. The next one that it opens takes no live write from before that
 * moment. So nobody waits long for it, and a false alarm costs only its own writes of that moment. {@link Mercy} says
 * when a seal would keep nothing fresh.
 */
final class GatewayLogs {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayLogs.class);

    private final ClusterState state;
    private final LedgerDisks disks;
    private final RandomGenerator random;
    private final Map<String, Gateway> gateways = new HashMap<>();

    private final String lostLeader;
    private OptionalLong firstCutNanos = OptionalLong.empty();
    private OptionalLong overloadedNanos = OptionalLong.empty();

    GatewayLogs(ClusterState state, LedgerDisks disks, RandomGenerator random, String lostLeader, long nowNanos) {
        this.lostLeader = lostLeader;
        this.state = state;
        this.disks = disks;
        this.random = random;
        onReconfigured(nowNanos);
    }

    void onReconfigured(long nowNanos) {
        Map<String, Gateway> before = new HashMap<>(gateways);
        gateways.clear();
        for (NodeRecord node : state.configuration().gateways()) {
            Gateway known = before.get(Configuration.name(node));
            long incarnation = node.getPeer().getIncarnation();
            gateways.put(
                    Configuration.name(node),
                    known != null && known.incarnation == incarnation
                            ? known
                            : new Gateway(incarnation, state.commit().getSettled(), nowNanos));
        }
        findLogs();
    }

    /** Takes the word of a member. */
    void onBeat(String node, Beat beat, long nowNanos) {
        Gateway gateway = gateways.get(node);
        if (gateway != null) {
            gateway.onBeat(beat, nowNanos);
        }
    }

    /** A word has come straight from this node, so its link to the leader works. */
    void onSpoken(String node, long nowNanos) {
        Gateway gateway = gateways.get(node);
        if (gateway != null) {
            gateway.mercy.onHeard(nowNanos);
        }
    }

    /** A cut has been sent to every gateway. */
    void onPublished() {
        gateways.values().forEach(Gateway::onPublished);
    }

    /** Whether it gets no log for as long as it stays so late. */
    boolean keepsTrailing(String node) {
        Gateway gateway = gateways.get(node);
        return gateway != null && gateway.hearing.keepsTrailing();
    }

    /** If a cut now would commit a batch, open a log or pass a barrier: when the newest beat that it serves arrived. */
    OptionalLong readyNanos(long nowNanos) {
        OptionalLong newest = OptionalLong.empty();
        for (Gateway gateway : gateways.values()) {
            OptionalLong own = gateway.readyNanos(durableLength(gateway.log), nowNanos);
            if (own.isPresent() && (newest.isEmpty() || own.getAsLong() - newest.getAsLong() > 0)) {
                newest = own;
            }
        }
        return newest;
    }

    /** Whether the round that began at this time waits for no gateway. */
    boolean areAllIn(long startNanos, long roundNanos) {
        for (Gateway gateway : gateways.values()) {
            if (gateway.log != null
                    && !gateway.log.getSealed()
                    && gateway.isAwaited(durableLength(gateway.log), startNanos, roundNanos)) {
                return false;
            }
        }
        return true;
    }

    /** Whether an open log and the newest beat of its gateway, which must follow the cuts, pass the test. */
    boolean anyOpen(long wayNanos, BiPredicate<WriterRecord, Beat> test) {
        for (WriterRecord log : state.commit().getWritersList()) {
            Gateway gateway = gateways.get(log.getNode());
            Beat beat = gateway == null || log.getSealed() || gateway.hearing.isLate(wayNanos) ? null : gateway.beat();
            if (beat != null && test.test(log, beat)) {
                return true;
            }
        }
        return false;
    }

    boolean areWatched() {
        for (Gateway gateway : gateways.values()) {
            Beat beat = gateway.beat();
            if (beat != null && beat.getWatched()) {
                return true;
            }
        }
        return false;
    }

    List<String> trailing() {
        return gateways.keySet().stream().filter(this::keepsTrailing).sorted().toList();
    }

    /** Those that keep hearing the cuts, and no later than the others. */
    List<String> following(long nowNanos) {
        return gateways.entrySet().stream()
                .filter(each -> each.getValue().hearing.moves(nowNanos)
                        && !each.getValue().hearing.trails())
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    /** Those whose {@link Drag} stands out, the worst first. */
    List<String> lagging() {
        long usualNanos = Drag.usualNanos(gateways.values());
        return gateways.entrySet().stream()
                .filter(each -> each.getValue().drag.standsOut(usualNanos))
                .sorted(Comparator.comparingLong(each -> -each.getValue().drag.nanos()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** When {@link Drag#areOverloaded} last held. */
    OptionalLong overloadedNanos() {
        return overloadedNanos;
    }

    boolean hasHeardFrom(String node) {
        Gateway gateway = gateways.get(node);
        return gateway != null && gateway.beat() != null;
    }

    /** When a beat was sent, by its gateway's clock, and for how long it had been here when a cut was proposed. */
    record Asked(Beat beat, long ageNanos) {}

    /** By gateway, the newest beat that has arrived. The cut that is being proposed answers those. */
    Map<String, Asked> takeAsked(long nowNanos) {
        Map<String, Asked> asked = new HashMap<>();
        gateways.forEach((node, gateway) -> {
            Beat beat = gateway.beat();
            if (beat != null) {
                asked.put(node, new Asked(beat, nowNanos - gateway.beatNanos()));
                gateway.onProposed();
            }
        });
        return asked;
    }

    /** The log of the process that is the gateway of this name, if it has had one. */
    @Nullable
    WriterRecord logOf(String node) {
        Gateway gateway = gateways.get(node);
        return gateway == null ? null : gateway.log;
    }

    private void findLogs() {
        gateways.values().forEach(gateway -> gateway.log = null);
        for (WriterRecord log : state.commit().getWritersList()) {
            Gateway gateway = gateways.get(log.getNode());
            if (gateway != null && gateway.log == null && log.getIncarnation() == gateway.incarnation) {
                gateway.log = log;
            }
        }
    }

    /** Adds the logs and the settled snapshot. The logs of processes that are no gateways any more end by omission. */
    void plan(
            Commit.Builder commit,
            Speakers speakers,
            ClearNotice clear,
            long snapshot,
            long roundNanos,
            long nowNanos) {
        compare(snapshot, roundNanos, nowNanos);
        if (commit.getClear().getForgottenNanos() == 0) { // After a crash of all nodes, no gateway is to blame.
            weigh(speakers, snapshot, nowNanos);
        }
        boolean staleAnyway = speakers.leaveNothingFresh(clear);
        long settled = state.snapshot();
        for (NodeRecord member : state.configuration().gateways()) {
            String node = Configuration.name(member);
            Gateway gateway = gateways.get(node);
            WriterRecord log = logOf(node);
            if (gateway == null) {
                continue;
            }
            gateway.mercy.onCut(staleAnyway, nowNanos);
            if (gateway.wantsNewLog()) {
                commit.addWritersBuilder()
                        .setId(random.nextLong() | 1)
                        .setNode(node)
                        .setIncarnation(gateway.incarnation)
                        .setOpened(state.number() + 1);
            } else if (log != null && !log.getSealed()) {
                long length = mayGrow(log, gateway, snapshot)
                        ? disks.durableLength(log.getId(), log.getLength())
                        : log.getLength();
                if (gateway.isWithdrawn()) {
                    commit.addWriters(log.toBuilder().setSealed(true));
                } else if (!gateway.mercy.spares(staleAnyway, speakers.sitsOnWrites(member), nowNanos)
                        && (gateway.hearing.trails() || gateway.storing.trails())) {
                    LOG.info(
                            "Sealing the log of {}, which does not {}",
                            node,
                            gateway.hearing.trails() ? "follow the cuts" : "reach the ledger");
                    commit.addWriters(log.toBuilder().setSealed(true));
                } else {
                    commit.addWriters(log.toBuilder().setLength(length));
                    settled = Math.min(settled, gateway.settledAt(log.getId(), length));
                }
            } else if (log != null) {
                commit.addWriters(log);
            }
        }
        commit.setSettled(Math.max(settled, state.commit().getSettled()));
        for (WriterRecord.Builder log : commit.getWritersBuilderList()) {
            if (log.getOpened() > state.number()) {
                log.setFloor(commit.getSettled());
            }
            Invariant.check(
                    state.configuration().isMember(log.getNode(), log.getIncarnation()),
                    "The log of %s would outlive its process",
                    log.getNode());
        }
    }

    /** Follows each cut. */
    void onCommitted() {
        findLogs();
        gateways.values().forEach(Gateway::onCommitted);
    }

    private void compare(long snapshot, long roundNanos, long nowNanos) {
        List<Progress> hearing = new ArrayList<>();
        List<Progress> storing = new ArrayList<>();
        gateways.forEach((node, gateway) -> {
            hearing.add(gateway.hearing);
            if (gateway.onDurable(durableLength(gateway.log), nowNanos)) {
                storing.add(gateway.storing);
            }
        });
        if (hearing.size() == 1) {
            hearing.add(new Progress(state.snapshot(), nowNanos)); // The cutter itself.
        }
        Progress.compare(hearing, snapshot, roundNanos, nowNanos);
        Progress.compare(storing, snapshot, roundNanos, nowNanos);
        // An election has made all late, and gives them a rush of work. Only its cause is blamed for that.
        firstCutNanos = OptionalLong.of(firstCutNanos.orElse(nowNanos));
        if (nowNanos - firstCutNanos.getAsLong() < Progress.PATIENCE_NANOS) {
            gateways.forEach((node, gateway) -> {
                if (!node.equals(lostLeader) && (gateway.beat() != null || !isNearLostLeader(node))) {
                    gateway.hearing.excuse(nowNanos);
                    gateway.storing.excuse(nowNanos);
                }
            });
        }
    }

    /** All hear the cuts, but the time that writes take can be compared only among those that have some. */
    private void weigh(Speakers speakers, long snapshot, long nowNanos) {
        List<Gateway> writing = new ArrayList<>();
        for (NodeRecord member : state.configuration().gateways()) {
            Gateway gateway = gateways.get(Configuration.name(member));
            if (gateway != null) {
                gateway.openNanos = speakers.openNanos(member, snapshot, nowNanos);
                if (gateway.openNanos > 0) {
                    writing.add(gateway);
                }
            }
        }
        Drag.compare(List.copyOf(gateways.values()), gateway -> gateway.hearing.behindNanos());
        Drag.compare(writing, gateway -> gateway.openNanos);
        if (Drag.areOverloaded(writing)) {
            overloadedNanos = OptionalLong.of(nowNanos);
        }
        gateways.values().forEach(gateway -> gateway.drag.count(gateway.hearing.moves(nowNanos), nowNanos));
    }

    private boolean isNearLostLeader(String node) {
        NodeRecord one = state.configuration().member(node);
        NodeRecord lost = state.configuration().member(lostLeader);
        return one != null
                && lost != null
                && Stream.of(Place.values())
                        .anyMatch(place -> place.of(one).equals(place.of(lost))
                                && place.spanOf(state.configuration().gateways()) > 1);
    }

    /** It is 0 unless the log is open. */
    private long durableLength(@Nullable WriterRecord log) {
        return log == null || log.getSealed() ? 0 : disks.durableLength(log.getId(), log.getLength());
    }

    /**
     * A gateway that gives its log up tells its callers the last snapshot at which their writes may apply. That holds for a
     * leader that has had no beat too, since nothing is settled past what the gateway of an open log has heard of.
     */
    private boolean mayGrow(WriterRecord log, Gateway gateway, long snapshot) {
        return snapshot
                <= Snapshots.lastForBatch(
                        Math.max(gateway.heardWith(log.getId()), state.commit().getSettled()));
    }
}
