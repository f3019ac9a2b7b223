package io.starling.verify.check;

import io.starling.api.v1.Write;
import io.starling.verify.fences.Step;
import io.starling.verify.fences.Step.Expiry;
import io.starling.verify.fences.Step.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/** Every state that reports and removals gave one object, or may have. A fence also sees those that no snapshot shows. */
final class Trail {
    private record Change(State state, long snapshot, boolean certain) {}

    private final List<Change> changes = new ArrayList<>();

    void add(State state, long snapshot) {
        changes.add(new Change(state, snapshot, true));
    }

    void addDoubt(State state, long notBefore) {
        changes.add(new Change(state, notBefore, false));
    }

    List<Step<State>> steps(Life life, ClusterClock clock, long through) {
        List<Step<State>> steps = new ArrayList<>();
        long creditedFrom = 0;
        for (Change change : changes) {
            if (change.certain && change.snapshot > through) {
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
            long expires = state.expires();
            Expiry expiry;
            if (sent.hasFixTime() && sent.hasTtlSeconds() && (!state.dated() || clock.hadGapAround(state.reported()))) {
                expiry = Expiry.notBefore(0);
            } else if (state.dated()) {
                long from = clock.lastServed(state.taken());
                from = state.reported() < clock.upgradedBy() ? Math.min(from, creditedFrom) : from;
                expiry = new Expiry(expires, expires, clock.putOff(expires, from, state.reported()));
            } else {
                expiry = Expiry.notBefore(expires);
            }
            steps.add(new Step<>(state, report, change.snapshot, change.certain, expiry));
        }
        return steps;
    }
}
