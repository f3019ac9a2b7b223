package io.starling.cluster.simulation;

import io.starling.api.v1.Write;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Step;
import java.util.Collection;
import java.util.TreeMap;

/** What the cuts have said of downtime and of the clocks, and what that makes of the times in a write. */
final class StepTimes {
    private static final long SECOND = 1_000_000;
    private static final long BREAK = SECOND / 4;

    private final TreeMap<Long, Step> bySnapshot = new TreeMap<>();

    void observe(Envelope message) {
        message.getCuts().getSteps().getStepsList().forEach(step -> bySnapshot.putIfAbsent(step.getSnapshot(), step));
    }

    /**
     * Every break in the cuts must count as downtime, and nothing may but a break in the writes.
     * No time that has aged a mark becomes downtime later.
     */
    void judge() {
        long written = 0;
        long counted = 0;
        Step last = Step.getDefaultInstance();
        for (Step step : bySnapshot.values()) {
            long snapshot = step.getSnapshot();
            long down = step.getDownMicros();
            long pause = last.getNumber() > 0 && last.getNumber() + 1 == step.getNumber()
                    ? snapshot - last.getSnapshot()
                    : 0;
            boolean tooLittle = pause > BREAK && down < pause;
            boolean tooMuch = down > 0 && (snapshot - written <= BREAK || snapshot - down < Math.max(written, counted));
            if (step.getWritersList().stream().anyMatch(run -> run.getThrough() > run.getAfter())) {
                written = snapshot;
            }
            if (tooLittle || tooMuch || (pause > 0 && down > 0 && down != pause)) {
                throw new Violation(Promise.EXACT, "the downtime is wrong in " + step + " after " + last);
            }
            counted = down > 0 ? snapshot : counted;
            last = step;
        }
    }

    Collection<Step> through(long snapshot) {
        return bySnapshot.headMap(snapshot, true).values();
    }

    /** The same event with its fix time, and a mark's time to live, in snapshot time, and with the condition that its level implies. */
    Timeline.Event inSnapshotTime(Timeline.Event event) {
        Write.Builder write = event.write().toBuilder();
        long snapshot = event.snapshot();
        if (write.hasFixTime()) {
            long gap =
                    bySnapshot.getOrDefault(snapshot, Step.getDefaultInstance()).getClockGapMicros();
            write.setFixTime(inSnapshotTime(write.getFixTime(), snapshot, gap));
        } else if (write.hasMark() && write.hasTtlSeconds()) {
            long expiry = snapshot + Math.round(write.getTtlSeconds() * SECOND);
            write.setTtlSeconds((prolonged(snapshot, expiry) - snapshot) / 1e6);
        }
        // A holder's mark needs presence as if it had a condition.
        if (!write.getMark().getHolder().isEmpty()) {
            write.getMarkBuilder().getConditionBuilder();
        }
        return new Timeline.Event(write.build(), snapshot, event.applied());
    }

    /** A fix time is read by the voters' clocks if it is nearer to those than to the snapshot. */
    static long inSnapshotTime(long fixTime, long snapshot, long gap) {
        long pastHalfway = fixTime - (snapshot - gap / 2) / 1000;
        return Long.signum(pastHalfway) == -Long.signum(gap) ? fixTime + gap / 1000 : fixTime;
    }

    /** When a wait ends that began at this snapshot, and would have ended then if the cluster had always served. */
    private long prolonged(long snapshot, long due) {
        long end = due;
        for (Step step : bySnapshot.tailMap(snapshot, false).values()) {
            end += step.getDownMicros();
            if (end <= step.getSnapshot()) {
                return end;
            }
        }
        return Math.max(end, bySnapshot.lastKey() + 1);
    }
}
