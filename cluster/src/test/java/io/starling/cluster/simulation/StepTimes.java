package io.starling.cluster.simulation;

import io.starling.api.v1.Write;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Step;
import java.util.TreeMap;

/** What the cuts have said of downtime and of the clocks, and what that makes of the times in a write. */
final class StepTimes {
    private static final long SECOND = 1_000_000;

    private final TreeMap<Long, Step> bySnapshot = new TreeMap<>();

    void observe(Envelope message) {
        message.getCuts().getSteps().getStepsList().forEach(step -> bySnapshot.putIfAbsent(step.getSnapshot(), step));
    }

    /** Every second without a cut must count as downtime, and nothing may but over a second without a write. */
    void judge() {
        long written = 0;
        long counted = 0;
        Step last = null;
        for (Step step : bySnapshot.values()) {
            long snapshot = step.getSnapshot();
            long down = step.getDownMicros();
            long pause = last != null && last.getNumber() + 1 == step.getNumber() ? snapshot - last.getSnapshot() : 0;
            boolean tooLittle = pause > SECOND && down < pause;
            boolean tooMuch =
                    down > 0 && (snapshot - written <= SECOND || snapshot - down < Math.max(written, counted));
            if (tooLittle || tooMuch) {
                throw new Violation(Promise.EXACT, "the downtime is wrong in " + step + " after " + last);
            }
            if (step.getWritersList().stream().anyMatch(run -> run.getThrough() > run.getAfter())) {
                written = snapshot;
            }
            counted = down > 0 ? snapshot : counted;
            last = step;
        }
    }

    /** The same event with its fix time, and a mark's time to live, in snapshot time. */
    Timeline.Event inSnapshotTime(Timeline.Event event) {
        Write.Builder write = event.write().toBuilder();
        long snapshot = event.snapshot();
        if (write.hasFixTime()) {
            long gap =
                    bySnapshot.getOrDefault(snapshot, Step.getDefaultInstance()).getClockGapMicros();
            long pastHalfway = write.getFixTime() - (snapshot - gap / 2) / 1000;
            if (Long.signum(pastHalfway) == -Long.signum(gap)) {
                write.setFixTime(write.getFixTime() + gap / 1000);
            }
        } else if (write.hasMark() && write.hasTtlSeconds()) {
            long expiry = snapshot + Math.round(write.getTtlSeconds() * SECOND);
            for (Step step : bySnapshot.tailMap(snapshot, false).values()) {
                expiry += step.getDownMicros();
                if (expiry <= step.getSnapshot()) {
                    break;
                }
            }
            write.setTtlSeconds((expiry - snapshot) / 1e6);
        }
        return new Timeline.Event(write.build(), snapshot, event.applied());
    }
}
