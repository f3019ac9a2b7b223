package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.Commit;
import io.starling.model.ClockGap;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Gives snapshots their times. They advance with monotonic time and steer towards the voters' median clock, so that no
 * jump of clocks expires anything while the cluster runs. Clocks that jump far may have gone wrong or been put right. So
 * they are followed only once they have kept the new time for as long as the old, or for an hour.
 *
 * <p>Only the clocks can tell how long all nodes were down. If at the restart they show a time before the last snapshot,
 * they have not told yet, so snapshot time follows them at once when they first pass it.
 */
final class SnapshotClock {
    private static final long MOST_TRUSTED_MICROS = TimeUnit.HOURS.toMicros(1);

    private final ClusterState state;

    private OptionalLong offsetMicros = OptionalLong.empty();
    private OptionalLong wallOffsetMicros = OptionalLong.empty();
    private boolean startsFromClocks;
    private long steeredNanos;

    SnapshotClock(ClusterState state) {
        this.state = state;
    }

    void onAdvice(Advice advice, long nowNanos) {
        wallOffsetMicros =
                advice.hasWallOffsetMicros() ? OptionalLong.of(advice.getWallOffsetMicros()) : OptionalLong.empty();
        if (offsetMicros.isEmpty() && advice.hasStartOffsetMicros()) {
            long start = advice.getStartOffsetMicros();
            startsFromClocks = OptionalLong.of(start).equals(wallOffsetMicros);
            offsetMicros = OptionalLong.of(
                    start + (startsFromClocks ? lastingGap(start + NANOSECONDS.toMicros(nowNanos)) : 0));
            steeredNanos = nowNanos;
        }
    }

    /** Clocks that were behind the snapshots before a stop, and have not been set since, still tell how long it was. */
    private long lastingGap(long wallMicros) {
        long gap = Math.max(0, state.commit().getClockGapMicros());
        return 1000 * ClockGap.shiftMillis(wallMicros / 1000, state.snapshot(), gap);
    }

    void onCommitted() {
        startsFromClocks = false;
    }

    /** The snapshot time less monotonic time. Until it is known, no cut can be made. */
    OptionalLong offsetMicros() {
        return offsetMicros;
    }

    /** Returns the next snapshot, and notes in its commit how that stands to the clocks. */
    long plan(Commit.Builder commit, long nowNanos) {
        long nowMicros = NANOSECONDS.toMicros(nowNanos);
        long offset = offsetMicros.orElseThrow();
        long passed = NANOSECONDS.toMicros(nowNanos - steeredNanos);
        boolean jumped = Math.abs(gapAt(offset)) > ClockGap.AGREEING_MICROS;
        long trusted = startsFromClocks ? 0 : state.commit().getTrustedMicros() + (jumped ? -passed : passed);
        long slew = jumped && trusted > 0 ? 0 : (long) (passed * Snapshots.MOST_SLEW);
        boolean awaited = state.commit().getAwaitsClocks();
        offset += Math.max(-slew, Math.min(awaited ? Long.MAX_VALUE : slew, wallOffsetMicros.orElse(offset) - offset));
        offset = Math.max(offset, state.snapshot() - nowMicros);
        offsetMicros = OptionalLong.of(offset);
        steeredNanos = nowNanos;

        long gap = gapAt(offset);
        commit.setClockGapMicros(Math.abs(gap) < ClockGap.LEAST_MICROS ? 0 : gap)
                .setTrustedMicros(Math.max(0, Math.min(MOST_TRUSTED_MICROS, trusted)))
                .setAwaitsClocks((awaited || startsFromClocks) && gap >= ClockGap.LEAST_MICROS);
        return Snapshots.next(state.snapshot(), nowMicros + offset);
    }

    private long gapAt(long offset) {
        return wallOffsetMicros.isPresent()
                ? offset - wallOffsetMicros.getAsLong()
                : state.commit().getClockGapMicros();
    }
}
