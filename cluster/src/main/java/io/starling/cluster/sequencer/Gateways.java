package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.NodeRecord.Duty;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the gateways among the nodes that have a public port. Each gateway gets every cut and the whole map, and hears
 * from every region host, so their number follows the load and not the size of the cluster.
 */
final class Gateways {
    private static final Logger LOG = LoggerFactory.getLogger(Gateways.class);
    private static final int ALL_UP_TO = 8;
    private static final int LEAST = 6;
    private static final int MEMBERS_TO_BE_CHOOSY = 24;
    private static final double FULL_AT_BUSY = 0.35;
    private static final double SHRINK_BELOW_FILL = 0.3;

    /** Long enough for clients to learn of a change and move their queries. */
    private static final long SETTLE_NANOS = SECONDS.toNanos(10);

    private record Reading(long cpuMicros, long atNanos) {}

    private final ClusterState state;
    private final Roster roster;
    private final Map<Peer, Long> listedNanos = new HashMap<>();
    private final long startNanos;
    private Map<Peer, Reading> readings = new HashMap<>();
    private int count;
    private long resizedNanos;

    Gateways(ClusterState state, Roster roster, long nowNanos) {
        this.state = state;
        this.roster = roster;
        count = Math.max(LEAST, listed().size());
        startNanos = nowNanos;
        resizedNanos = nowNanos;
    }

    /** Whether the node takes writes and queries. */
    static boolean serves(NodeRecord node) {
        return !node.getApi().isEmpty() && node.getDuty() != Duty.STANDBY;
    }

    /** Lets the newcomers to a cluster that has enough gateways start on standby. */
    void admit(Reconfiguration.Builder change) {
        if (change.getJoinedCount() == 0) {
            return;
        }
        int able = able().size();
        for (NodeRecord.Builder node : change.getJoinedBuilderList()) {
            boolean newcomer = !state.members().containsKey(node.getPeer().getNode());
            if (newcomer && !node.getApi().isEmpty() && ++able > ALL_UP_TO && node.getHosts() > 0) {
                node.setDuty(Duty.STANDBY);
            }
        }
    }

    void plan(Reconfiguration.Builder change, List<String> voters, long nowNanos) {
        List<NodeRecord> able = able();
        List<NodeRecord> pinned = able.stream().filter(Gateways::isPinned).toList();
        List<String> wanted;
        if (able.size() <= ALL_UP_TO) {
            wanted = withoutSlow(able);
        } else if (Spread.machines(pinned) >= 3) {
            wanted = withoutSlow(pinned);
        } else {
            resize(able.size(), nowNanos);
            wanted = pick(able, voters);
        }
        listedNanos.keySet().removeIf(peer -> !state.isMember(peer));
        for (NodeRecord node : able) {
            Duty duty = wanted.contains(Spread.name(node))
                    ? Duty.LISTED
                    : able.size() > ALL_UP_TO && mayStandBy(node, nowNanos) ? Duty.STANDBY : Duty.UNLISTED;
            if (node.getDuty() == Duty.LISTED) {
                listedNanos.put(node.getPeer(), nowNanos);
            }
            if (duty != node.getDuty()) {
                LOG.info("Setting the gateway duty of {} to {}", Spread.name(node), duty);
                // While it stood by, the others were told that none of its open writes would ever apply.
                long admission = serves(node) ? node.getAdmission() : state.version() + 1;
                change.addJoined(node.toBuilder().setDuty(duty).setAdmission(admission));
            }
        }
    }

    /** A node with a public port and no regions is there to be a gateway. */
    private static boolean isPinned(NodeRecord node) {
        return node.getHosts() == 0;
    }

    /** Nobody takes the place of these, so only a quarter are spared, or the rest might become slow in turn. */
    private List<String> withoutSlow(List<NodeRecord> nodes) {
        List<NodeRecord> spared = nodes.stream()
                .filter(node -> node.getSlowUntil() > state.snapshot())
                .sorted(Comparator.comparing(node -> node.getDuty() == Duty.LISTED))
                .limit(nodes.size() / 4)
                .toList();
        return Spread.names(
                nodes.stream().filter(node -> !spared.contains(node)).toList());
    }

    private List<String> pick(List<NodeRecord> able, List<String> voters) {
        // Clients must move their queries, so only a cluster with nodes to spare leaves a gateway for a better one.
        boolean choosy = state.members().size() >= MEMBERS_TO_BE_CHOOSY;
        List<NodeRecord> fit =
                able.stream().filter(node -> !state.isResting(node)).toList();
        var central = state.centralNodes(voters);
        return Spread.names(Spread.pick(
                fit.isEmpty() ? able : fit,
                count,
                Comparator.<NodeRecord, Boolean>comparing(node -> !isPinned(node))
                        .thenComparing(node -> choosy && voters.contains(Spread.name(node)))
                        .thenComparingInt(node -> choosy ? -node.getHosts() : 0)
                        .thenComparing(NodeRecord::getDuty)
                        .thenComparing(node -> central.contains(Spread.name(node)))));
    }

    /** A subscriber that stays although it was pointed elsewhere keeps its gateway. */
    private boolean mayStandBy(NodeRecord node, long nowNanos) {
        if (node.getDuty() != Duty.UNLISTED || isPinned(node)) {
            return node.getDuty() == Duty.STANDBY;
        }
        Presence presence = roster.of(Spread.name(node));
        return presence != null
                && presence.vitals.getGateway().getStreams() == 0
                && nowNanos - listedNanos.getOrDefault(node.getPeer(), startNanos) > SETTLE_NANOS;
    }

    private void resize(int able, long nowNanos) {
        if (nowNanos - resizedNanos < SETTLE_NANOS) {
            return;
        }
        resizedNanos = nowNanos;
        Map<Peer, Reading> before = readings;
        readings = new HashMap<>();
        double fill = 0;
        for (NodeRecord node : listed()) {
            Presence presence = roster.of(Spread.name(node));
            if (presence != null) {
                var reading = new Reading(presence.vitals.getCpuMicros(), nowNanos);
                readings.put(node.getPeer(), reading);
                fill += fill(presence, before.get(node.getPeer()), reading) / count;
            }
        }
        if (fill > 1) {
            count = Math.min(able, RegionDraft.grown(count, state));
        } else if (fill < SHRINK_BELOW_FILL) {
            count = Math.max(LEAST, count - 1);
        }
    }

    /** A gateway is full when its query thread is a third busy, or it uses as many cores as it has threads for regions. */
    private static double fill(Presence presence, @Nullable Reading before, Reading now) {
        double cores = before == null || isPinned(presence.record)
                ? 0
                : 1e3 * (now.cpuMicros - before.cpuMicros) / (now.atNanos - before.atNanos);
        return Math.max(
                presence.vitals.getGateway().getBusy() / FULL_AT_BUSY, cores / Math.max(1, presence.record.getHosts()));
    }

    private List<NodeRecord> able() {
        return state.members().values().stream()
                .filter(node -> !node.getApi().isEmpty() && !node.getExiting())
                .toList();
    }

    private List<NodeRecord> listed() {
        return able().stream().filter(node -> node.getDuty() == Duty.LISTED).toList();
    }
}
