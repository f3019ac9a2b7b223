package io.starling.verify.check;

import io.starling.verify.check.Frontier.Witness;
import io.starling.verify.fresh.DueWrites;
import io.starling.verify.history.Event;
import java.util.List;

/** The promises that tie snapshots to real time. */
final class Times {
    static final long FRESH_MICROS = DueWrites.FRESH_MICROS;

    /** Writes, by when their acknowledgement came. */
    final Frontier acknowledged = new Frontier();

    /** Every snapshot that the cluster named, by when it was heard. */
    final Frontier shown = new Frontier();

    final ClusterClock clock = new ClusterClock();

    final ClaimedGaps gaps;
    final Tries tries;
    final Silences silences = new Silences();
    final Freshness freshness;

    private final Findings findings;

    Times(Findings findings, Fleet fleet, List<Fault> faults) {
        freshness = new Freshness(findings, fleet, shown, clock, silences);
        tries = new Tries(faults);
        gaps = new ClaimedGaps(findings, faults);
        this.findings = findings;
    }

    void checkFirstAnswer(Event event, long askedMicros, long snapshot) {
        Witness write = acknowledged.before(askedMicros);
        Witness any = shown.before(askedMicros);
        if (snapshot < write.snapshot()) {
            findings.add(Violation.MISSED_OWN_WRITE, event, () -> "answered at " + snapshot + " after " + write);
        } else if (snapshot < any.snapshot()) {
            findings.add(Violation.SNAPSHOT_WENT_BACK, event, () -> "answered at " + snapshot + " after " + any);
        }
    }
}
