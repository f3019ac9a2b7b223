package io.starling.cluster.sequencer;

import io.starling.cluster.memory.Fullness;
import io.starling.cluster.memory.NodeMemory;
import io.starling.cluster.wire.NodeRecord;
import java.util.concurrent.TimeUnit;

/** Keeps the cluster's {@link Fullness} up to date from the members' heartbeats. */
final class MemoryWatch {
    /** The tables can grow by the fullest node's free memory in this time, so a longer one would slow a bulk load. */
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ClusterState state;
    private final Roster roster;
    private Fullness fullness = Fullness.UNKNOWN;
    private long reviewedNanos;

    MemoryWatch(ClusterState state, Roster roster) {
        this.state = state;
        this.roster = roster;
    }

    Fullness fullness(long nowNanos) {
        if (fullness.equals(Fullness.UNKNOWN) || nowNanos - reviewedNanos >= REVIEW_NANOS) {
            reviewedNanos = nowNanos;
            fullness = Fullness.of(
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
