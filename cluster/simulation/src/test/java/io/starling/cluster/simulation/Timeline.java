package io.starling.cluster.simulation;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Member;
import io.starling.api.v1.Write;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.verify.fresh.DueWrites;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one object was at each snapshot, worked out from the outcomes of its writes. Clients cannot tell the order of
 * racing writes within a snapshot, so it keeps every state that some order explains. Mostly there is one.
 * A report that was overtaken while its outcome was unknown adds the states in which it shows.
 */
final class Timeline {
    /** A write that took effect, or a mark that conflicted, at a snapshot. */
    record Event(Write write, long snapshot, boolean applied) {
        /** A report or removal that came only after a newer one, and has had its effect on the labels by then. */
        static Event late(Write write, long snapshot) {
            return new Event(write, snapshot, false);
        }
    }

    /** A plain or late report, or a mark with no key, which applied after the one snapshot and by the other, or never. */
    record Doubt(Write report, long afterSnapshot, long untilSnapshot, boolean late) {}

    /** A mark's expiry and holder, and the report that was stored when it was last added or renewed. */
    record Tenure(long expiry, String holder, Write under) {}

    /** A write that a snapshot lacks, and the first snapshot that could have held it. */
    record Late(Write write, long earliest) {}

    /** Stands for the expiry that a renewal in doubt has given. */
    private static final long LINGERING = Long.MAX_VALUE - 1;

    /** Stands for the snapshot of a report in doubt. */
    static final long SOMETIME = -1;

    /** The spot is null until the first report and after a removal. */
    record State(
            Write report,
            long reported,
            @Nullable Spot spot,
            Set<String> tags,
            Map<String, Tenure> expiries,
            Write ofTags,
            PlainFields fields) {
        /** From when its age counts. */
        long taken() {
            return report.hasFixTime() ? Math.min(reported, report.getFixTime() * 1000) : reported;
        }

        boolean present(long snapshot) {
            return spot != null && snapshot < expiry(report, taken());
        }

        boolean isYoung(Filter filter, long snapshot) {
            long ageMs = (snapshot - taken()) / 1000;
            return !filter.hasMaxAgeSeconds() || (present(snapshot) && ageMs / 1e3 <= filter.getMaxAgeSeconds());
        }

        Set<String> marks() {
            return expiries.keySet();
        }

        /** Without the marks that have expired. */
        State at(long snapshot) {
            Map<String, Tenure> left = new TreeMap<>(expiries);
            return left.values().removeIf(tenure -> tenure.expiry <= snapshot)
                    ? new State(report, reported, spot, tags, left, ofTags, fields)
                    : this;
        }

        State withMarks(Map<String, Tenure> marks) {
            return new State(report, reported, spot, tags, marks, ofTags, fields);
        }

        State afterLate(Write late) {
            boolean removes = late.getOp() == Write.Op.REMOVE;
            boolean retags = (removes || late.hasTags()) && newer(late, ofTags.getEpoch(), ofTags.getSeq());
            Map<String, Tenure> left = new TreeMap<>(expiries);
            left.values().removeIf(mark -> removes && newer(late, mark.under.getEpoch(), mark.under.getSeq()));
            return new State(
                    report,
                    reported,
                    spot,
                    retags ? new TreeSet<>(late.getTags().getValuesList()) : tags,
                    left,
                    retags ? late : ofTags,
                    fields.after(late, report));
        }

        List<String> heldBy(String holder) {
            return marks().stream()
                    .filter(mark -> expiries.get(mark).holder.equals(holder))
                    .toList();
        }

        boolean matches(Filter filter) {
            return filter.getAllList().stream().allMatch(this::has)
                    && fields.match(filter)
                    && (filter.getAnyCount() == 0
                            || filter.getAnyList().stream().anyMatch(this::has))
                    && filter.getNoneList().stream().noneMatch(this::has);
        }

        private boolean has(String label) {
            return tags.contains(label) || expiries.containsKey(label);
        }

        @Override
        public String toString() {
            return "(%d/%d at %d, %s, tags %s, marks %s, fields %s, ttl %s)"
                    .formatted(
                            report.getEpoch(),
                            report.getSeq(),
                            reported,
                            spot == null ? "absent" : report.getLon() + " " + report.getLat(),
                            tags,
                            expiries,
                            fields.values(),
                            report.getTtlSeconds());
        }
    }

    private final TreeMap<Long, List<State>> states = new TreeMap<>();

    private final String id;
    private final List<Event> events;
    private final List<Doubt> doubts;
    private final List<Doubt> doubtedMarks;
    private final List<Doubt> doubtedLate;
    private final Map<Doubt, Event> sightings = new LinkedHashMap<>();

    /** For each late report in doubt whose tags were shown, a snapshot by which it had applied. */
    private final Map<Doubt, Long> lateSightings = new LinkedHashMap<>();

    private final Map<Doubt, Long> appliedBy;

    Timeline(String id, List<Event> events, List<Doubt> doubts) {
        this(id, events, doubts, Map.of());
    }

    private Timeline(String id, List<Event> events, List<Doubt> doubts, Map<Doubt, Long> appliedBy) {
        this.appliedBy = appliedBy;
        this.id = id;
        this.events = events;
        this.doubts = doubts.stream()
                .filter(doubt -> !doubt.report.hasMark() && !doubt.late)
                .toList();
        doubtedLate = doubts.stream().filter(Doubt::late).toList();
        doubtedMarks = doubts.stream().filter(doubt -> doubt.report.hasMark()).toList();
        Write none = Write.newBuilder().setEpoch(-1).build();
        states.put(0L, List.of(new State(none, 0, null, Set.of(), Map.of(), none, PlainFields.NONE)));
        Map<Long, List<Event>> bySnapshot = new TreeMap<>();
        events.forEach(event -> bySnapshot
                .computeIfAbsent(event.snapshot, unused -> new ArrayList<>())
                .add(event));
        bySnapshot.forEach((snapshot, racing) -> {
            Set<State> after = new LinkedHashSet<>();
            states.floorEntry(snapshot).getValue().forEach(before -> explain(before, snapshot, racing, after));
            if (after.isEmpty()) {
                throw new Violation(
                        Promise.DURABLE, "no order explains the outcomes " + racing + " of " + id + " " + at(snapshot));
            }
            states.put(snapshot, List.copyOf(after));
        });
    }

    /** All states that it may have had at some snapshot of this span, each with such a snapshot. */
    Stream<Map.Entry<Long, State>> between(long from, long through) {
        Stream<Long> changes = states.subMap(from, false, through, true).keySet().stream()
                .flatMap(snapshot -> Stream.of(snapshot - 1, snapshot));
        return Stream.concat(Stream.of(from, through), changes)
                .flatMap(snapshot -> at(snapshot).stream().map(state -> Map.entry(snapshot, state)));
    }

    List<State> at(long snapshot) {
        List<State> certain = states.floorEntry(snapshot).getValue().stream()
                .flatMap(state -> variants(state, snapshot).stream())
                .distinct()
                .toList();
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

    /**
     * A snapshot lacks a report while it has an older one. It lacks a mark, until the object next changes, if it would have
     * other marks had that applied at the earliest snapshot.
     */
    DueWrites.Lack lackOf(Write write, long earliest) {
        if (write.hasMark()) {
            long next = Objects.requireNonNullElse(states.ceilingKey(earliest), Long.MAX_VALUE);
            var atOnce = new Event(write, earliest, true);
            return new DueWrites.Lack(
                    next,
                    snapshot -> at(earliest).stream()
                            .map(before -> mark(before, atOnce))
                            .allMatch(with -> with != null
                                    && at(snapshot).stream()
                                            .allMatch(without -> lacks(without, with.at(snapshot), write))));
        }
        Predicate<State> isOlder = state -> newer(write, state.report.getEpoch(), state.report.getSeq());
        long reached = states.entrySet().stream()
                .filter(entry -> !entry.getValue().stream().allMatch(isOlder))
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return new DueWrites.Lack(reached, snapshot -> at(snapshot).stream().allMatch(isOlder));
    }

    /** A mark that has a key is missing until it is settled, and so are the labels of an overtaken write, wherever the object goes. */
    DueWrites.Lack wholeLackOf(Write write, long earliest) {
        String key = write.getMark().getKey();
        boolean hasLabels = write.hasTags() || write.hasFields() || write.getOp() == Write.Op.REMOVE;
        if (write.hasMark() ? key.isEmpty() : !hasLabels) {
            return lackOf(write, earliest);
        }
        long settled = events.stream()
                .filter(event -> write.hasMark()
                        ? event.write.getMark().getKey().equals(key)
                        : !event.write.hasMark()
                                && event.write.getEpoch() == write.getEpoch()
                                && event.write.getSeq() == write.getSeq())
                .mapToLong(Event::snapshot)
                .min()
                .orElse(Long.MAX_VALUE);
        return new DueWrites.Lack(settled, snapshot -> true);
    }

    /** The state with one more write. A renewal counts as having come before the marks expired. */
    State with(State state, Late late, long snapshot) {
        if (late.write.getMark().getRenew()) {
            List<State> before = at(late.earliest);
            State renewed = before.size() == 1 && late.earliest <= snapshot
                    ? mark(before.get(0), new Event(late.write, late.earliest, true))
                    : null;
            return renewed == null ? state : state.withMarks(renewed.at(snapshot).expiries);
        }
        boolean applies = late.write.hasMark() || newer(late.write, state.report.getEpoch(), state.report.getSeq());
        return Objects.requireNonNullElse(step(state, new Event(late.write, snapshot, applies)), state);
    }

    private static boolean lacks(State without, State with, Write mark) {
        return !without.marks().containsAll(with.marks())
                || mark.getMark().getDropList().stream()
                        .anyMatch(name ->
                                without.marks().contains(name) && !with.marks().contains(name));
    }

    /** A member that shows a report in doubt tells when it applied. */
    void sighted(Member member) {
        for (Doubt doubt : doubts) {
            if (doubt.report.getEpoch() == member.getEpoch() && doubt.report.getSeq() == member.getSeq()) {
                if (member.getReported() <= doubt.afterSnapshot) {
                    throw new Violation(Promise.EXACT, id + " shows a report from before it was sent: " + member);
                }
                if (member.getReported() > doubt.untilSnapshot) {
                    throw new Violation(
                            Promise.DURABLE, id + " shows a report that applied after its until: " + member);
                }
                sightings.putIfAbsent(doubt, new Event(doubt.report, member.getReported(), true));
            }
        }
    }

    /** Takes all the states that explain an answer. If each has the tags of a late write in doubt, that has applied. */
    void showed(List<State> explaining, long snapshot) {
        for (Doubt doubt : doubtedLate) {
            if (!explaining.isEmpty() && explaining.stream().allMatch(state -> state.ofTags.equals(doubt.report))) {
                boolean isRetried = events.stream()
                        .anyMatch(event -> event.snapshot <= snapshot
                                && !event.write.hasMark()
                                && event.write.getEpoch() == doubt.report.getEpoch()
                                && event.write.getSeq() == doubt.report.getSeq());
                if (!isRetried) {
                    lateSightings.merge(doubt, Math.min(snapshot, doubt.untilSnapshot), Math::min);
                }
            }
        }
    }

    boolean hasSightings() {
        return !sightings.isEmpty() || !lateSightings.isEmpty();
    }

    /** The same, with each report that was sighted as certain as an acknowledged one. */
    Timeline settled() {
        List<Event> known = new ArrayList<>(events);
        known.addAll(sightings.values());
        return new Timeline(
                id,
                known,
                Stream.of(doubts, doubtedMarks, doubtedLate)
                        .flatMap(List::stream)
                        .filter(doubt -> !sightings.containsKey(doubt))
                        .toList(),
                lateSightings);
    }

    static boolean newer(Write one, long epoch, long seq) {
        return one.getEpoch() != epoch ? one.getEpoch() > epoch : one.getSeq() > seq;
    }

    private void explain(State before, long snapshot, List<Event> left, Set<State> ends) {
        for (State state : variants(before, snapshot)) {
            if (left.isEmpty()) {
                ends.add(state);
            }
            for (int i = 0; i < left.size(); i++) {
                List<Event> rest = new ArrayList<>(left);
                State next = step(state, rest.remove(i));
                if (next != null) {
                    explain(next, snapshot, rest, ends);
                }
            }
        }
    }

    /** What the state may have become by this snapshot, through expiries, and through drops and renewals in doubt. */
    private Set<State> variants(State state, long snapshot) {
        State sure = state;
        for (Doubt doubt : doubtedLate) {
            sure = snapshot >= appliedBy.getOrDefault(doubt, Long.MAX_VALUE) ? sure.afterLate(doubt.report) : sure;
        }
        Set<State> variants = new LinkedHashSet<>(List.of(sure));
        for (Doubt doubt : doubtedLate) {
            if (snapshot > doubt.afterSnapshot) {
                variants.add(sure.afterLate(doubt.report));
            }
        }
        for (Doubt doubt : doubtedMarks) {
            Mark mark = doubt.report.getMark();
            for (State known : snapshot > doubt.afterSnapshot ? List.copyOf(variants) : List.<State>of()) {
                for (String name : known.heldBy(mark.getHolder())) {
                    Map<String, Tenure> marks = new TreeMap<>(known.expiries);
                    Tenure held = marks.remove(name);
                    long expiry = held.expiry;
                    if (mark.getRenew() && expiry < LINGERING) {
                        marks.put(name, new Tenure(LINGERING, mark.getHolder(), held.under));
                    }
                    if (!mark.getRenew() || expiry <= LINGERING) {
                        variants.add(known.withMarks(marks));
                    }
                }
            }
        }
        return variants.stream()
                .map(variant -> variant.at(snapshot))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private static long expiry(Write write, long from) {
        return write.hasTtlSeconds() ? from + Math.round(write.getTtlSeconds() * 1e6) : Long.MAX_VALUE;
    }

    /** Whether a report in doubt may have brought an absent object back. */
    private boolean mayBeBack(State state, long snapshot) {
        return doubts.stream()
                .anyMatch(doubt ->
                        snapshot > doubt.afterSnapshot && step(state, new Event(doubt.report, SOMETIME, true)) != null);
    }

    private @Nullable State mark(State state, Event event) {
        Mark mark = event.write.getMark();
        List<String> own = state.heldBy(mark.getHolder());
        List<String> added = mark.getRenew() && mark.getAddCount() == 0 ? own : mark.getAddList();
        boolean entitled = mark.getRenew()
                ? !added.isEmpty() && own.containsAll(added)
                : added.stream()
                        .allMatch(name -> own.contains(name) || !state.marks().contains(name));
        boolean needsPresence = mark.hasCondition() && !state.marks().containsAll(added);
        boolean due = entitled
                && state.matches(mark.getCondition())
                && ((mark.getCondition().hasMaxAgeSeconds() && mayBeBack(state, event.snapshot))
                        ? event.applied
                        : state.isYoung(mark.getCondition(), event.snapshot))
                && (!needsPresence
                        || state.present(event.snapshot)
                        || (event.applied && mayBeBack(state, event.snapshot)));
        if (due != event.applied) {
            return null;
        }
        Map<String, Tenure> marks = new TreeMap<>(state.expiries);
        if (event.applied) {
            for (String name : added) {
                long least = mark.getRenew() ? marks.get(name).expiry : 0;
                marks.put(
                        name,
                        new Tenure(
                                Math.max(least, expiry(event.write, event.snapshot)), mark.getHolder(), state.report));
            }
            mark.getDropList().stream()
                    .filter(name -> mark.getHolder().isEmpty() || own.contains(name))
                    .forEach(marks::remove);
        }
        PlainFields fields = event.applied ? state.fields.after(event.write, state.report) : state.fields;
        return new State(state.report, state.reported, state.spot, state.tags, marks, state.ofTags, fields);
    }

    /** Returns null if the event could not have had its outcome in this state. */
    private @Nullable State step(State state, Event event) {
        Write write = event.write;
        if (write.getOp() == Write.Op.MARK) {
            return mark(state, event);
        } else if (!event.applied) {
            return state.afterLate(write);
        } else if (state.reported != 0 && !newer(write, state.report.getEpoch(), state.report.getSeq())) {
            return null;
        } else if (write.getOp() == Write.Op.REMOVE) {
            return new State(
                    write, event.snapshot, null, Set.of(), Map.of(), write, state.fields.after(write, state.report));
        }
        Set<String> tags = write.hasTags() ? new TreeSet<>(write.getTags().getValuesList()) : state.tags;
        Write ofTags = write.hasTags() ? write : state.ofTags;
        return new State(
                write,
                event.snapshot,
                Spot.ofDegrees(write.getLon(), write.getLat()),
                tags,
                state.expiries,
                ofTags,
                state.fields.after(write, state.report));
    }
}
