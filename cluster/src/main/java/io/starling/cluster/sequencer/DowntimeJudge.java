package io.starling.cluster.sequencer;

import io.starling.cluster.state.ClusterState;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.CommitOrBuilder;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriterRecordOrBuilder;
import java.util.Iterator;

/**
 * Decides which time does not count towards the life of marks, because no holder could have renewed one. The decision
 * travels in the cut, so that all copies and every replay agree.
 *
 * <p>The cluster is down once it has shown no sign of taking writes for a second, and then since the last sign. It is up
 * again with the first write, so no write ever applies within a downtime. The only other sign is a stored step,
 * once a second has passed without a break: between short breaks a cut can get through where no write does.
 */
final class DowntimeJudge {
    /** Longer than a failover, and than the time between the syncs of an idle ledger. */
    private static final long PATIENCE_MICROS = 1_000_000;

    /** Without a cut for so long, even an idle cluster has missed one. */
    private static final long BREAK_MICROS = 250_000;

    private final ClusterState state;

    /** The last snapshot at which the cluster served, or that an earlier leader has judged. */
    private long served;

    /** The last snapshot at which it could not serve. */
    private long unable;

    DowntimeJudge(ClusterState state) {
        this.state = state;
        served = state.snapshot() - state.commit().getDoubtedMicros();
        unable = state.snapshot();
    }

    /** Takes a commit whose logs are planned. */
    void plan(Commit.Builder commit, long snapshot) {
        long previous = state.snapshot();
        boolean wasDown = state.commit().getDownMicros() > 0;
        if (previous == 0 || wasDown || state.hasJustWritten()) {
            served = previous == 0 ? snapshot : previous;
        }
        long able = isOpen(state.commit()) ? storedUntil(commit) : 0;
        if (snapshot - able > PATIENCE_MICROS || snapshot - previous > BREAK_MICROS) {
            unable = snapshot;
        }
        // Gateways learn a little later than the cutter that they may serve again.
        boolean steady = snapshot - unable >= PATIENCE_MICROS;
        if (steady) {
            served = Math.max(served, able);
        }
        boolean staysDown = wasDown && !state.hasJustWritten() && !steady;
        if (staysDown || snapshot - served > PATIENCE_MICROS) {
            commit.setDownMicros(snapshot - served);
        } else if (!steady) {
            commit.setDoubtedMicros(snapshot - served);
        }
    }

    private boolean isOpen(CommitOrBuilder commit) {
        for (WriterRecordOrBuilder log : commit.getWritersOrBuilderList()) {
            if (!log.getSealed()) {
                return state.configuration().outage().isEmpty();
            }
        }
        return false;
    }

    /** A write needs two copies of every shard, and so does a step to count as stored. */
    private long storedUntil(CommitOrBuilder commit) {
        Iterator<Step> unstored = state.stepsFrom(commit.getStored() + 1).iterator();
        return unstored.hasNext() ? unstored.next().getSnapshot() : state.snapshot();
    }
}
