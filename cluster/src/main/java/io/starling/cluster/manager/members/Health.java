package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the members that are silent or short of CPU, by comparing each with the others. Subscribers have long been served
 * by others when it does, so it can take its time: all that follows is that such a node is given no duties.
 */
final class Health {
    private static final long SILENT_NANOS = MILLISECONDS.toNanos(600);
    private static final long LOST_NANOS = SECONDS.toNanos(8);
    private static final long LATE_NANOS = MILLISECONDS.toNanos(15);
    /** A node is unusual at this many times the median. */
    private static final int UNUSUAL = 4;

    private static final long SLOW_AFTER_NANOS = SECONDS.toNanos(4);
    /** A slow node that has been relieved of its work no longer looks slow. */
    private static final long SLOW_FOR_NANOS = SECONDS.toNanos(60);

    private final Configuration configuration;
    private final Roll roll;
    private final Map<Peer, Long> lateSinceNanos = new HashMap<>();
    private final Map<Peer, Long> slowNanos = new HashMap<>();

    private long allowanceNanos;
    private long usualLateNanos;

    Health(Configuration configuration, Roll roll, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        configuration.members().stream()
                .filter(member -> member.getHealth() == NodeRecord.Health.SLOW)
                .forEach(member -> slowNanos.put(member.getPeer(), nowNanos));
    }

    /** Comes before each round of verdicts. */
    void survey(long nowNanos) {
        allowanceNanos = UNUSUAL * roll.usualRoundTripNanos();
        long[] late = roll.answering(nowNanos).stream()
                .mapToLong(contact -> contact.beat().getVitals().getLateNanos())
                .sorted()
                .toArray();
        usualLateNanos = late.length == 0 ? 0 : late[(late.length - 1) / 2];
        lateSinceNanos.keySet().removeIf(peer -> !configuration.isMember(peer));
        slowNanos.values().removeIf(nanos -> nowNanos - nanos > SLOW_FOR_NANOS);
    }

    boolean isLost(NodeRecord member, long nowNanos) {
        return roll.silentNanos(Configuration.name(member), nowNanos) > LOST_NANOS + allowanceNanos;
    }

    NodeRecord.Health of(NodeRecord member, long nowNanos) {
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
        long lateNanos = roll.of(member)
                .map(contact -> contact.beat().getVitals().getLateNanos())
                .orElse(0L);
        if (lateNanos < LATE_NANOS + UNUSUAL * usualLateNanos) {
            lateSinceNanos.remove(peer);
        } else if (nowNanos - lateSinceNanos.computeIfAbsent(peer, key -> nowNanos) > SLOW_AFTER_NANOS) {
            slowNanos.put(peer, nowNanos);
        }
        return slowNanos.containsKey(peer) ? NodeRecord.Health.SLOW : NodeRecord.Health.FIT;
    }
}
