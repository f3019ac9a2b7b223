package io.starling.cluster.tickets;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Freshness;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses how the {@link Sieve} asks: at the copy that has found a write last, or through the agent. That has one witness
 * ask all copies, for every node that does so, and so it serves only while the other nodes' copies are silent.
 */
final class SieveWays {
    static final long SILENT_NANOS = 2 * Sieve.TICK_NANOS;

    /** A question may be lost without a sign. A second one still has time to keep results fresh. */
    private static final long LOST_NANOS = Freshness.GRACE_NANOS / 4;

    private final Address agent;

    /** For each way, the number of its last find. */
    private final Map<Address, Long> finds = new HashMap<>();

    /** When each way was first asked since its last answer. */
    private final Map<Address, Long> unansweredNanos = new HashMap<>();

    /** When each way was last asked since then. */
    private final Map<Address, Long> askedNanos = new HashMap<>();

    private long found;

    SieveWays(Address agent) {
        this.agent = agent;
    }

    void onAsked(Address way, long nowNanos) {
        unansweredNanos.putIfAbsent(way, nowNanos);
        askedNanos.put(way, nowNanos);
    }

    void onAnswer(Address way) {
        unansweredNanos.remove(way);
        askedNanos.remove(way);
    }

    /**
     * Whether a question may be repeated this way. So the slower the answers come, the less is asked. A way that has long been
     * silent is cut and not slow, and each tick counts once it is mended.
     */
    boolean isFree(Address way, long nowNanos) {
        Long asked = askedNanos.get(way);
        return asked == null || nowNanos - asked >= LOST_NANOS || silentNanos(way, nowNanos) >= Freshness.GRACE_NANOS;
    }

    void onFind(Address way) {
        finds.put(way, ++found);
    }

    /** @param ways a shard's copies, and the agent */
    Address best(List<Address> ways, long nowNanos) {
        boolean needsAgent = ways.stream().allMatch(way -> way.node().equals(agent.node()) || isSilent(way, nowNanos));
        return Collections.max(
                ways, Comparator.comparing(way -> way.equals(agent) && !needsAgent ? -1 : finds.getOrDefault(way, 0L)));
    }

    private boolean isSilent(Address way, long nowNanos) {
        return silentNanos(way, nowNanos) >= SILENT_NANOS;
    }

    private long silentNanos(Address way, long nowNanos) {
        return nowNanos - unansweredNanos.getOrDefault(way, nowNanos);
    }
}
