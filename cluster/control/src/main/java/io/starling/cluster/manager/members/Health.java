package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Silences;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the members that are silent, short of CPU or badly connected, by comparing each with the others. Subscribers have
 * long been served by others when it does, so it can take its time: all that follows is that such a node gets no duties.
 */
final class Health {
    static final long SILENT_NANOS = Silences.MEMBER_NANOS;
    static final long LOST_NANOS = SECONDS.toNanos(8);
    static final long LATE_NANOS = MILLISECONDS.toNanos(15);
    /** Timers show how long a machine's gaps are, and not how much they take. So short ones count once it has done harm. */
    private static final long SUSPECT_LATE_NANOS = MILLISECONDS.toNanos(4);

    /** A node is unusual at this many times the median. */
    private static final int UNUSUAL = 4;

    /** How long a node or a link must keep failing. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(4);

    final Links links;
    final Laggards laggards;
    final Flaps flaps;

    private final Configuration configuration;
    private final Roll roll;
    private final String leader;
    private final Map<Peer, Onset> onsets = new HashMap<>();
    /** When most gateways last avoided a host of each node. */
    private final Map<String, Long> shunnedNanos = new HashMap<>();

    private final Rests rests = new Rests();

    private long allowanceNanos;
    private long usualLateNanos;
    private boolean leaderIsLate;

    /** Since when a node has been late, and by how much it was then. */
    private record Onset(long nanos, long lateNanos) {}

    Health(Configuration configuration, Roll roll, String leader, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        this.leader = leader;
        links = new Links(configuration, leader);
        laggards = new Laggards(configuration, nowNanos);
        flaps = new Flaps(configuration, roll);
        // A node that leading makes slow has always been judged by an earlier leader: itself.
        configuration.members().stream()
                .filter(member -> member.getHealth() == NodeRecord.Health.SLOW || member.getRestNanos() > 0)
                .forEach(member -> rests.inherit(
                        member.getPeer(),
                        member.getRestNanos(),
                        member.getHealth() == NodeRecord.Health.SLOW,
                        nowNanos));
    }

    long restNanos(NodeRecord member) {
        return rests.lengthNanos(member.getPeer());
    }

    /** Comes before each round of verdicts. */
    void survey(CutNews news, long nowNanos) {
        leaderIsLate = isUnusual(news.getDelayNanos(), news.getUsualDelayNanos(), LATE_NANOS);
        allowanceNanos = UNUSUAL * roll.usualRoundTripNanos();
        List<Contact> answering = roll.answering(nowNanos);
        long[] late = answering.stream()
                .mapToLong(contact -> contact.beat().getVitals().getLateNanos())
                .sorted()
                .toArray();
        usualLateNanos = late.length == 0 ? 0 : late[(late.length - 1) / 2];
        noteShunned(answering, nowNanos);
        links.survey(answering, PATIENCE_NANOS, nowNanos);
        onsets.keySet().removeIf(peer -> !configuration.isMember(peer));
        rests.forgetOld(nowNanos);
        laggards.survey(news, nowNanos);
        flaps.survey(nowNanos);
    }

    boolean isLost(NodeRecord member, long nowNanos) {
        return roll.silentNanos(Configuration.name(member), nowNanos) > LOST_NANOS + allowanceNanos;
    }

    /** Takes the node that relays for it, or its own name. */
    NodeRecord.Health of(NodeRecord member, String relay, long nowNanos) {
        Peer peer = member.getPeer();
        boolean answering = roll.of(member)
                .filter(contact -> contact.hasAnsweredSince(nowNanos - SILENT_NANOS - allowanceNanos))
                .isPresent();
        if (member.getHealth() == NodeRecord.Health.SILENT
                ? !answering
                : roll.silentNanos(peer.getNode(), nowNanos) > SILENT_NANOS + allowanceNanos) {
            onsets.remove(peer);
            flaps.onSilent(member, nowNanos);
            return NodeRecord.Health.SILENT;
        }
        if (isLate(member, nowNanos) || links.isCutOff(peer.getNode()) || links.isBad(peer.getNode(), relay)) {
            rests.impose(peer, nowNanos);
        }
        boolean staysSlow = member.getHealth() == NodeRecord.Health.SLOW && hasLateTimers(member, SUSPECT_LATE_NANOS);
        return staysSlow || rests.holds(peer, nowNanos) ? NodeRecord.Health.SLOW : ofNew(member);
    }

    /** Of a process that has just answered, and of which nothing else is known. */
    NodeRecord.Health ofNew(NodeRecord node) {
        return flaps.includes(node) ? NodeRecord.Health.SLOW : NodeRecord.Health.FIT;
    }

    private boolean isLate(NodeRecord member, long nowNanos) {
        boolean isPlain = hasLateTimers(member, LATE_NANOS)
                || (leaderIsLate && Configuration.name(member).equals(leader));
        if (!isPlain && !(isSuspect(member) && hasLateTimers(member, SUSPECT_LATE_NANOS))) {
            onsets.remove(member.getPeer());
            return false;
        }
        // The timers' mean takes seconds to forget a single pause, but halves again and again meanwhile.
        Onset onset = onsets.merge(
                member.getPeer(),
                new Onset(nowNanos, timersOf(member)),
                (first, now) -> !isPlain && now.lateNanos < first.lateNanos / 2 ? now : first);
        return nowNanos - onset.nanos > PATIENCE_NANOS;
    }

    /** Whether it has lately done harm, as a gateway or as a host. */
    private boolean isSuspect(NodeRecord member) {
        return laggards.rests(member) || shunnedNanos.containsKey(Configuration.name(member));
    }

    /** Gateways soon try a host again, so it is remembered for as long as a verdict takes. */
    private void noteShunned(List<Contact> answering, long nowNanos) {
        shunnedNanos.values().removeIf(nanos -> nowNanos - nanos > PATIENCE_NANOS);
        answering.stream()
                .map(contact -> contact.beat().getVitals().getGateway())
                .flatMap(gateway -> Stream.concat(
                                gateway.getSlowHostsList().stream(), gateway.getUnreachableHostsList().stream())
                        .map(host -> host.substring(host.lastIndexOf(' ') + 1)) // As in "host 0 of NODE".
                        .distinct())
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                .forEach((node, gateways) -> {
                    if (2 * gateways > configuration.gateways().size()) {
                        shunnedNanos.put(node, nowNanos);
                    }
                });
    }

    private boolean hasLateTimers(NodeRecord member, long leastNanos) {
        return isUnusual(timersOf(member), usualLateNanos, leastNanos);
    }

    private long timersOf(NodeRecord member) {
        return roll.of(member)
                .map(contact -> contact.beat().getVitals().getLateNanos())
                .orElse(0L);
    }

    private static boolean isUnusual(long lateNanos, long usualNanos, long leastNanos) {
        return lateNanos >= leastNanos + UNUSUAL * usualNanos;
    }
}
