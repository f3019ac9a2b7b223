package io.starling.cluster.placement;

import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A member that can own regions. The regions of one that is not listed count as lost.
 *
 * @param threads how many may work on its regions at once
 * @param cores those that it may share with other hosts
 * @param eager whether it works even if it is not worth its rounds
 * @param capacity the work of each of them beside that of other threads, usually 1. At 0 it is emptied as in a full drain.
 * @param roomBytes how much it should hold in regions. Above that, it gives some to nodes with room.
 * @param marginBytes how much more it can hold before it is full, or 0 if that is not known
 * @param lackedMaps the hashes of the road maps on which it cannot answer
 * @param silent whether it is overdue. It keeps what it has and gets nothing new, so a false alarm moves nothing.
 * @param report its latest, or null if this leader has yet to hear one
 */
public record Host(
        Peer process,
        int threads,
        String machine,
        String zone,
        Cores cores,
        boolean eager,
        double capacity,
        long roomBytes,
        long marginBytes,
        Set<Long> lackedMaps,
        NodeRecord.Drain drain,
        boolean silent,
        @Nullable HostReport report) {
    /** Hosts share the cores whose owner has the same name. */
    public record Cores(String owner, int count) {}
}
