package io.starling.cluster.manager.roles;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.manager.members.Flaps;
import io.starling.cluster.manager.members.Laggards;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.members.Shortages;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.NodeRecord.Duty;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the gateways among the nodes that have a port. */
public final class Gateways {
    private static final Logger LOG = LoggerFactory.getLogger(Gateways.class);

    static final int LEAST = 8;
    private static final double SHARE = 1.0 / 3;
    /** Of its busiest actor for queries. */
    private static final double MOST_BUSY = 0.45;

    /** For every two cores, which is one thread for regions. */
    private static final double MOST_WRITES_PER_SECOND = 450_000;

    /** A gateway that is no longer listed stands by once it has had no client for this long. */
    private static final long UNUSED_NANOS = SECONDS.toNanos(10);

    /**
     * A new node first compiles the code for its copies and regions, which have others to stand in for them. All results would
     * wait for a gateway that did so at the same time.
     */
    private static final long ARRIVAL_NANOS = SECONDS.toNanos(12);

    /** At each gateway. Code that is not compiled keeps up with fewer. */
    private static final double COLD_WRITES_PER_SECOND = 20_000;

    private final Configuration configuration;
    private final Roll roll;
    private final Laggards laggards;
    private final Flaps flaps;
    private final Headcount headcount;
    private final Map<Peer, Long> usedNanos = new HashMap<>();
    /** When the nodes joined that did so lately, and under load. */
    private final Map<Peer, Long> arrivedNanos = new HashMap<>();

    private int needed;
    private int count;

    public Gateways(Configuration configuration, Roll roll, Laggards laggards, Flaps flaps, long nowNanos) {
        this.laggards = laggards;
        this.flaps = flaps;
        this.configuration = configuration;
        this.roll = roll;
        headcount = new Headcount(configuration, LEAST, SHARE, nowNanos);
        count = Math.max(LEAST, listed().size());
    }

    /** A new process has the duty of the one before it. A new node stands by if there are enough gateways. */
    public void admit(Reconfiguration.Builder change, long nowNanos) {
        int listed = listed().size();
        for (NodeRecord.Builder node : change.getJoinedBuilderList()) {
            NodeRecord before = configuration.member(node.getPeer().getNode());
            if (before != null && !before.getApi().isEmpty() && !configuration.isMember(node.getPeer())) {
                node.setDuty(before.getDuty());
            } else if (!configuration.isMember(node.getPeer()) && !node.getApi().isEmpty() && node.getHosts() > 0) {
                boolean waits = needsWarmCode();
                if (waits) {
                    arrivedNanos.put(node.getPeer(), nowNanos);
                }
                node.setDuty(listed++ >= count ? Duty.STANDBY : waits ? Duty.UNLISTED : Duty.LISTED);
            }
            if ((node.getCatchingUp() || node.getHealth() == NodeRecord.Health.SLOW)
                    && node.getDuty() == Duty.LISTED
                    && !node.getApi().isEmpty()
                    && !configuration.isMember(node.getPeer())) {
                node.setDuty(Duty.UNLISTED);
            }
        }
    }

    /** Whether the load is heavy, and enough gateways can carry it meanwhile. */
    private boolean needsWarmCode() {
        return listed().stream()
                        .filter(node -> beatOf(node).getWrites().getPerSecond() > COLD_WRITES_PER_SECOND)
                        .count()
                >= 3;
    }

    private boolean isArriving(NodeRecord node) {
        return arrivedNanos.containsKey(node.getPeer());
    }

    public void plan(Reconfiguration.Builder change, Situation situation) {
        long nowNanos = situation.nowNanos();
        List<NodeRecord> able = configuration.members().stream()
                .filter(node -> !node.getApi().isEmpty())
                .toList();
        arrivedNanos.values().removeIf(nanos -> nowNanos - nanos > ARRIVAL_NANOS);
        List<String> wanted = Spread.names(wanted(able, situation));
        usedNanos.keySet().removeIf(peer -> !configuration.isMember(peer));
        for (NodeRecord node : able) {
            Duty duty = wanted.contains(Configuration.name(node))
                    ? Duty.LISTED
                    : mayStandBy(node, wanted.size() >= count, nowNanos) ? Duty.STANDBY : Duty.UNLISTED;
            if (duty != node.getDuty()) {
                LOG.info("Setting the gateway duty of {} to {}", Configuration.name(node), duty);
                change.addJoined(node.toBuilder().setDuty(duty));
            }
        }
    }

    /** Nodes with a port and no regions are there to be gateways, and are used alone once they are on three machines. */
    private List<NodeRecord> wanted(List<NodeRecord> able, Situation situation) {
        List<NodeRecord> fit = able.stream()
                .filter(node -> Spread.isFit(node) && !node.getCatchingUp() && !laggards.rests(node))
                .filter(node -> !isArriving(node) && !node.getWithdrawn())
                .toList();
        List<NodeRecord> pinned =
                fit.stream().filter(node -> node.getHosts() == 0).toList();
        if (Spread.count(pinned, NodeRecord::getMachine) >= 3) {
            return pinned;
        }
        if (needed == 0) {
            // Only the gateways beyond those that there would be anyway show what the load has asked of an earlier
            // leader.
            needed = count > headcount.widen(LEAST, 1, listed(), fit, situation) ? count : LEAST;
        }
        boolean othersHaveTime = new Leisure(configuration, roll).ofOthers(fit, listed());
        needed = headcount.review(needed, 1, listed(), fit, node -> load(node, othersHaveTime), false, situation);
        count = headcount.widen(needed, 1, listed(), fit, situation);
        return Spread.pick(
                fit.isEmpty() ? able : fit,
                seats(),
                node -> Spread.Fitness.FIT,
                seats() < count ? Spread.names(listed()) : situation.kept(Spread.names(listed())),
                Spread.LARGEST
                        .thenComparing(NodeRecord::getDuty)
                        .thenComparing(Spread.among(configuration.keepers()).reversed())
                        .thenComparing(situation.votersLast()));
    }

    /** A gateway that is silent, restarts or rests keeps its seat, since a new one is cold and has regions to give away. */
    private int seats() {
        long away = configuration.gateways().stream()
                .filter(node -> !flaps.includes(node))
                .filter(node -> node.getHealth() == NodeRecord.Health.SILENT
                        || node.getDrain() == NodeRecord.Drain.BRIEF
                        || node.getCatchingUp()
                        || isArriving(node)
                        || (laggards.rests(node) && !laggards.keepsLagging(node)))
                .count();
        long serving = listed().stream()
                .filter(node -> Spread.isFit(node) && !laggards.rests(node))
                .count();
        return (int) Math.max(Math.max(count - away, count / 2), Math.min(count, serving));
    }

    private double load(NodeRecord node, boolean othersHaveTime) {
        Heartbeat beat = beatOf(node);
        double ofTime = Math.max(
                beat.getVitals().getGateway().getBusy() / MOST_BUSY,
                beat.getWrites().getPerSecond() / (MOST_WRITES_PER_SECOND * Math.max(1, node.getHosts())));
        return Math.max(Headcount.ofFull(Shortages.hasFullLink(beat)), Headcount.ofTime(ofTime, othersHaveTime));
    }

    private boolean mayStandBy(NodeRecord node, boolean enoughOthers, long nowNanos) {
        Heartbeat beat = beatOf(node);
        if (node.getDuty() == Duty.STANDBY) {
            usedNanos.remove(node.getPeer());
            return true;
        } else if (node.getDuty() == Duty.LISTED
                || isArriving(node)
                || beat.getVitals().getGateway().getStreams() > 0
                || beat.getWrites().getPerSecond() > 0) {
            usedNanos.put(node.getPeer(), nowNanos);
        }
        return enoughOthers
                && node.getHosts() > 0
                && nowNanos - usedNanos.computeIfAbsent(node.getPeer(), peer -> nowNanos) > UNUSED_NANOS;
    }

    private Heartbeat beatOf(NodeRecord node) {
        return roll.of(node).map(contact -> contact.beat()).orElse(Heartbeat.getDefaultInstance());
    }

    private List<NodeRecord> listed() {
        return configuration.gateways().stream()
                .filter(node -> node.getDuty() == Duty.LISTED)
                .toList();
    }
}
