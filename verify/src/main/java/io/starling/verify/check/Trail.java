package io.starling.verify.check;

import io.starling.api.v1.Write;
import io.starling.verify.fences.Step;
import io.starling.verify.fences.Step.Expiry;
import io.starling.verify.fences.Step.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.OptionalLong;

/** Every state that reports and removals gave one object, or may have. A fence also sees those that no snapshot shows. */
final class Trail {
    private record Change(State state, long snapshot, long until, boolean certain) {}

    private final List<Change> changes = new ArrayList<>();

    /** A late write that repeats the object's tags and fields gives fences nothing to judge, so they need not notice it. */
    void add(State before, State after, long earliest, long snapshot) {
        boolean noticed = !after.version().equals(before.version())
                || !after.tags().equals(before.tags())
                || !after.at(snapshot).marks().equals(before.at(snapshot).marks())
                || !after.fields().values().equals(before.fields().values());
        changes.add(new Change(after, earliest, snapshot, noticed));
    }

    void addDoubt(State state, long notBefore) {
        changes.add(new Change(state, notBefore, Step.ANY_TIME, false));
    }

    List<Step<State>> steps(Life life, ClusterClock clock, long through) {
        List<Step<State>> steps = new ArrayList<>();
        long creditedFrom = 0;
        for (Change change : changes) {
            if (change.certain && change.until > through) {
                break;
            }
            State state = change.state;
            // The state has its fix time in snapshot time, and an event has it as it was sent.
            Write sent = Objects.requireNonNull(life.report(state.version())).write;
            var report = new Report(
                    sent.getEpoch(),
                    sent.getSeq(),
                    sent.getOp() == Write.Op.REMOVE,
                    (int) state.point().lonE7(),
                    (int) state.point().latE7(),
                    sent.hasFixTime() ? OptionalLong.of(sent.getFixTime()) : OptionalLong.empty());
            // Below level 6, a fix that is older than a downtime keeps the credit that its object had.
            creditedFrom = state.dated() && !sent.hasFixTime() ? state.reported() : creditedFrom;
            steps.add(new Step<>(
                    state,
                    report,
                    change.snapshot,
                    change.until,
                    change.certain,
                    expiry(state, sent, clock, creditedFrom)));
        }
        return steps;
    }

    /** A report that is not dated applied at some time from {@code reported} on, but is no younger than its fix. */
    private static Expiry expiry(State state, Write sent, ClusterClock clock, long creditedFrom) {
        long appliedBy = state.dated() ? state.reported() : Long.MAX_VALUE;
        long taken = state.taken();
        long earliest = state.expires();
        long latest = earliest;
        if (sent.hasFixTime() && sent.hasTtlSeconds()) {
            LongSummaryStatistics fixMillis = clock.fixTimes(sent.getFixTime(), state.reported(), appliedBy);
            long life = Math.round(sent.getTtlSeconds() * 1e6);
            taken = Math.min(state.reported(), fixMillis.getMin() * 1000);
            earliest = taken + life;
            latest = Math.min(appliedBy, fixMillis.getMax() * 1000) + life;
        } else if (!state.dated()) {
            return Expiry.notBefore(earliest);
        }
        long from = clock.lastServed(taken);
        from = state.reported() < clock.upgradedBy() ? Math.min(from, creditedFrom) : from;
        return new Expiry(earliest, latest, clock.putOff(latest, from, appliedBy));
    }
}
