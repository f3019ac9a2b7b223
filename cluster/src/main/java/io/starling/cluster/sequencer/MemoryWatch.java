package io.starling.cluster.sequencer;

import io.starling.cluster.memory.Fullness;
import io.starling.cluster.memory.MemoryGauge;
import io.starling.cluster.memory.NodeMemory;
import io.starling.cluster.wire.NodeRecord;
import java.util.concurrent.TimeUnit;

/** Keeps the cluster's {@link Fullness} up to date from the members' heartbeats. */
final class MemoryWatch {
    /** The tables' ceiling rises only at a review, so seldom ones would slow a bulk load. */
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ClusterState state;
    private final Roster roster;
    private final MemoryGauge gauge = new MemoryGauge();
    private Fullness fullness = Fullness.UNKNOWN;
    private long reviewedNanos;

    MemoryWatch(ClusterState state, Roster roster) {
        this.state = state;
        this.roster = roster;
    }

    Fullness fullness(long nowNanos) {
        if (fullness.equals(Fullness.UNKNOWN) || nowNanos - reviewedNanos >= REVIEW_NANOS) {
            reviewedNanos = nowNanos;
            fullness = gauge.review(
                    state.members().values().stream().map(this::memoryOf).toList());
        }
        return fullness;
    }

    private NodeMemory memoryOf(NodeRecord member) {
        String name = member.getPeer().getNode();
        Presence presence = roster.of(name);
        return presence == null ? NodeMemory.unheard(name, member.getHosts()) : presence.memory();
    }
}
