package io.starling.cluster.simulation;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Member;
import io.starling.api.v1.Write;
import io.starling.cluster.simulation.Violation.Promise;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one object was at each snapshot, worked out from the outcomes of its writes. Clients cannot tell the order of
 * racing writes within a snapshot, so it keeps every state that some order explains. Mostly there is one.
 * A report that was overtaken while its outcome was unknown adds the states in which it shows.
 */
final class Timeline {
    /** A write that took effect, or a mark that conflicted, at a snapshot. */
    record Event(Write write, long snapshot, boolean applied) {}

    /** A report with no tags or expiry, which applied at some snapshot after this one, or never. */
    record Doubt(Write report, long afterSnapshot) {}

    /** Stands for the snapshot of a report in doubt. */
    static final long SOMETIME = -1;

    /** The spot is null until the first report and after a removal. */
    record State(Write report, long reported, @Nullable Spot spot, Set<String> tags, Set<String> marks) {
        boolean present(long snapshot) {
            return spot != null
                    && (!report.hasTtlSeconds() || snapshot < reported + Math.round(report.getTtlSeconds() * 1e6));
        }

        boolean matches(Filter filter) {
            return filter.getAllList().stream().allMatch(this::has)
                    && (filter.getAnyCount() == 0
                            || filter.getAnyList().stream().anyMatch(this::has))
                    && filter.getNoneList().stream().noneMatch(this::has);
        }

        private boolean has(String label) {
            return tags.contains(label) || marks.contains(label);
        }

        @Override
        public String toString() {
            return "(%d/%d at %d, %s, tags %s, marks %s, ttl %s)"
                    .formatted(
                            report.getEpoch(),
                            report.getSeq(),
                            reported,
                            spot == null ? "absent" : report.getLon() + " " + report.getLat(),
                            tags,
                            marks,
                            report.getTtlSeconds());
        }
    }

    private final TreeMap<Long, List<State>> states = new TreeMap<>();

    private final String id;
    private final List<Event> events;
    private final List<Doubt> doubts;
    private final Map<Doubt, Event> sightings = new LinkedHashMap<>();

    Timeline(String id, List<Event> events, List<Doubt> doubts) {
        this.id = id;
        this.events = events;
        this.doubts = doubts;
        states.put(0L, List.of(new State(Write.getDefaultInstance(), 0, null, Set.of(), Set.of())));
        Map<Long, List<Event>> bySnapshot = new TreeMap<>();
        events.forEach(event -> bySnapshot
                .computeIfAbsent(event.snapshot, unused -> new ArrayList<>())
                .add(event));
        bySnapshot.forEach((snapshot, racing) -> {
            Set<State> after = new LinkedHashSet<>();
            states.floorEntry(snapshot).getValue().forEach(before -> explain(before, racing, after));
            if (after.isEmpty()) {
                throw new Violation(
                        Promise.DURABLE, "no order explains the outcomes " + racing + " of " + id + " " + at(snapshot));
            }
            states.put(snapshot, List.copyOf(after));
        });
    }

    List<State> at(long snapshot) {
        List<State> certain = states.floorEntry(snapshot).getValue();
        if (doubts.isEmpty()) {
            return certain;
        }
        List<State> possible = new ArrayList<>(certain);
        for (Doubt doubt : doubts) {
            for (State state : certain) {
                State shown = step(state, new Event(doubt.report, SOMETIME, true));
                if (shown != null && snapshot > doubt.afterSnapshot) {
                    possible.add(shown);
                }
            }
        }
        return possible;
    }

    /** A member that shows a report in doubt tells when it applied. */
    void sighted(Member member) {
        for (Doubt doubt : doubts) {
            if (doubt.report.getEpoch() == member.getEpoch() && doubt.report.getSeq() == member.getSeq()) {
                if (member.getReported() <= doubt.afterSnapshot) {
                    throw new Violation(Promise.EXACT, id + " shows a report from before it was sent: " + member);
                }
                sightings.putIfAbsent(doubt, new Event(doubt.report, member.getReported(), true));
            }
        }
    }

    boolean hasSightings() {
        return !sightings.isEmpty();
    }

    /** The same, with each report that was sighted as certain as an acknowledged one. */
    Timeline settled() {
        List<Event> known = new ArrayList<>(events);
        known.addAll(sightings.values());
        return new Timeline(
                id,
                known,
                doubts.stream().filter(doubt -> !sightings.containsKey(doubt)).toList());
    }

    static boolean newer(Write one, long epoch, long seq) {
        return one.getEpoch() != epoch ? one.getEpoch() > epoch : one.getSeq() > seq;
    }

    private static void explain(State state, List<Event> left, Set<State> ends) {
        if (left.isEmpty()) {
            ends.add(state);
        }
        for (int i = 0; i < left.size(); i++) {
            List<Event> rest = new ArrayList<>(left);
            State next = step(state, rest.remove(i));
            if (next != null) {
                explain(next, rest, ends);
            }
        }
    }

    /** Returns null if the event could not have had its outcome in this state. */
    private static @Nullable State step(State state, Event event) {
        Write write = event.write;
        if (write.getOp() == Write.Op.MARK) {
            if (state.matches(write.getMark().getCondition()) != event.applied) {
                return null;
            }
            Set<String> marks = new TreeSet<>(state.marks);
            if (event.applied) {
                marks.addAll(write.getMark().getAddList());
                marks.removeAll(write.getMark().getDropList());
            }
            return new State(state.report, state.reported, state.spot, state.tags, marks);
        } else if (state.reported != 0 && !newer(write, state.report.getEpoch(), state.report.getSeq())) {
            return null;
        } else if (write.getOp() == Write.Op.REMOVE) {
            return new State(write, event.snapshot, null, Set.of(), Set.of());
        }
        Set<String> tags = write.hasTags() ? new TreeSet<>(write.getTags().getValuesList()) : state.tags;
        return new State(write, event.snapshot, Spot.ofDegrees(write.getLon(), write.getLat()), tags, state.marks);
    }
}
