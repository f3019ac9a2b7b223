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

    private static final double SHRINK_BELOW_LOAD = 0.25;

    /** Long enough for clients to learn of a change and move their queries. */
    private static final long SETTLE_NANOS = SECONDS.toNanos(10);

    private final ClusterState state;
    private final Roster roster;
    private final Map<Peer, Long> listedNanos = new HashMap<>();
    private final long startNanos;
    private final GatewayLoad load;
    private int count;
    private long resizedNanos;

    Gateways(ClusterState state, Roster roster, long nowNanos) {
        this.state = state;
        this.roster = roster;
        load = new GatewayLoad(state, roster);
        count = Math.max(LEAST, listed().size());
        startNanos = nowNanos;
        resizedNanos = nowNanos;
    }

    /** Whether the node takes writes and queries. */
    static boolean serves(NodeRecord node) {
        return !node.getApi().isEmpty() && node.getDuty() != Duty.STANDBY;
    }

    /** Lets a new process start on standby if it waits for its turn, or if the cluster has enough gateways. */
    void admit(Reconfiguration.Builder change) {
        if (change.getJoinedCount() == 0) {
            return;
        }
        int able = able().size();
        for (NodeRecord.Builder node : change.getJoinedBuilderList()) {
            NodeRecord before = state.members().get(node.getPeer().getNode());
            // One that returns after a silence is on probation, and may still have its clients.
            boolean cold = node.getWaiting() && node.getSlowUntil() == 0;
            if (state.isMember(node.getPeer()) || node.getApi().isEmpty()) {
                continue;
            }
            // After a restart of all nodes, each succeeds a member, and only the gateways' successors may serve.
            boolean spare = before == null ? ++able > ALL_UP_TO : able > ALL_UP_TO && !serves(before);
            if ((spare && node.getHosts() > 0) || (before == null && cold)) {
                node.setDuty(Duty.STANDBY);
            }
        }
    }

    /** Returns whether it makes a gateway of a node that stood by. */
    boolean plan(Reconfiguration.Builder change, List<String> voters, long nowNanos) {
        Map<Peer, NodeRecord> changed = new HashMap<>();
        change.getJoinedList().forEach(node -> changed.put(node.getPeer(), node));
        List<NodeRecord> able = able().stream()
                .map(node -> changed.getOrDefault(node.getPeer(), node))
                .toList();
        List<NodeRecord> pinned = able.stream().filter(Gateways::isPinned).toList();
        List<String> wanted;
        if (able.size() <= ALL_UP_TO) {
            wanted = withoutSlow(able);
        } else if (Spread.machines(pinned) >= 3) {
            wanted = withoutSlow(pinned);
        } else {
            resize(able.size(), voters, nowNanos);
            wanted = pick(able, voters);
        }
        listedNanos.keySet().removeIf(peer -> !state.isMember(peer));
        boolean served = listed().stream().anyMatch(node -> node.getDrain() == NodeRecord.Drain.NONE);
        boolean enlisted = false;
        for (NodeRecord node : able) {
            if (served && node.getWaiting() && node.getDuty() == Duty.STANDBY) {
                continue;
            }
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
                enlisted |= !serves(node);
            }
        }
        return enlisted;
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
        boolean choosy = state.members().size() >= Spread.MEMBERS_TO_BE_CHOOSY;
        List<NodeRecord> fit =
                able.stream().filter(node -> !state.isResting(node)).toList();
        var busier = state.centralNodes(List.of());
        return Spread.names(Spread.pick(
                fit.isEmpty() ? able : fit,
                count,
                Comparator.<NodeRecord, Boolean>comparing(node -> !isPinned(node))
                        .thenComparing(node -> choosy && roster.isLeader(node) && !serves(node))
                        .thenComparingInt(node -> choosy ? -node.getHosts() : 0)
                        // A voter has less to do than a ledger node, unless it leads.
                        .thenComparing(node -> choosy && busier.contains(Spread.name(node)) && !serves(node))
                        .thenComparing(node -> choosy && roster.isLeader(node))
                        .thenComparing(node -> choosy && voters.contains(Spread.name(node)))
                        .thenComparing(NodeRecord::getDuty)
                        .thenComparing(
                                node -> busier.contains(Spread.name(node)) || voters.contains(Spread.name(node)))));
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

    private void resize(int able, List<String> voters, long nowNanos) {
        List<NodeRecord> listed = listed();
        double now = load.measure(listed, nowNanos);
        if (nowNanos - resizedNanos > SETTLE_NANOS) {
            resizedNanos = nowNanos;
            if (now > 1) {
                count = Math.min(able, Growth.next(count, listed, voters, state));
                // New gateways seem busy while they compile their code.
                resizedNanos += SETTLE_NANOS;
            } else if (now < SHRINK_BELOW_LOAD) {
                count = Math.max(LEAST, count - 1);
            }
        }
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
