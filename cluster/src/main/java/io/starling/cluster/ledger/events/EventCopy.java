package io.starling.cluster.ledger.events;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a copy of a shard stands.
 *
 * @param lastEvent the snapshot of the shard's last event up to the copy's own, or 0
 * @param peers the other nodes that keep the shard
 */
public record EventCopy(long snapshot, long lastEvent, List<String> peers) {
    /** A node's copies. */
    public interface All {
        /** The number may come from a message, and be no shard's. */
        @Nullable
        EventCopy get(int shard);
    }
}
