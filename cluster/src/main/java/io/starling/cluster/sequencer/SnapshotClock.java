package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.env.Snapshots;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Gives snapshots their times. They advance with monotonic time and steer towards the voters' median clock, so that no
 * jump of clocks expires anything while the cluster runs. Only after all voters were down does it take their word.
 */
final class SnapshotClock {
    private static final double MOST_SLEW = 0.05;
    private static final long AGREEING_MICROS = 10_000_000;

    /** A snapshot, and about when it was made on this process's monotonic clock. */
    record Reading(long snapshot, long nanos) {}

    private final ClusterState state;
    private final Roster roster;

    /** Null if this process has seen no cut being made, so that the cluster may have been down for any time. */
    private @Nullable Reading last;

    SnapshotClock(ClusterState state, Roster roster, @Nullable Reading last) {
        this.state = state;
        this.roster = roster;
        this.last = last;
    }

    /** The state's snapshot stands for this moment. */
    void onApplied(long proposedNanos) {
        last = new Reading(state.snapshot(), proposedNanos);
    }

    /**
     * After a restart, the first snapshot needs the clocks of most voters. Two that disagree are not enough while there
     * is a third: a start from a clock that is behind would make the next restart jump ahead.
     */
    boolean canTell(List<String> voters) {
        if (last != null) {
            return true;
        }
        long[] offsets = offsets(voters);
        boolean undecided = offsets.length == 2 && voters.size() > 2 && offsets[1] - offsets[0] > AGREEING_MICROS;
        return 2 * offsets.length > voters.size() && !undecided;
    }

    long next(List<String> voters, long nowNanos) {
        long elapsedMicros = last == null ? 0 : NANOSECONDS.toMicros(nowNanos - last.nanos());
        long time = (last == null ? state.snapshot() : last.snapshot()) + elapsedMicros;
        long[] offsets = offsets(voters);
        if (2 * offsets.length > voters.size()) {
            // Of two middle clocks the earlier is taken, since only a clock that is ahead can expire anything.
            long error = offsets[(offsets.length - 1) / 2] + NANOSECONDS.toMicros(nowNanos) - time;
            long slew = (long) (elapsedMicros * MOST_SLEW);
            time += last == null && error > 0 ? takeOutage(error) : Math.max(-slew, Math.min(slew, error));
        }
        return Snapshots.next(state.snapshot(), time);
    }

    /** Clocks that went ahead during an outage look like a longer outage, and only the operator can know better. */
    private long takeOutage(long micros) {
        if (state.snapshot() != 0) {
            LoggerFactory.getLogger(SnapshotClock.class)
                    .info(
                            "By the voters' clocks the cluster was down for {} s, which count towards expiry",
                            micros / 1_000_000);
        }
        return micros;
    }

    private long[] offsets(List<String> voters) {
        return voters.stream()
                .map(roster::heardFrom)
                .flatMap(Optional::stream)
                .mapToLong(presence -> presence.clockOffsetMicros)
                .sorted()
                .toArray();
    }
}
