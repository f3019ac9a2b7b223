package io.starling.cluster.sequencer;

import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriterRecord;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/**
 * Decides which time counts for marks and for the timers of fences. Time in which nobody could renew a claim or report
 * must not. The decision travels in the cut, so that all copies and every replay agree.
 *
 * <p>A cut shows that the cluster serves if it commits a write, or if nobody wants to write and nothing speaks against
 * it. At any other cut the time since then is in doubt, so snapshot time stands still. That time counts after all if the
 * cluster serves again soon. If not, it is downtime, which lasts until the next write.
 */
final class DowntimeJudge {
    /** Longer than a usual write takes, and than the time between the cuts of an idle cluster. */
    private static final long BREAK_MICROS = 250_000;
    /** Longer than the time between the syncs of an idle ledger, and than gateways take to serve again after a break. */
    private static final long PATIENCE_MICROS = 1_000_000;
    /** Over long links, a write or a step needs so many round trips more to count as stored. */
    private static final int TRIPS = 3;

    private final ClusterState state;
    private final GatewayLogs logs;
    /** The last snapshot at which the cluster could not serve, or 0 if a write has applied since. */
    private long unable;

    private long plannedAt;
    /** Until the gateways have found a new leader, their silence only puts the time in doubt. */
    private boolean hasHeard;

    DowntimeJudge(ClusterState state, GatewayLogs logs) {
        this.state = state;
        this.logs = logs;
        unable = state.commit().getDownMicros() > 0 ? state.snapshot() : 0;
        plannedAt = state.snapshot();
    }

    /** Takes a commit whose logs are planned, and the snapshot that the clock gives. Returns the cut's snapshot. */
    long plan(Commit.Builder commit, long snapshot, long tripNanos) {
        long wayNanos = TRIPS * tripNanos;
        long breakMicros = BREAK_MICROS + TimeUnit.NANOSECONDS.toMicros(wayNanos);
        long patienceMicros = PATIENCE_MICROS + TimeUnit.NANOSECONDS.toMicros(wayNanos);
        long previous = state.snapshot();
        boolean reachable = logs.anyOpen(wayNanos, (log, beat) -> !beat.getCutOff());
        hasHeard |= reachable;
        if (snapshot - plannedAt > breakMicros
                || snapshot - storedUntil(commit) > patienceMicros
                || !state.configuration().outage().isEmpty()
                || state.configuration().awaitsSecondDisk()
                || (!reachable && (hasHeard || snapshot - previous > breakMicros || unable > 0))) {
            unable = snapshot;
        } else if (state.hasJustWritten()) {
            unable = 0;
        }
        plannedAt = snapshot;
        boolean idle = reachable
                && snapshot - unable >= patienceMicros
                && !logs.anyOpen(wayNanos, DowntimeJudge::wantsToWrite);
        boolean wasDown = state.commit().getDownMicros() > 0 && !state.hasJustWritten();
        long unserved = previous == 0 ? 0 : snapshot - previous;
        if (unserved > breakMicros || (wasDown && !idle)) {
            commit.setDownMicros(unserved);
        } else if (unserved > 0 && !idle && !state.wouldWrite(commit)) {
            return Snapshots.next(previous, previous);
        }
        return snapshot;
    }

    private static boolean wantsToWrite(WriterRecord log, Beat beat) {
        return beat.getWriter() == log.getId() && (beat.getHolding() || beat.getSent() > log.getLength());
    }

    /** A write needs two copies of every shard, and so does a step to count as stored. */
    private long storedUntil(Commit.Builder commit) {
        Iterator<Step> unstored = state.stepsFrom(commit.getStored() + 1).iterator();
        return unstored.hasNext() ? unstored.next().getSnapshot() : state.snapshot();
    }
}
