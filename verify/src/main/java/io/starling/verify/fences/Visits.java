package io.starling.verify.fences;

import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceEvent.Kind;
import io.starling.api.v1.FenceEvent.Reason;
import io.starling.verify.fences.Step.Report;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the events of one object at one fence. It searches for a course of the writes that makes just those events. There is
 * only one course, but for writes of unknown fate, a circle's very edge, and expiries near a downtime.
 *
 * <p>The events of an expiry or of a changed fence may come some snapshots late, so they are due only before the object's next write.
 */
public final class Visits<S> {
    private static final int SHOWN = 3;

    /**
     * A point of one course. The counts say how many of each list it has behind it.
     *
     * @param last the step that applied last, or -1
     * @param snapshot the least that anything further can have
     */
    private record Point(int steps, int last, int editions, int events, long snapshot) {
        boolean isVisiting() {
            return events % 2 == 1;
        }

        Point afterStep(int made, long at) {
            return new Point(steps + 1, steps, editions, events + made, at);
        }

        int progress() {
            return steps + editions + events;
        }
    }

    private final List<Step<S>> steps;
    private final List<Edition<S>> editions;
    private final List<FenceEvent> events;
    private final Deque<Point> open = new ArrayDeque<>(4);
    private final Set<Point> tried = new HashSet<>();
    private long upgraded;

    /** Each list is in order. The events are all that there were up to the last certain step, at least. */
    public Visits(List<Step<S>> steps, List<Edition<S>> editions, List<FenceEvent> events) {
        this.steps = steps;
        this.editions = editions;
        this.events = events;
    }

    /** Before this snapshot the cluster may have been below level 6, where a leave's time can precede its enter's. */
    public Visits<S> upgradedBy(long snapshot) {
        upgraded = snapshot;
        return this;
    }

    /** Returns what is wrong, in words. */
    public Optional<String> check() {
        return search(new Point(0, -1, 0, 0, 0));
    }

    /**
     * Goes on from an earlier check, which covered all editions and ended with the first of these steps.
     *
     * @param visiting whether it also covered the first of these events, which began a visit that lasts
     */
    public Optional<String> checkFurther(boolean visiting) {
        return search(
                new Point(1, 0, editions.size(), visiting ? 1 : 0, steps.get(0).snapshot()));
    }

    private Optional<String> search(Point start) {
        Point furthest = start;
        for (Point point = start; point != null; point = open.pollLast()) {
            if (point.steps == steps.size() && point.events == events.size()) {
                return Optional.empty();
            }
            // While there is only one course, no other can come to the same point.
            if ((open.isEmpty() && tried.isEmpty()) || tried.add(point)) {
                furthest = point.progress() > furthest.progress() ? point : furthest;
                expire(point);
                if (point.editions < editions.size()) {
                    changeFence(point, editions.get(point.editions));
                }
                if (point.steps < steps.size()) {
                    write(point, steps.get(point.steps));
                }
            }
        }
        return Optional.of(explain(furthest));
    }

    private void expire(Point point) {
        FenceEvent event = nextEvent(point);
        if (event != null && point.isVisiting() && event.getReason() == Reason.EXPIRED) {
            Step<S> last = steps.get(point.last);
            if (last.expiry().allows(false, event.getSnapshot()) && describes(event, last.report(), last.report())) {
                open.add(new Point(point.steps, point.last, point.editions, point.events + 1, event.getSnapshot()));
            }
        }
    }

    private void changeFence(Point point, Edition<S> edition) {
        long from = Math.max(point.snapshot, edition.snapshot());
        Step<S> last = point.last < 0 ? null : steps.get(point.last);
        if (last == null || mayEndUp(point.isVisiting(), point, edition, last, edition.snapshot())) {
            open.add(new Point(point.steps, point.last, point.editions + 1, point.events, from));
        }
        FenceEvent event = nextEvent(point);
        if (last != null
                && event != null
                && event.getReason() == Reason.FENCE
                && event.getSnapshot() >= from
                && describes(event, last.report(), last.report())
                && mayEndUp(!point.isVisiting(), point, edition, last, edition.snapshot())) {
            open.add(new Point(point.steps, point.last, point.editions + 1, point.events + 1, event.getSnapshot()));
        }
    }

    private void write(Point point, Step<S> step) {
        if (!step.certain()) {
            open.add(new Point(point.steps + 1, point.last, point.editions, point.events, point.snapshot));
        }
        long from = Math.max(point.snapshot, step.snapshot());
        long to = step.until();
        if (point.editions < editions.size()) {
            to = Math.min(to, editions.get(point.editions).snapshot() - 1);
        }
        if (point.isVisiting()) {
            to = Math.min(to, steps.get(point.last).expiry().leftBy() - 1);
        }
        Edition<S> edition = point.editions == 0 ? Edition.deleted(0) : editions.get(point.editions - 1);
        // A report of unknown fate may have expired on arrival, if it has a fix time.
        long arrival = step.report().fixTime().isPresent() ? to : step.snapshot();
        if (from <= to && mayEndUp(point.isVisiting(), point, edition, step, isLate(point, step) ? to : arrival)) {
            open.add(point.afterStep(0, from));
        }
        FenceEvent event = nextEvent(point);
        if (event != null
                && event.getSnapshot() >= from
                && event.getSnapshot() <= to
                && describes(
                        event, point.last < 0 ? null : steps.get(point.last).report(), step.report())
                && mayEndUp(!point.isVisiting(), point, edition, step, event.getSnapshot())
                && hasItsReason(event, point, edition, step)) {
            open.add(point.afterStep(1, event.getSnapshot()));
        }
    }

    /** Whether it was superseded, and so changed only labels. */
    private boolean isLate(Point point, Step<S> step) {
        return point.last >= 0 && steps.get(point.last).report().equals(step.report());
    }

    /** An expired object enters nothing, but one that is inside stays until the leave of its expiry. */
    private boolean mayEndUp(boolean visiting, Point point, Edition<S> edition, Step<S> step, long snapshot) {
        if (step.report().removal() || !edition.filter().test(step.state())) {
            return !visiting;
        }
        boolean byPlace = edition.side().apply(step.state()).allows(visiting);
        boolean byAge = point.isVisiting() ? visiting : step.expiry().allows(visiting, snapshot);
        return visiting ? byPlace && byAge : byPlace || byAge;
    }

    private boolean hasItsReason(FenceEvent event, Point point, Edition<S> edition, Step<S> step) {
        if (step.report().removal()) {
            return event.getReason() == Reason.REMOVED;
        }
        boolean byFilter = event.getReason() == Reason.FILTER;
        if (!byFilter && event.getReason() != Reason.MOVED) {
            return false;
        }
        if (point.isVisiting()) {
            return edition.side().apply(step.state()).allows(byFilter);
        }
        if (point.last < 0 || steps.get(point.last).report().removal()) {
            return !byFilter;
        }
        Step<S> last = steps.get(point.last);
        boolean byPlace = edition.side().apply(last.state()).allows(byFilter);
        boolean byAge = last.expiry().allows(byFilter, event.getSnapshot());
        return byFilter ? byPlace && byAge : byPlace || byAge;
    }

    /** Returns it only if it is of the kind whose turn it is, and no older than what came before. */
    private @Nullable FenceEvent nextEvent(Point point) {
        if (point.events == events.size()) {
            return null;
        }
        FenceEvent event = events.get(point.events);
        boolean inTurn = point.isVisiting()
                ? event.getKind() == Kind.LEAVE
                        && event.getEntered() == events.get(point.events - 1).getTime()
                : event.getKind() == Kind.ENTER;
        return inTurn && event.getSnapshot() >= point.snapshot ? event : null;
    }

    /** A removal has the place of the report before it. Only a new report gives an event its fix time. */
    private boolean describes(FenceEvent event, @Nullable Report before, Report report) {
        Report placed = report.removal() && before != null ? before : report;
        long snapshotMillis = event.getSnapshot() / 1000;
        long time = report.equals(before) ? snapshotMillis : report.fixTime().orElse(snapshotMillis);
        return event.getSeq() == report.seq()
                && event.getEpoch() == report.epoch()
                && event.getLonE7() == placed.lonE7()
                && event.getLatE7() == placed.latE7()
                && (event.getTime() == Math.max(time, event.getEntered())
                        || (event.getTime() == time && event.getSnapshot() < upgraded));
    }

    private String explain(Point point) {
        var story = new StringBuilder("its writes do not make these events. They agree up to the lines with a >.");
        for (int i = Math.max(0, point.editions - 1); i < Math.min(editions.size(), point.editions + 1); i++) {
            story.append(line(i == point.editions))
                    .append("fence changed at " + editions.get(i).snapshot());
        }
        for (int i = Math.max(0, point.steps - SHOWN); i < Math.min(steps.size(), point.steps + SHOWN); i++) {
            Step<S> step = steps.get(i);
            story.append(line(i == point.steps))
                    .append(step.certain() ? "write at " : "unknown write from ")
                    .append(step.snapshot() + " " + step.report() + " " + step.expiry());
            if (point.editions > 0) {
                Edition<S> edition = editions.get(point.editions - 1);
                story.append(" " + edition.side().apply(step.state()))
                        .append(edition.filter().test(step.state()) ? "" : ", filtered out");
            }
        }
        for (int i = Math.max(0, point.events - SHOWN); i <= Math.min(events.size(), point.events + SHOWN); i++) {
            story.append(line(i == point.events))
                    .append(i < events.size() ? describe(events.get(i)) : "no more events");
        }
        return story.toString();
    }

    private static String line(boolean marked) {
        return marked ? "\n  > " : "\n    ";
    }

    /** Without its object and its fence. */
    public static String describe(FenceEvent event) {
        return event.getKind() + " " + event.getReason() + " at " + event.getSnapshot() + " with report "
                + event.getEpoch() + "." + event.getSeq() + " place " + event.getLonE7() + "," + event.getLatE7()
                + " time " + event.getTime() + (event.hasEntered() ? " entered " + event.getEntered() : "");
    }
}
