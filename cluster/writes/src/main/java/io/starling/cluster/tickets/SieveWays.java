package io.starling.cluster.tickets;

import io.starling.cluster.env.Address;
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

    private final Address agent;

    /** For each way, the number of its last find. */
    private final Map<Address, Long> finds = new HashMap<>();

    /** When each way was first asked since its last answer. */
    private final Map<Address, Long> unansweredNanos = new HashMap<>();

    private long found;

    SieveWays(Address agent) {
        this.agent = agent;
    }

    void onAsked(Address way, long nowNanos) {
        unansweredNanos.putIfAbsent(way, nowNanos);
    }

    void onAnswer(Address way) {
        unansweredNanos.remove(way);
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
        return nowNanos - unansweredNanos.getOrDefault(way, nowNanos) >= SILENT_NANOS;
    }
}
