package io.starling.verify.check;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail.Reason;
import io.starling.verify.fresh.DueWrites;
import io.starling.verify.fresh.DueWrites.Lack;
import io.starling.verify.history.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;

/** Which snapshots lack each of one object's writes for certain. */
final class Lacks {
    private final NavigableMap<Long, Life.Span> spans;
    private final Map<Version, Long> lastShown = new HashMap<>();

    Lacks(NavigableMap<Long, Life.Span> spans) {
        this.spans = spans;
    }

    void stoodAt(Version version, long snapshot) {
        lastShown.merge(version, snapshot, Math::max);
    }

    /** Call once the spans are complete. */
    void addTo(Times times, List<Operation> writes) {
        Map<Version, Long> reached = earliestSnapshots(writes, times);
        for (Operation write : writes) {
            Lack lack = write.isMark()
                    ? ofMark(write, times)
                    : new Lack(reached.getOrDefault(write.version, 0L), snapshot -> true);
            List<DueWrites.Try> tries = times.tries.of(write);
            times.freshness.add(write, tries, lack, unsettled(write, lack));
        }
    }

    /** For each report, the first snapshot that may hold it or a newer one. */
    private Map<Version, Long> earliestSnapshots(List<Operation> writes, Times times) {
        List<Operation> reports = new ArrayList<>(writes);
        reports.removeIf(Operation::isMark);
        reports.sort((one, other) ->
                Boolean.compare(one.version.isAbove(other.version), other.version.isAbove(one.version)));
        Map<Version, Long> earliest = new HashMap<>();
        long olderStoodAt = 0;
        for (Operation report : reports) {
            long ifInDoubt = report.wasRefused() ? Long.MAX_VALUE : Math.max(olderStoodAt, before(report, times)) + 1;
            earliest.put(report.version, report.appliedAt() != 0 ? report.appliedAt() : ifInDoubt);
            olderStoodAt = Math.max(olderStoodAt, lastShown.getOrDefault(report.version, 0L));
        }
        long ofNewer = Long.MAX_VALUE;
        for (int i = reports.size() - 1; i >= 0; i--) {
            ofNewer = earliest.merge(reports.get(i).version, ofNewer, Math::min);
        }
        return earliest;
    }

    /** Until the object next changes, a snapshot lacks a mark if it would have other marks had that applied at once. */
    private Lack ofMark(Operation mark, Times times) {
        long first = before(mark, times) + 1;
        // Without a key, an attempt that nobody told of may have applied sooner than the one that settled it.
        boolean dated = mark.settledAt() != 0
                && !(mark.isKeyless() && mark.first.source().equals(Event.CLIENT));
        long settled = mark.wasRefused() ? Long.MAX_VALUE : dated ? mark.settledAt() : first;
        Life.Span span = spans.floorEntry(first).getValue();
        var asked = mark.write.getMark();
        boolean applies = span.doubts.isEmpty()
                && mark.count(Outcome.CONFLICT) < mark.attempts.size()
                && span.state.obstacle(asked, first) == Reason.NO_REASON;
        long next = Objects.requireNonNullElse(spans.higherKey(first), Long.MAX_VALUE);
        return new Lack(applies ? Math.min(settled, next) : 0, snapshot -> {
            Set<String> without = span.state.at(snapshot).marks().keySet();
            State with = span.state.at(first).after(mark.write, first, true).at(snapshot);
            return !without.containsAll(with.marks().keySet())
                    || asked.getDropList().stream()
                            .anyMatch(name ->
                                    without.contains(name) && !with.marks().containsKey(name));
        });
    }

    /** A mark that has a key is missing until it is settled, and so are the labels of an overtaken write, wherever the object goes. */
    private static Lack unsettled(Operation write, Lack atLeast) {
        if (write.isKeyless()) {
            return atLeast;
        } else if (write.wasRefused()) {
            return new Lack(Long.MAX_VALUE, snapshot -> true);
        }
        long settled = write.isMark()
                ? write.settledAt()
                : Math.max(
                        atLeast.before(),
                        write.overtaken().map(Operation.Attempt::snapshot).orElse(0L));
        return new Lack(settled, snapshot -> true);
    }

    private static long before(Operation write, Times times) {
        return times.shown.before(write.first.sent()).snapshot();
    }
}
