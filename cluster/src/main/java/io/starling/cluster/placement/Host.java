package io.starling.cluster.placement;

import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a member that can own regions. The regions of a thread that is not listed count as lost.
 *
 * @param thread its number in the node, from 0
 * @param capacity its work beside that of other hosts, usually 1. At 0 it is emptied as in a full drain.
 * @param roomBytes how much its whole node should hold in regions. Above that, it gives some to nodes with room.
 * @param silent whether it is overdue. It keeps what it has and gets nothing new, so a false alarm moves nothing.
 * @param report its latest, or null if this leader has yet to hear one
 */
public record Host(
        Peer process,
        int thread,
        String machine,
        String zone,
        double capacity,
        long roomBytes,
        NodeRecord.Drain drain,
        boolean silent,
        @Nullable HostReport report) {}
