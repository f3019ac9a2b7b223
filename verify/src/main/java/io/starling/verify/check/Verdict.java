package io.starling.verify.check;

import io.starling.verify.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Whether a history keeps the promises.
 *
 * @param violations how many there were of each kind
 * @param report for people, with the summary last
 */
public record Verdict(Map<Violation, Long> violations, List<String> report) {
    /** Has the history play its events twice, so that the answers need not stay in memory. */
    public static Verdict of(Consumer<Consumer<Event>> history, List<Fault> faults) {
        var findings = new Findings();
        var fleet = new Fleet(findings);
        var times = new Times(findings, fleet, faults);
        var fences = new FenceEvents(findings, fleet);
        var evidence = new Evidence(findings, fleet, times, fences);
        history.accept(evidence);
        if (!evidence.ended) {
            throw new IllegalArgumentException("The record has no end, so writes may be missing from it.");
        }
        if (times.acknowledged.before(Long.MAX_VALUE).snapshot() == 0) {
            findings.add(
                    Violation.INCONCLUSIVE,
                    Event.noted(Event.Kind.END, "the run", 0, 0, ""),
                    () -> "no write was acknowledged. A token needs the roles read and write.");
        }
        times.clock.check(findings);
        fleet.replay(times);
        fences.check(times);
        var outages = new Outages(findings, faults);
        history.accept(new Answers(findings, fleet, times, outages));

        List<String> report = new ArrayList<>(findings.details);
        report.addAll(outages.describe());
        report.add("Checked: " + findings.checked);
        report.add(
                findings.violations.isEmpty() ? "PASSED: every promise was kept." : "FAILED: " + findings.violations);
        return new Verdict(findings.violations, report);
    }
}
