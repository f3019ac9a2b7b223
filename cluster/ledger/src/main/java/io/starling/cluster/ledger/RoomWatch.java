package io.starling.cluster.ledger;

import io.starling.cluster.env.Meters;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells this node's metrics and log how much room its disk has for new writes. */
final class RoomWatch {
    private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);

    /** A disk can be full for a moment, until a round of checkpoints has let the log go. */
    private static final long LASTING_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final DiskRoom room;
    private final DoubleConsumer roomBytes;
    private final DoubleConsumer capacityBytes;
    private boolean warned;

    RoomWatch(Meters meters, DiskRoom room) {
        this.room = room;
        roomBytes = meters.gauge(
                "disk_room_bytes", "What new writes may take of a ledger node's disk. It stores none at 0.");
        capacityBytes = meters.gauge("disk_capacity_bytes", "The size of a ledger node's disk.");
    }

    /** Takes for how long the disk has been full. */
    void tick(long fullNanos) {
        roomBytes.accept(fullNanos > 0 ? 0 : (double) Math.max(0, room.roomBytes()));
        capacityBytes.accept((double) room.capacityBytes());
        if (!warned && fullNanos > LASTING_NANOS) {
            warned = true;
            LOG.warn(
                    "The disk is nearly full, with {} MB free, so this node stores no new writes. Enlarge it, or free some room.",
                    room.freeBytes() >> 20);
        } else if (warned && fullNanos == 0) {
            warned = false;
            LOG.info("The disk has room again.");
        }
    }
}
