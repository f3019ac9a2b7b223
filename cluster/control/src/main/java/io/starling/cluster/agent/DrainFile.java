package io.starling.cluster.agent;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that an operator has drained this node. The cluster forgets a silent member, and the node must not take work
 * when it returns, since it may be thrown away at any time.
 */
final class DrainFile {
    private static final String NAME = "drain";

    private final Env env;
    private Env.@Nullable Lane lane;
    /** The cluster that has drained the node, or 0. One that was recovered from it has another id. */
    private long drainedBy;

    DrainFile(Env env) {
        this.env = env;
        ByteBuffer record = RecordFile.read(env.disk(), NAME);
        drainedBy = record.hasRemaining() ? record.order(ByteOrder.BIG_ENDIAN).getLong() : 0;
    }

    boolean isDrainedBy(long cluster) {
        return drainedBy != 0 && drainedBy == cluster;
    }

    void onWord(long cluster, boolean drained) {
        if (drained != isDrainedBy(cluster)) {
            drainedBy = drained ? cluster : 0;
            save(drainedBy, () -> {});
        }
    }

    /** Whoever starts a node again after its clean stop wants it to work. The task runs once the folder says so. */
    void onStop(Runnable then) {
        if (drainedBy == 0) {
            then.run();
        } else {
            save(0, then);
        }
    }

    private void save(long cluster, Runnable then) {
        lane = lane == null ? env.newLane(NAME) : lane;
        Disk disk = env.disk();
        lane.submit(
                () -> RecordFile.write(
                        disk, NAME, ByteBuffer.allocate(Long.BYTES).putLong(0, cluster)),
                then);
    }
}
