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

/**
 * Finds the members that are silent, short of CPU or badly connected, by comparing each with the others. Subscribers have
 * long been served by others when it does, so it can take its time: all that follows is that such a node gets no duties.
 */
final class Health {
    static final long SILENT_NANOS = Silences.MEMBER_NANOS;
    static final long LOST_NANOS = SECONDS.toNanos(8);
    static final long LATE_NANOS = MILLISECONDS.toNanos(15);
    /** A node is unusual at this many times the median. */
    private static final int UNUSUAL = 4;

    /** How long a node or a link must keep failing. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(4);
    /** A node that is relieved of its work no longer looks bad, so each relapse makes its rest this many times as long. */
    private static final int RELAPSE = 4;

    private static final long LONGEST_REST_NANOS = PATIENCE_NANOS * RELAPSE * RELAPSE * RELAPSE;

    final Links links;

    private final Configuration configuration;
    private final Roll roll;
    private final String leader;
    private final Map<Peer, Long> lateSinceNanos = new HashMap<>();
    private final Map<Peer, Rest> rests = new HashMap<>();

    private long allowanceNanos;
    private long usualLateNanos;
    private boolean leaderIsLate;

    /** Counts from when the node last looked bad. */
    private record Rest(long fromNanos, long lengthNanos) {
        long nanosPastEnd(long nowNanos) {
            return nowNanos - fromNanos - lengthNanos;
        }
    }

    Health(Configuration configuration, Roll roll, String leader, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        this.leader = leader;
        links = new Links(configuration, leader);
        configuration.members().stream()
                .filter(member -> member.getHealth() == NodeRecord.Health.SLOW || member.getRestNanos() > 0)
                .forEach(member -> rests.put(member.getPeer(), inheritedRest(member, nowNanos)));
    }

    /** A node that leading makes slow has always been judged by an earlier leader: itself. */
    private static Rest inheritedRest(NodeRecord member, long nowNanos) {
        long lengthNanos = Math.max(PATIENCE_NANOS, member.getRestNanos());
        return new Rest(member.getHealth() == NodeRecord.Health.SLOW ? nowNanos : nowNanos - lengthNanos, lengthNanos);
    }

    long restNanos(NodeRecord member) {
        Rest rest = rests.get(member.getPeer());
        return rest == null ? 0 : rest.lengthNanos;
    }

    /** Comes before each round of verdicts. */
    void survey(CutNews news, long nowNanos) {
        leaderIsLate = isUnusual(news.getDelayNanos(), news.getUsualDelayNanos());
        allowanceNanos = UNUSUAL * roll.usualRoundTripNanos();
        List<Contact> answering = roll.answering(nowNanos);
        long[] late = answering.stream()
                .mapToLong(contact -> contact.beat().getVitals().getLateNanos())
                .sorted()
                .toArray();
        usualLateNanos = late.length == 0 ? 0 : late[(late.length - 1) / 2];
        links.survey(answering, PATIENCE_NANOS, nowNanos);
        lateSinceNanos.keySet().removeIf(peer -> !configuration.isMember(peer));
        rests.values().removeIf(rest -> rest.nanosPastEnd(nowNanos) > LONGEST_REST_NANOS);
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
            lateSinceNanos.remove(peer);
            return NodeRecord.Health.SILENT;
        }
        Rest rest = rests.get(peer);
        boolean resting = rest != null && rest.nanosPastEnd(nowNanos) < 0;
        if (isLate(member, nowNanos) || links.isCutOff(peer.getNode()) || links.isBad(peer.getNode(), relay)) {
            long lengthNanos = rest == null ? PATIENCE_NANOS : rest.lengthNanos * (resting ? 1 : RELAPSE);
            rests.put(peer, new Rest(nowNanos, Math.min(LONGEST_REST_NANOS, lengthNanos)));
            return NodeRecord.Health.SLOW;
        }
        return resting ? NodeRecord.Health.SLOW : NodeRecord.Health.FIT;
    }

    private boolean isLate(NodeRecord member, long nowNanos) {
        long lateNanos = roll.of(member)
                .map(contact -> contact.beat().getVitals().getLateNanos())
                .orElse(0L);
        if (!isUnusual(lateNanos, usualLateNanos)
                && !(leaderIsLate && Configuration.name(member).equals(leader))) {
            lateSinceNanos.remove(member.getPeer());
            return false;
        }
        return nowNanos - lateSinceNanos.computeIfAbsent(member.getPeer(), peer -> nowNanos) > PATIENCE_NANOS;
    }

    private static boolean isUnusual(long lateNanos, long usualNanos) {
        return lateNanos >= LATE_NANOS + UNUSUAL * usualNanos;
    }
}
