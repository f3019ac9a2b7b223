package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.wire.Advice;
import java.util.OptionalLong;

/**
 * Gives snapshots their times. They advance with monotonic time and steer towards the voters' median clock, so that no
 * jump of clocks expires anything while the cluster runs.
 */
final class SnapshotClock {
    private OptionalLong offsetMicros = OptionalLong.empty();
    private OptionalLong wallOffsetMicros = OptionalLong.empty();
    private long steeredNanos;

    void onAdvice(Advice advice, long nowNanos) {
        if (offsetMicros.isEmpty() && advice.hasStartOffsetMicros()) {
            offsetMicros = OptionalLong.of(advice.getStartOffsetMicros());
            steeredNanos = nowNanos;
        }
        wallOffsetMicros =
                advice.hasWallOffsetMicros() ? OptionalLong.of(advice.getWallOffsetMicros()) : OptionalLong.empty();
    }

    /** The snapshot time less monotonic time. Until it is known, no cut can be made. */
    OptionalLong offsetMicros() {
        return offsetMicros;
    }

    long next(long previous, long nowNanos) {
        long offset = offsetMicros.orElseThrow();
        long slew = (long) (NANOSECONDS.toMicros(nowNanos - steeredNanos) * Snapshots.MOST_SLEW);
        offset += Math.max(-slew, Math.min(slew, wallOffsetMicros.orElse(offset) - offset));
        long nowMicros = NANOSECONDS.toMicros(nowNanos);
        offset = Math.max(offset, previous - nowMicros);
        offsetMicros = OptionalLong.of(offset);
        steeredNanos = nowNanos;
        return Snapshots.next(previous, nowMicros + offset);
    }
}
