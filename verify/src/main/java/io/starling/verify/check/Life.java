package io.starling.verify.check;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail.Reason;
import io.starling.verify.check.Operation.Attempt;
import io.starling.verify.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One object: its writes, whether their outcomes are right, and from them its state at every snapshot. */
final class Life {
    /** The time from one write that is known to have applied to the next. */
    static final class Span {
        final State state;

        /** What the state may have turned into, by writes whose fate nobody told. */
        final List<State> doubts = new ArrayList<>();

        /** The attempts of those writes. */
        final List<Attempt> doubted = new ArrayList<>();

        long stillKnownAt;
        long goneBy = Long.MAX_VALUE;

        Span(State state) {
            this.state = state;
        }

        List<State> possibleAt(long snapshot) {
            List<State> possible = new ArrayList<>(doubts);
            possible.add(state);
            possible.replaceAll(one -> one.at(snapshot));
            return possible;
        }
    }

    final String id;
    final Trail trail = new Trail();
    private final Findings findings;
    private final Map<Version, Operation> reports = new LinkedHashMap<>();
    private final Map<String, Operation> marks = new LinkedHashMap<>();
    private final Map<Version, Long> sightings = new HashMap<>();
    private final TreeMap<Long, Span> spans = new TreeMap<>(Map.of(Long.MIN_VALUE, new Span(State.UNBORN)));
    private final Lacks lacks = new Lacks(spans);

    Life(String id, Findings findings) {
        this.id = id;
        this.findings = findings;
    }

    void add(Write write, int index, Attempt attempt) {
        String name = write.getMark().getKey().isEmpty()
                ? "keyless " + marks.size()
                : write.getMark().getKey();
        Operation operation = write.getOp() == Write.Op.MARK
                ? marks.computeIfAbsent(name, key -> new Operation(write, attempt.event(), index))
                : reports.computeIfAbsent(Version.of(write), key -> new Operation(write, attempt.event(), index));
        if (!operation.write.equals(write)) {
            findings.count(operation.isMark() ? "keys used again" : "sequence numbers used again");
            if (attempt.holds() || attempt.outcome() == Outcome.CONFLICT) {
                findings.add(
                        Violation.WRONG_OUTCOME,
                        attempt.event(),
                        () -> attempt + " with the key or seq of " + operation);
            }
            return;
        }
        operation.attempts.add(attempt);
        if (attempt.event().sent() < operation.first.sent()) {
            operation.first = attempt.event();
        }
    }

    /** An answer showed this report, and named the snapshot that applied it. */
    void sighted(Version version, long reported) {
        sightings.putIfAbsent(version, reported);
    }

    /** An answer showed that this report was the newest at its snapshot. */
    void stoodAt(Version version, long snapshot) {
        lacks.stoodAt(version, snapshot);
    }

    @Nullable
    Operation report(Version version) {
        return reports.get(version);
    }

    Span at(long snapshot) {
        return spans.floorEntry(snapshot).getValue();
    }

    /** Call once, after the last attempt and sighting. */
    void replay(Times times) {
        List<Operation> operations = new ArrayList<>(reports.values());
        operations.addAll(marks.values());
        operations.sort(Comparator.comparingLong(Operation::turnMicros).thenComparingInt(operation -> operation.index));
        var acknowledged = new TreeMap<Long, Version>(Map.of(Long.MIN_VALUE, Version.NONE));
        for (int i = 0; i < operations.size(); ) {
            Operation operation = operations.get(i);
            int end = i + 1;
            if (operation.isKeyless()) {
                boolean overtaken =
                        end < operations.size() && operations.get(end).first.sent() < operation.first.got();
                replayKeyless(operation, overtaken, times);
            } else if (operation.isMark()) {
                while (end < operations.size() && operations.get(end).round().equals(operation.round())) {
                    end++;
                }
                replayRace(operations.subList(i, end), times);
            } else {
                replayReport(operation, times);
                operation.attempts.stream()
                        .filter(Attempt::holds)
                        .forEach(attempt -> acknowledged.merge(attempt.event().got(), operation.version, Life::higher));
            }
            i = end;
        }
        lacks.addTo(times, operations);
        Version highest = Version.NONE;
        for (var entry : acknowledged.entrySet()) {
            highest = higher(highest, entry.getValue());
            entry.setValue(highest);
        }
        for (Operation report : reports.values()) {
            for (Attempt attempt : report.attempts) {
                checkOutcome(
                        report,
                        attempt,
                        acknowledged.lowerEntry(attempt.event().sent()).getValue(),
                        times);
            }
        }
    }

    private void replayReport(Operation report, Times times) {
        if (report.wasRefused()) {
            return;
        }
        report.seenFrom = report.write.hasFixTime() ? 0 : sightings.getOrDefault(report.version, 0L);
        if (report.count(Outcome.APPLIED) > 1) {
            findings.add(Violation.RETRY_DIFFERS, report.first, () -> "applied twice: " + report);
        }
        Span last = spans.lastEntry().getValue();
        if (report.version.isAbove(last.state.version())) {
            if (report.appliedAt() != 0) {
                apply(report, times);
            } else {
                doubt(report, times);
            }
        } else if (report.appliedAt() != 0) {
            findings.add(Violation.SEQUENCE_WENT_BACK, report.first, () -> report + " applied over " + last.state);
        } else {
            replayLate(report);
        }
    }

    /** It has had its effect by the first snapshot that called it superseded, and sooner if an attempt went unanswered. */
    private void replayLate(Operation report) {
        var last = spans.lastEntry();
        State after = last.getValue().state.afterLate(report.write);
        if (after.equals(last.getValue().state)) {
            return;
        }
        findings.count("late tags and removals");
        List<Attempt> open = report.attempts.stream()
                .filter(attempt -> attempt.outcome() == Outcome.UNKNOWN
                        || attempt.event().source().equals(Event.CLIENT))
                .toList();
        if (!open.isEmpty()) {
            last.getValue().doubted.addAll(open);
            last.getValue().doubts.add(after);
            trail.addDoubt(after, last.getKey());
        }
        report.attempts.stream()
                .filter(attempt -> attempt.outcome() == Outcome.SUPERSEDED)
                .mapToLong(Attempt::snapshot)
                .min()
                .ifPresent(snapshot -> begin(report, after, open.isEmpty() ? snapshot : last.getKey(), snapshot));
    }

    private void replayRace(List<Operation> race, Times times) {
        var winners = race.stream().filter(mark -> mark.appliedAt() != 0).toList();
        var losers =
                race.stream().filter(mark -> mark.count(Outcome.CONFLICT) > 0).toList();
        var open = race.stream()
                .filter(mark -> !mark.wasRefused() && !winners.contains(mark) && !losers.contains(mark))
                .toList();
        findings.count(race.size() > 1 ? "races" : "lone marks");
        if (winners.stream().anyMatch(losers::contains)) {
            findings.add(Violation.RETRY_DIFFERS, race.get(0).first, () -> "both won and lost: " + race);
        }
        for (Operation mark : race) {
            if (mark.count(Outcome.INVALID) + mark.count(Outcome.SUPERSEDED) + mark.count(Outcome.DUPLICATE) > 0) {
                findings.add(Violation.WRONG_OUTCOME, mark.first, mark::toString);
            }
        }
        // A claim or its object may expire between two racers, so each is judged at its own snapshot.
        race.stream()
                .filter(mark -> winners.contains(mark) || losers.contains(mark))
                .sorted(Comparator.comparingLong(Operation::settledAt).thenComparing(mark -> !winners.contains(mark)))
                .forEach(mark -> replayMark(mark, race, !open.isEmpty(), times));
        for (Operation mark : open) {
            Span last = spans.lastEntry().getValue();
            if (last.state.at(Long.MAX_VALUE - 1).matches(mark.write.getMark().getCondition())) {
                doubt(mark, times);
            }
        }
    }

    /**
     * The Java client may have sent a renewal several times, and those attempts may apply before and after the one that it
     * tells of. It gives a release a key, which the history lacks, so that applies once.
     *
     * @param overtaken whether its reply came only after the next write was sent
     */
    private void replayKeyless(Operation mark, boolean overtaken, Times times) {
        findings.count(mark.write.getMark().getRenew() ? "renewals" : "holders' releases");
        if (mark.wasRefused() && mark.count(Outcome.INVALID) == 0) {
            return;
        }
        boolean open = overtaken || mark.count(Outcome.UNKNOWN) > 0;
        boolean repeated =
                mark.first.source().equals(Event.CLIENT) && mark.write.getMark().getRenew();
        boolean doubted = (open || repeated) && doubtKeyless(mark, times);
        if (!open) {
            replayMark(mark, List.of(mark), doubted && mark.write.getMark().getRenew(), times);
        }
        if (!open && doubted && mark.appliedAt() != 0) {
            doubtKeyless(mark, times);
        }
    }

    private boolean doubtKeyless(Operation mark, Times times) {
        long earliest = times.shown.before(mark.first.sent()).snapshot();
        boolean possible =
                spans.lastEntry().getValue().state.obstacle(mark.write.getMark(), earliest) == Reason.NO_REASON;
        if (possible) {
            doubt(mark, times);
        }
        return possible;
    }

    /** @param othersOpen whether a write without an outcome may have come first: another racer, or the same renewal */
    private void replayMark(Operation mark, List<Operation> race, boolean othersOpen, Times times) {
        State before = spans.lastEntry().getValue().state;
        Mark asked = mark.write.getMark();
        Reason obstacle = before.obstacle(asked, mark.settledAt());
        boolean won = mark.appliedAt() != 0;
        boolean excused = othersOpen && won == asked.getRenew();
        if (won != (obstacle == Reason.NO_REASON) && !excused) {
            findings.add(Violation.WRONG_CLAIM, mark.first, () -> mark + " of " + race + " on " + before);
        }
        if (won) {
            apply(mark, times);
        }
        if (!asked.getHolder().isEmpty() && (won || !excused)) {
            checkDetails(mark, obstacle, times);
        }
    }

    /** A holder is told when its marks end, or what stood in its way. */
    private void checkDetails(Operation mark, Reason obstacle, Times times) {
        State after = spans.lastEntry().getValue().state;
        for (Attempt attempt : mark.attempts) {
            findings.count("replies to holders");
            boolean wrong = switch (attempt.outcome()) {
                case APPLIED ->
                    attempt.detail().getExpires()
                            != times.clock.foreseen(after.expiryOf(mark.write.getMark()), attempt.snapshot());
                case CONFLICT -> attempt.detail().getReason() != obstacle;
                case REFUSED, UNKNOWN -> false;
                default -> true;
            };
            if (wrong) {
                findings.add(
                        Violation.WRONG_OUTCOME,
                        attempt.event(),
                        () -> mark + " was told " + attempt.detail().getReason() + " and the expiry "
                                + attempt.detail().getExpires() + ", with " + obstacle + " and then " + after);
            }
        }
    }

    private void apply(Operation operation, Times times) {
        long snapshot = operation.appliedAt();
        Event event = operation.first;
        if (operation.attempts.stream().anyMatch(attempt -> attempt.holds() && attempt.snapshot() != snapshot)) {
            findings.add(Violation.RETRY_DIFFERS, event, operation::toString);
        }
        Frontier.Witness shown = times.shown.before(event.sent());
        if (snapshot <= shown.snapshot()) {
            findings.add(Violation.SNAPSHOT_WENT_BACK, event, () -> operation + " was sent after " + shown);
        }
        if (snapshot > shown.snapshot()
                && operation.attempts.stream()
                        .noneMatch(attempt -> attempt.mayApplyAt(snapshot)
                                && times.shown.before(attempt.event().sent()).snapshot() < snapshot)) {
            findings.add(Violation.APPLIED_TOO_LATE, event, () -> operation + " applied at " + snapshot);
        }
        var last = spans.lastEntry();
        if (snapshot < last.getKey()) {
            findings.add(
                    Violation.SEQUENCE_WENT_BACK, event, () -> operation + " applied before " + last.getValue().state);
        }
        Write write =
                times.clock.inSnapshotTime(operation.write, snapshot, sightings.getOrDefault(operation.version, 0L));
        begin(operation, last.getValue().state.after(write, snapshot, true), snapshot, snapshot);
    }

    /** @param earliest the first snapshot in which it may have had its effect */
    private void begin(Operation cause, State state, long earliest, long snapshot) {
        long from = Math.max(snapshot, spans.lastKey());
        if (!cause.isMark()) {
            trail.add(spans.lastEntry().getValue().state, state, Math.max(earliest, spans.lastKey()), from);
        }
        spans.put(from, new Span(state));
    }

    private void doubt(Operation operation, Times times) {
        findings.count("writes in doubt");
        Span last = spans.lastEntry().getValue();
        last.doubted.addAll(operation.attempts);
        long shown = times.shown.before(operation.first.sent()).snapshot();
        State after = last.state.after(operation.write, shown, false);
        last.doubts.add(after);
        if (!operation.isMark()) {
            trail.addDoubt(after, shown);
        } else if (operation.write.hasTtlSeconds()) {
            last.doubts.add(last.state); // Its marks may have come and gone.
        }
    }

    /** @param floor the highest version that was acknowledged before the attempt was sent */
    private void checkOutcome(Operation report, Attempt attempt, Version floor, Times times) {
        if (attempt.holds() && floor.isAbove(report.version)) {
            findings.add(
                    Violation.LOST_WRITE,
                    attempt.event(),
                    () -> report + " held, after " + floor + " was acknowledged");
        }
        boolean wrong = attempt.outcome() == Outcome.CONFLICT
                || (attempt.outcome() == Outcome.INVALID && !mayLackProof(report, attempt, times));
        if (attempt.outcome() == Outcome.SUPERSEDED) {
            Operation stored = reports.get(attempt.stored());
            wrong = stored == null
                    || stored.wasRefused()
                    || stored.first.sent() > attempt.event().got()
                    || !stored.version.isAbove(report.version)
                    || floor.isAbove(stored.version)
                    || overtook(stored, report, attempt.event());
        }
        if (attempt.holds() && attempt.detail().getExpired() != hadExpired(report.write, attempt.snapshot())) {
            findings.add(Violation.WRONG_OUTCOME, attempt.event(), () -> report + " is wrong about having expired");
        }
        if (wrong) {
            findings.add(
                    Violation.WRONG_OUTCOME,
                    attempt.event(),
                    () -> report + " names " + attempt.stored() + "; " + floor + " was acknowledged before");
        }
    }

    /**
     * A late write that sets or ends something is invalid if it cannot be proved the first with its seq. None here is overtaken by
     * more reports than an object remembers, so that takes one from before the cluster noted them.
     */
    private boolean mayLackProof(Operation report, Attempt attempt, Times times) {
        Write write = report.write;
        return (write.getOp() == Write.Op.REMOVE || write.hasTags() || write.hasFields())
                && report.appliedAt() == 0
                && reports.values().stream()
                        .anyMatch(newer -> newer.version.isAbove(report.version)
                                && !newer.wasRefused()
                                && newer.first.sent() < attempt.event().got()
                                && times.clock.mayHaveReachedSeven(
                                        newer.first.sent(), attempt.event().got()));
    }

    private static boolean hadExpired(Write report, long snapshot) {
        return report.getOp() == Write.Op.UPDATE
                && !State.UNBORN.after(report, snapshot, true).mustExistAt(snapshot);
    }

    /** Whether a write applied before the one in front of it in their only request. */
    private static boolean overtook(Operation later, Operation earlier, Event request) {
        return earlier.attempts.size() == 1
                && !request.source().equals(Event.CLIENT)
                && later.attempts.stream()
                        .anyMatch(attempt -> attempt.event().equals(request) && attempt.outcome() == Outcome.APPLIED);
    }

    private static Version higher(Version one, Version other) {
        return one.isAbove(other) ? one : other;
    }
}
