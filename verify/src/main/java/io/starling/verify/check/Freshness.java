package io.starling.verify.check;

import com.google.protobuf.TextFormat;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail.Reason;
import io.starling.verify.check.Operation.Attempt;
import io.starling.verify.fresh.DueWrites;
import io.starling.verify.fresh.DueWrites.Lack;
import io.starling.verify.fresh.DueWrites.Spell;
import io.starling.verify.fresh.LateEffects;
import io.starling.verify.history.Event;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges what was called fresh. Up to level 6 no such snapshot may lack a late write. From level 7 it may, if each result that was
 * called fresh would be the same with any of them.
 */
final class Freshness {
    /** Results counted as fresh until some time, in answer to a query, a look or a ping. */
    record Claim(Event event, long askedMicros, long untilMicros) {
        String lacks(long snapshot, Object writes) {
            return "fresh until " + untilMicros / 1000 + " ms with snapshot " + snapshot + ", which lacks " + writes;
        }
    }

    private record Arrived(Operation write, long byMicros) {}

    private final Findings findings;
    private final Fleet fleet;
    private final Frontier shown;
    private final ClusterClock clock;
    private final Silences silences;

    /** Acknowledged writes, by when a gateway is known to have had them. */
    private final Frontier arrived = new Frontier();

    private final TreeMap<Long, List<Arrived>> arrivedBySnapshot = new TreeMap<>();
    private final DueWrites<Operation> dueAtSix = new DueWrites<>();
    private final DueWrites<Operation> dueAtSeven = new DueWrites<>();

    Freshness(Findings findings, Fleet fleet, Frontier shown, ClusterClock clock, Silences silences) {
        this.silences = silences;
        this.findings = findings;
        this.fleet = fleet;
        this.shown = shown;
        this.clock = clock;
    }

    /**
     * @param changed the snapshots in which its object would differ with it
     * @param unsettled those, and any in which it might matter
     */
    void add(Operation write, List<DueWrites.Try> tries, Lack changed, Lack unsettled) {
        dueAtSix.add(tries, changed, write);
        dueAtSeven.add(tries, unsettled, write);
        for (Attempt attempt : write.attempts) {
            if (attempt.holds()) {
                arrived.note(attempt.event().reached(), attempt.snapshot(), attempt.event());
                arrivedBySnapshot
                        .computeIfAbsent(attempt.snapshot(), snapshot -> new ArrayList<>(1))
                        .add(new Arrived(write, attempt.event().reached()));
            }
        }
    }

    /** None of the results is older than the snapshot. */
    void check(Claim claim, long snapshot, List<Shown> results) {
        findings.count("claims of freshness");
        if (clock.mayHaveSeven(claim.event.got())) {
            results.forEach(result -> check(claim, result));
            return;
        }
        Frontier.Witness write = arrived.before(claim.untilMicros - DueWrites.FRESH_MICROS);
        if (snapshot < write.snapshot()) {
            findings.add(Violation.LATE_UNMARKED, claim.event, () -> claim.lacks(snapshot, write));
        } else {
            triedButLacked(dueAtSix, claim, snapshot)
                    .findFirst()
                    .ifPresent(lacked ->
                            findings.add(Violation.TRIED_UNMARKED, claim.event, () -> claim.lacks(snapshot, lacked)));
        }
    }

    private void check(Claim claim, Shown result) {
        List<Operation> late = arrivedButLacked(result.snapshot(), claim.untilMicros - DueWrites.FRESH_MICROS);
        Optional<List<Operation>> change = changeOf(result, late);
        Violation kind = change.isPresent() ? Violation.LATE_UNMARKED : Violation.TRIED_UNMARKED;
        if (change.isEmpty()) {
            triedButLacked(dueAtSeven, claim, result.snapshot())
                    .map(Spell::write)
                    .forEach(late::add);
            change = changeOf(result, late);
        }
        if (!late.isEmpty()) {
            findings.count("fresh results beside late writes");
        }
        change.ifPresent(writes -> findings.add(
                kind,
                claim.event,
                () -> claim.lacks(result.snapshot(), writes) + "\n    for      "
                        + TextFormat.printer().emittingSingleLine(true).printToString(result.query())
                        + "\n    from     " + lifeOf(writes.get(0)).at(result.snapshot()).state));
    }

    private Stream<Spell<Operation>> triedButLacked(DueWrites<Operation> due, Claim claim, long snapshot) {
        return due.lackedBy(snapshot, Math.min(claim.event.got(), claim.untilMicros), claim.untilMicros).stream()
                .filter(spell -> couldBeKnown(spell, claim));
    }

    /** The cluster knows of what a gateway has got, and the Java client's standing queries of its calls. Others need word of those. */
    private boolean couldBeKnown(Spell<Operation> spell, Claim claim) {
        Event event = claim.event;
        if (!spell.write().first.source().equals(Event.CLIENT)
                || event.kind() == Event.Kind.SAMPLE
                || event.kind() == Event.Kind.GLANCE) {
            return true;
        }
        long hadMicros =
                silences.travelMicros(spell.firstMicros(), event.source(), claim.askedMicros, claim.untilMicros);
        if (hadMicros <= DueWrites.FRESH_MICROS) {
            findings.count("late writes excused by a silence");
        }
        return hadMicros > DueWrites.FRESH_MICROS;
    }

    private List<Operation> arrivedButLacked(long snapshot, long byMicros) {
        long newest = Math.max(snapshot, arrived.before(byMicros).snapshot());
        return arrivedBySnapshot.subMap(snapshot, false, newest, true).values().stream()
                .flatMap(List::stream)
                .filter(each -> each.byMicros < byMicros)
                .map(Arrived::write)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** The late writes of an object with some of which the result would be another for certain. */
    private Optional<List<Operation>> changeOf(Shown result, List<Operation> late) {
        long snapshot = result.snapshot();
        Map<Life, List<Operation>> byObject = late.stream()
                .distinct()
                .collect(Collectors.groupingBy(this::lifeOf, LinkedHashMap::new, Collectors.toList()));
        return byObject.entrySet().stream()
                .filter(own -> statesWithout(own.getValue(), snapshot).stream()
                        .allMatch(without -> result.differsInAny(
                                own.getKey().id,
                                without,
                                LateEffects.of(
                                        without, own.getValue(), (state, write) -> with(state, write, snapshot)))))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    /** What their object can have been at a snapshot that is known to lack these writes. */
    private List<State> statesWithout(List<Operation> late, long snapshot) {
        Life.Span span = lifeOf(late.get(0)).at(snapshot);
        List<State> states = span.possibleAt(snapshot).stream()
                .filter(state -> late.stream()
                        .allMatch(write ->
                                write.isMark() || write.wasRefused() || write.version.isAbove(state.version())))
                .toList();
        return states.isEmpty() ? span.possibleAt(snapshot) : states;
    }

    /** A renewal counts as having come before the marks expired. */
    private State with(State state, Operation late, long snapshot) {
        if (late.write.getMark().getRenew()) {
            long first = shown.before(late.first.sent()).snapshot() + 1;
            State before = lifeOf(late).at(first).state;
            return late.appliedAt() == 0 && first <= snapshot
                    ? state.withMarksOf(
                            marked(before.at(first), late.write, first).at(snapshot))
                    : state;
        } else if (late.isMark()) {
            return marked(state, late.write, snapshot);
        }
        return late.version.isAbove(state.version())
                ? state.after(clock.inSnapshotTime(late.write, snapshot, 0), snapshot, true)
                : state.afterLate(late.write);
    }

    private static State marked(State state, Write mark, long snapshot) {
        return state.obstacle(mark.getMark(), snapshot) == Reason.NO_REASON ? state.after(mark, snapshot, true) : state;
    }

    private Life lifeOf(Operation write) {
        return fleet.life(write.write.getId());
    }
}
