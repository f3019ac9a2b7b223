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
import java.util.Set;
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
    final Overload overload;
    final SlowLeaders slowLeaders;
    final Withdrawals withdrawals;

    private final Configuration configuration;
    private final Roll roll;
    private final String leader;
    private final Map<Peer, Onset> onsets = new HashMap<>();
    /** When most gateways last avoided a host of each node. */
    private final Map<String, Long> shunnedNanos = new HashMap<>();

    /** Since when each member has been too late with its answers, without a break. */
    private final Map<Peer, Long> overdueNanos = new HashMap<>();

    private final Rests rests = new Rests();

    private long allowanceNanos;
    private long usualLateNanos;
    private boolean leaderIsLate;
    /** The members that are overdue with their answers, but live, and are late together with many others. */
    private Set<String> lateTogether = Set.of();

    /** Since when a node has been late, and by how much it was then. */
    private record Onset(long nanos, long lateNanos) {}

    Health(Configuration configuration, Roll roll, String leader, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        this.leader = leader;
        links = new Links(configuration, leader);
        overload = new Overload(nowNanos);
        laggards = new Laggards(configuration, overload);
        flaps = new Flaps(configuration, roll, overload);
        slowLeaders = new SlowLeaders(configuration, leader, nowNanos);
        withdrawals = new Withdrawals(configuration, roll, overload, nowNanos);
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
        overload.survey(news, leaderIsLate, nowNanos);
        slowLeaders.survey(leadersDelay(news), nowNanos);
        lateTogether = findLateTogether(news, nowNanos);
        noteShunned(answering, nowNanos);
        links.survey(answering, PATIENCE_NANOS, nowNanos);
        onsets.keySet().removeIf(peer -> !configuration.isMember(peer));
        overdueNanos.keySet().removeIf(peer -> !configuration.isMember(peer));
        rests.forgetOld(nowNanos);
        laggards.survey(news, nowNanos);
        flaps.survey(nowNanos);
        withdrawals.survey(news, allowanceNanos, nowNanos);
    }

    private long leadersDelay(CutNews news) {
        NodeRecord own = configuration.member(leader);
        return own != null && (leaderIsLate || hasLateTimers(own, LATE_NANOS))
                ? Math.max(news.getDelayNanos(), timersOf(own))
                : 0;
    }

    /** A gateway that follows the cuts shows that it lives, and that its links work both ways. */
    private Set<String> findLateTogether(CutNews news, long nowNanos) {
        List<String> following = news.getFollowingList().stream()
                .filter(node -> isOverdue(node, nowNanos))
                .toList();
        if (!overload.holds()) {
            return following.size() > Laggards.mostAwayOf(configuration.gateways()) ? Set.copyOf(following) : Set.of();
        }
        Stream<String> heard = configuration.members().stream()
                .filter(member -> roll.of(member)
                        .filter(contact -> nowNanos - contact.heardNanos() < SILENT_NANOS)
                        .isPresent())
                .map(Configuration::name);
        return Stream.concat(following.stream(), heard).collect(Collectors.toSet());
    }

    private boolean isOverdue(String node, long nowNanos) {
        return roll.silentNanos(node, nowNanos) > SILENT_NANOS + allowanceNanos;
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
                : isOverdue(peer.getNode(), nowNanos) && !lateTogether.contains(peer.getNode())) {
            onsets.remove(peer);
            if (keepsAnsweringLate(member, nowNanos)) {
                return NodeRecord.Health.SLOW;
            }
            flaps.onSilent(member, nowNanos);
            return NodeRecord.Health.SILENT;
        }
        overdueNanos.remove(peer);
        if (isLate(member, nowNanos) || links.isCutOff(peer.getNode()) || links.isBad(peer.getNode(), relay)) {
            rests.impose(peer, nowNanos);
        }
        boolean staysSlow = member.getHealth() == NodeRecord.Health.SLOW && hasLateTimers(member, SUSPECT_LATE_NANOS);
        return staysSlow || rests.holds(peer, nowNanos) ? NodeRecord.Health.SLOW : ofNew(member);
    }

    /** A silent node's work waits for its return or its removal, and one that always answers late has neither. */
    private boolean keepsAnsweringLate(NodeRecord member, long nowNanos) {
        long sinceNanos = overdueNanos.computeIfAbsent(member.getPeer(), peer -> nowNanos);
        return nowNanos - sinceNanos > LOST_NANOS + allowanceNanos
                && roll.of(member)
                        .filter(contact -> nowNanos - contact.heardNanos() < SILENT_NANOS)
                        .isPresent();
    }

    /** Of a process that has just answered, and of which nothing else is known. */
    NodeRecord.Health ofNew(NodeRecord node) {
        return flaps.includes(node) ? NodeRecord.Health.SLOW : NodeRecord.Health.FIT;
    }

    private boolean isLate(NodeRecord member, long nowNanos) {
        boolean leads = Configuration.name(member).equals(leader);
        boolean isPlain = hasLateTimers(member, LATE_NANOS) || (leads && leaderIsLate);
        boolean isExcused = member.getHealth() != NodeRecord.Health.SLOW
                && (leads ? overload.excusesLeader() || slowLeaders.isLikeThoseBefore() : overload.holds());
        if (isExcused || (!isPlain && !(isSuspect(member) && hasLateTimers(member, SUSPECT_LATE_NANOS)))) {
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
