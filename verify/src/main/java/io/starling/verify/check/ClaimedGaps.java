package io.starling.verify.check;

import io.starling.api.v1.ClusterStatus;
import io.starling.verify.history.Event;
import java.util.List;

/** A clock gap in the status excuses other ages, so the recorder's own clock must bear it out. */
final class ClaimedGaps {
    /** A smaller difference is no gap for the cluster either. */
    private static final long SLACK_MICROS = 1_000_000;

    /** A few statuses may have been held up on their way. */
    private static final long LASTING_MICROS = 3_000_000;

    private final Findings findings;
    private final List<Fault> faults;
    private long unconfirmedSince = Long.MAX_VALUE;

    ClaimedGaps(Findings findings, List<Fault> faults) {
        this.findings = findings;
        this.faults = faults;
    }

    void onStatus(Event event, long startMillis) {
        ClusterStatus status = event.reply(ClusterStatus.parser());
        long nowMicros = startMillis * 1000 + event.got();
        long gap = status.getClockGapMicros();
        long seen = status.getSnapshot() - nowMicros;
        if (gap == 0
                || Math.abs(gap - seen) <= SLACK_MICROS
                || faults.stream()
                        .anyMatch(
                                fault -> fault.name().startsWith("clock") && fault.startMillis() * 1000 <= nowMicros)) {
            unconfirmedSince = Long.MAX_VALUE;
            return;
        }
        unconfirmedSince = Math.min(unconfirmedSince, event.got());
        if (event.got() - unconfirmedSince >= LASTING_MICROS) {
            findings.add(
                    Violation.INCONCLUSIVE,
                    event,
                    () -> "the status gives a clock gap of " + gap / 1000
                            + " ms, and this machine's clock one of " + seen / 1000
                            + " ms. Sync the clocks, or list a fault whose name starts with 'clock'.");
        }
    }
}
