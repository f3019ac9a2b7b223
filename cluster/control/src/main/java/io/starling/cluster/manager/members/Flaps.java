package io.starling.cluster.manager.members;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The nodes that keep coming and going, be it by restarts or by stalls. Such a node gets no role, and nothing waits for it to
 * settle. It is trusted again once it has stayed for as long as a node may be silent.
 */
public final class Flaps {
    /** If more stall than one node in so many, they have a common cause, and the rest could not take their work. */
    private static final int ONE_IN = 4;

    private record Stalls(int count, long silentNanos) {}

    private final Configuration configuration;
    private final Roll roll;
    private final Overload overload;
    private final Map<String, Stalls> stallsByNode = new HashMap<>();
    private boolean fewStall;

    Flaps(Configuration configuration, Roll roll, Overload overload) {
        this.configuration = configuration;
        this.roll = roll;
        this.overload = overload;
    }

    public boolean includes(NodeRecord node) {
        Stalls stalls = stallsByNode.get(Configuration.name(node));
        return roll.keepsCrashing(node) || (fewStall && stalls != null && stalls.count >= Contact.LOOP_LIVES);
    }

    /** Takes each verdict that the member is silent. */
    void onSilent(NodeRecord member, long nowNanos) {
        int begun = member.getHealth() == NodeRecord.Health.SILENT || overload.holds() ? 0 : 1;
        stallsByNode.merge(
                Configuration.name(member),
                new Stalls(begun, nowNanos),
                (before, now) -> new Stalls(before.count + now.count, nowNanos));
    }

    /** Comes before each round of verdicts. */
    void survey(long nowNanos) {
        if (stallsByNode.isEmpty()) {
            return;
        }
        Set<String> known =
                configuration.recentMembers().stream().map(Configuration::name).collect(Collectors.toSet());
        stallsByNode.keySet().retainAll(known);
        // The time for which a node is no member does not count as a stay.
        stallsByNode.replaceAll(
                (node, stalls) -> configuration.member(node) == null ? new Stalls(stalls.count, nowNanos) : stalls);
        stallsByNode.values().removeIf(stalls -> nowNanos - stalls.silentNanos > Health.LOST_NANOS);
        long stalling = stallsByNode.values().stream()
                .filter(stalls -> stalls.count >= Contact.LOOP_LIVES)
                .count();
        fewStall = stalling <= Math.max(1, known.size() / ONE_IN);
    }
}
