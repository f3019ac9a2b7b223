package io.starling.cluster.ledger.events;

import io.starling.cluster.wire.LostTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a copy of a shard stands.
 *
 * @param lastEvent the snapshot of the shard's last event up to the copy's own, or 0
 * @param peers the other nodes that keep the shard
 */
public record EventCopy(long snapshot, long lastEvent, List<String> peers, List<LostTime> losses) {
    public EventCopy(long snapshot, long lastEvent, List<String> peers) {
        this(snapshot, lastEvent, peers, List.of());
    }

    /** Whether recoveries have given up all events after one snapshot and up to the other. */
    boolean hasGivenUp(long after, long through) {
        long reached = after;
        for (LostTime lost : losses) {
            if (lost.hasLastEvent() && lost.getLastEvent() <= reached) {
                reached = Math.max(reached, lost.getUntil() - 1);
            }
        }
        return after < through && through <= reached;
    }

    /** A node's copies. */
    public interface All {
        /** The number may come from a message, and be no shard's. */
        @Nullable
        EventCopy get(int shard);
    }
}
