package io.starling.cluster.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.TextFormat;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Area;
import io.starling.api.v1.Center;
import io.starling.api.v1.Include;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.simulation.Timeline.State;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.model.Centres;
import io.starling.verify.fresh.LateEffects;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Judges answers by a full scan. Distances may be off by the millimetre that the contract allows, and no more. */
final class Oracle {
    private static final double SLACK_METERS = 0.001;
    private static final double TOP_SPEED = 70;
    private static final long MOST_TRAIL_MICROS = 500_000;

    private enum Fit {
        IN,
        EITHER,
        OUT;

        Fit and(Fit other) {
            return compareTo(other) > 0 ? this : other;
        }
    }

    /** A result as its reader has it. With {@code idsOnly}, members may show older reports. */
    record Shown(Query query, long snapshot, List<Member> members, boolean idsOnly, Center centre) {
        Shown(Query query, long snapshot, List<Member> members, boolean idsOnly) {
            this(query, snapshot, members, idsOnly, Center.getDefaultInstance());
        }

        static Shown of(Query query, Answer answer) {
            return new Shown(
                    RoadInputs.on(query, answer.getMap()),
                    answer.getSnapshot(),
                    answer.getMembersList(),
                    false,
                    answer.getCenter());
        }

        /** The query at the place of its centre, if that is an object. */
        Query placed() {
            return Centres.isIn(query) ? Centres.at(query, centre).build() : query;
        }

        @Override
        public String toString() {
            return TextFormat.printer().emittingSingleLine(true).printToString(query) + " at " + snapshot + " with "
                    + members.stream().map(Member::getId).toList();
        }
    }

    private final Map<String, Timeline> objects;

    Oracle(Map<String, Timeline> objects) {
        this.objects = objects;
    }

    void checkAnswer(String what, Query query, Answer answer) {
        check(what, Shown.of(query, answer), answer.getCount(), 0);
    }

    void checkStanding(String what, Shown result, int count) {
        check(what, result, count, MOST_TRAIL_MICROS);
    }

    private void check(String what, Shown result, int count, long trailMicros) {
        Center centre = result.centre;
        boolean fits = !Centres.isIn(result.query)
                || objects.get(Centres.idOf(result.query))
                        .between(result.snapshot - trailMicros, result.snapshot)
                        .anyMatch(
                                then -> centreOf(then.getValue(), then.getKey()).equals(centre));
        if (!fits || (centre.getAbsent() && count + result.members.size() > 0)) {
            throw new Violation(
                    Promise.EXACT,
                    "%s has a wrong centre: %s around %s, which was %s"
                            .formatted(
                                    what,
                                    result,
                                    centre,
                                    objects.get(Centres.idOf(result.query)).at(result.snapshot)));
        } else if (!centre.getAbsent()) {
            checkResult(what, result.placed(), result.snapshot, result.members, count, result.idsOnly);
        }
    }

    /**
     * For a result whose centre trails: what it says of that object alone, at the last snapshot at which that can have been true.
     * It is only as fresh as that.
     */
    Optional<Shown> centreAlone(Shown result) {
        if (!Centres.isIn(result.query)) {
            return Optional.empty();
        }
        return objects.get(Centres.idOf(result.query))
                .between(result.snapshot - MOST_TRAIL_MICROS, result.snapshot)
                .filter(then -> centreOf(then.getValue(), then.getKey()).equals(result.centre))
                .map(Map.Entry::getKey)
                .max(Long::compare)
                .filter(trueAt -> trueAt < result.snapshot)
                .map(trueAt -> new Shown(result.query, trueAt, List.of(), result.idsOnly, Centres.ABSENT));
    }

    private static Center centreOf(State state, long snapshot) {
        Spot spot = state.spot();
        return spot == null || !state.present(snapshot)
                ? Centres.ABSENT
                : Center.newBuilder()
                        .setEpoch(state.report().getEpoch())
                        .setSeq(state.report().getSeq())
                        .setLonE7((int) spot.lonE7())
                        .setLatE7((int) spot.latE7())
                        .build();
    }

    /** With {@code idsOnly}, members may show older reports, as in a standing area without {@code moves}. */
    void checkResult(String what, Query query, long snapshot, List<Member> members, int count, boolean idsOnly) {
        Scan scan = new Scan(query, snapshot, members, idsOnly);
        String fault = query.getCount() ? scan.countFault(count) : scan.fault();
        if (fault != null) {
            throw new Violation(
                    Promise.EXACT,
                    "%s at %d: %s%n  query %s%n  got %s"
                            .formatted(
                                    what,
                                    snapshot,
                                    fault,
                                    TextFormat.printer()
                                            .emittingSingleLine(true)
                                            .printToString(query),
                                    members.stream()
                                            .map(m -> m.getId() + "#" + m.getSeq() + "@" + m.getMeters())
                                            .toList()));
        }
    }

    /** Whether the result would be another for certain, had this object some of these writes as well. */
    boolean isChangedBy(Shown result, String id, List<Timeline.Late> late) {
        var scan = new Scan(result.placed(), result.snapshot, result.members, result.idsOnly);
        Timeline timeline = objects.get(id);
        return timeline.at(result.snapshot).stream()
                .allMatch(without ->
                        LateEffects.of(without, late, (state, one) -> timeline.with(state, one, result.snapshot))
                                .stream()
                                .anyMatch(with -> id.equals(Centres.idOf(result.query))
                                        ? !centreOf(without, result.snapshot).equals(centreOf(with, result.snapshot))
                                        : !result.centre.getAbsent() && scan.differs(id, without, with)));
    }

    /** An object that is null, unplaced or expired counts as absent. */
    void checkObject(String what, String id, long snapshot, @Nullable StoredObject got) {
        boolean present = got != null && got.getPlaced() && (got.getExpires() == 0 || snapshot < got.getExpires());
        if (present) {
            objects.get(id).sighted(asMember(got));
        }
        List<State> states = objects.get(id).at(snapshot);
        List<State> explaining = states.stream()
                .filter(s -> present
                        ? s.present(snapshot)
                                && shows(s, asMember(got))
                                && PlainFields.of(got).equals(s.fields().values())
                        : !s.present(snapshot))
                .toList();
        objects.get(id).showed(explaining, snapshot);
        if (explaining.isEmpty()) {
            throw new Violation(
                    Promise.DURABLE,
                    "%s of %s at %d gave %s, but it was %s".formatted(what, id, snapshot, got, states));
        }
    }

    private static Member asMember(StoredObject stored) {
        return Member.newBuilder()
                .setEpoch(stored.getEpoch())
                .setSeq(stored.getSeq())
                .setLonE7(stored.getLonE7())
                .setLatE7(stored.getLatE7())
                .setReported(stored.hasFixTime() ? stored.getFixTime() * 1000 : stored.getReported())
                .addAllTags(stored.getTagsList())
                .addAllMarks(stored.getMarksList())
                .build();
    }

    private static boolean shows(State state, Member member) {
        Spot spot = Objects.requireNonNull(state.spot());
        return member.getEpoch() == state.report().getEpoch()
                && member.getSeq() == state.report().getSeq()
                && (member.getReported() == state.taken() || state.reported() == Timeline.SOMETIME)
                && member.getLonE7() == spot.lonE7()
                && member.getLatE7() == spot.latE7()
                && same(member.getTagsList(), state.tags())
                && same(member.getMarksList(), state.marks());
    }

    private static boolean same(List<String> got, Set<String> wanted) {
        return got.size() == wanted.size() && got.containsAll(wanted);
    }

    /** One answer against every object. */
    private final class Scan {
        private final Query query;
        private final long snapshot;
        private final List<Member> members;
        private final boolean idsOnly;
        private final Spot centre;
        private final double radiusMeters;
        private @Nullable Spot lastSpot;

        Scan(Query query, long snapshot, List<Member> members, boolean idsOnly) {
            this.query = query;
            this.snapshot = snapshot;
            this.members = members;
            this.idsOnly = idsOnly;
            var nearest = query.getNearest();
            var circle = query.getCircle();
            centre = query.hasNearest()
                    ? Spot.ofDegrees(nearest.getLon(), nearest.getLat())
                    : Spot.ofDegrees(circle.getLon(), circle.getLat());
            radiusMeters = query.hasCircle()
                    ? circle.getMeters()
                    : nearest.hasMaxMeters() ? nearest.getMaxMeters() : Double.MAX_VALUE;
        }

        @Nullable
        String fault() {
            if (query.hasNearest() && members.size() > query.getNearest().getK()) {
                return "more than k members";
            }
            Map<String, Member> byId = new HashMap<>();
            Member previous = null;
            for (Member member : members) {
                Timeline timeline = objects.get(member.getId());
                if (byId.put(member.getId(), member) != null || timeline == null) {
                    return member.getId() + " is doubled or was never written";
                }
                timeline.sighted(member);
                List<State> explaining = timeline.at(snapshot).stream()
                        .filter(state -> fit(state, member.getId()) != Fit.OUT && (idsOnly || describes(state, member)))
                        .toList();
                timeline.showed(explaining, snapshot);
                if (explaining.isEmpty()) {
                    return "member "
                            + TextFormat.printer().emittingSingleLine(true).printToString(member) + " was "
                            + timeline.at(snapshot);
                }
                State shown = explaining.get(0);
                if (query.hasNearest() && previous != null && ranksBefore(shown, member.getId(), previous)) {
                    return member.getId() + " ranks before " + previous.getId();
                }
                previous = member;
                lastSpot = travels(shown) ? null : shown.spot();
            }
            Member kth =
                    query.hasNearest() && members.size() == query.getNearest().getK() ? previous : null;
            for (Map.Entry<String, Timeline> object : objects.entrySet()) {
                String id = object.getKey();
                if (!byId.containsKey(id) && isMissed(id, object.getValue().at(snapshot), kth)) {
                    return id + " is missing: " + object.getValue().at(snapshot);
                }
            }
            return null;
        }

        @Nullable
        String countFault(int count) {
            int least = 0;
            int most = 0;
            for (Map.Entry<String, Timeline> object : objects.entrySet()) {
                List<State> states = object.getValue().at(snapshot);
                least += isMissed(object.getKey(), states, null) ? 1 : 0;
                most += states.stream().anyMatch(state -> fit(state, object.getKey()) != Fit.OUT) ? 1 : 0;
            }
            return members.isEmpty() && count >= least && count <= most
                    ? null
                    : "a count of " + count + ", not from " + least + " to " + most;
        }

        boolean differs(String id, State without, State with) {
            if (query.getCount()) {
                return EnumSet.of(fit(without, id), fit(with, id)).equals(EnumSet.of(Fit.IN, Fit.OUT));
            } else if (members.stream().anyMatch(member -> member.getId().equals(id))) {
                return fit(with, id) == Fit.OUT
                        || fit(without, id) == Fit.OUT
                        || (!idsOnly && !looksAlike(without, with));
            }
            Member kth =
                    query.hasNearest() && members.size() == query.getNearest().getK()
                            ? members.get(members.size() - 1)
                            : null;
            lastSpot = kth == null || query.getAheadSeconds() > 0
                    ? null
                    : Spot.ofDegrees(kth.getLonE7() / 1e7, kth.getLatE7() / 1e7);
            return isMissed(id, List.of(with), kth);
        }

        /** A report that changes nothing but its seq and its time is no change. */
        private boolean looksAlike(State one, State other) {
            List<Include> asked = query.getIncludeList();
            return Objects.equals(one.spot(), other.spot())
                    && one.tags().equals(other.tags())
                    && one.marks().equals(other.marks())
                    && (!isByRoad() || cost(one).equals(cost(other)))
                    && (!asked.contains(Include.FIELDS)
                            || one.fields().values().equals(other.fields().values()))
                    && (!asked.contains(Include.SPEED)
                            || one.report().getSpeed() == other.report().getSpeed())
                    && (!asked.contains(Include.HEADING)
                            || one.report().getHeading() % 360 == other.report().getHeading() % 360)
                    && (query.hasWithin()
                            || query.hasIds()
                            || Math.abs(centre.metersTo(where(one)) - centre.metersTo(where(other)))
                                    <= 2 * SLACK_METERS);
        }

        private boolean isMissed(String id, List<State> states, @Nullable Member kth) {
            for (State state : states) {
                if (fit(state, id) != Fit.IN || (kth != null && !ranksBefore(state, id, kth))) {
                    return false;
                }
            }
            return true;
        }

        private boolean describes(State state, Member member) {
            return shows(state, member)
                    && includes(state, member)
                    && (query.hasWithin()
                            || query.hasIds()
                            || Math.abs(centre.metersTo(where(state)) - member.getMeters()) <= SLACK_METERS)
                    && (!isByRoad() || cost(state).equals(OptionalLong.of(cost(member))));
        }

        private boolean includes(State state, Member member) {
            List<Include> asked = query.getIncludeList();
            Write report = state.report();
            return member.hasFields() == asked.contains(Include.FIELDS)
                    && member.hasSpeed() == (asked.contains(Include.SPEED) && report.hasSpeed())
                    && member.hasHeading() == (asked.contains(Include.HEADING) && report.hasHeading())
                    && (!member.hasFields()
                            || member.getFields()
                                    .getValuesMap()
                                    .equals(state.fields().values()))
                    && (!member.hasSpeed() || member.getSpeed() == report.getSpeed())
                    && (!member.hasHeading() || member.getHeading() == report.getHeading() % 360);
        }

        /** Compares with the member that was looked at last. */
        private boolean ranksBefore(State state, String id, Member last) {
            if (isByRoad()) {
                long cost = cost(state).orElse(Long.MAX_VALUE);
                return cost == cost(last) ? hasLowerId(id, last) : cost < cost(last);
            }
            if (lastSpot != null && !travels(state) && lastSpot.samePlace(where(state))) {
                return hasLowerId(id, last);
            }
            return centre.metersTo(where(state)) < last.getMeters() - 2 * SLACK_METERS;
        }

        private static boolean hasLowerId(String id, Member last) {
            return Arrays.compareUnsigned(id.getBytes(UTF_8), last.getId().getBytes(UTF_8)) < 0;
        }

        private boolean isByRoad() {
            return query.getNearest().hasRoad();
        }

        private OptionalLong cost(State state) {
            return RoadInputs.cost(query.getNearest(), centre, where(state), state.report());
        }

        private static long cost(Member member) {
            return Math.round(1000 * (member.getRoadSeconds() + member.getRoadMeters()));
        }

        private Fit fit(State state, String id) {
            Fit fit = fitShape(state, id);
            if (fit != Fit.OUT && query.getNearest().hasWithin()) {
                fit = fit.and(fitArea(state, query.getNearest().getWithin()));
            }
            if (query.getFilter().hasMaxAgeSeconds() && state.reported() == Timeline.SOMETIME) {
                return fit.and(Fit.EITHER);
            }
            return state.isYoung(query.getFilter(), snapshot) ? fit : Fit.OUT;
        }

        private Fit fitArea(State state, Area area) {
            Spot spot = where(state);
            return travels(state) ? fitRoughly(spot, area) : spot.inside(area, 0, 0) ? Fit.IN : Fit.OUT;
        }

        private Fit fitShape(State state, String id) {
            if (!state.present(snapshot)
                    || (query.hasFilter() && !state.matches(query.getFilter()))
                    || query.getExcludeList().contains(id)) {
                return Fit.OUT;
            }
            Spot spot = where(state);
            if (query.hasIds()) {
                return query.getIds().getValuesList().contains(id) ? Fit.IN : Fit.OUT;
            } else if (isByRoad()) {
                return cost(state).isPresent() ? Fit.IN : Fit.OUT;
            } else if (query.hasWithin()) {
                return fitArea(state, query.getWithin());
            } else if (radiusMeters == Double.MAX_VALUE || (!travels(state) && spot.samePlace(centre))) {
                return Fit.IN;
            }
            double beyond = centre.metersTo(spot) - radiusMeters;
            return Math.abs(beyond) <= SLACK_METERS ? Fit.EITHER : beyond < 0 ? Fit.IN : Fit.OUT;
        }

        /** A projected place is not whole, so it may count either way within a centimetre of an edge. */
        private Fit fitRoughly(Spot spot, Area area) {
            if (Math.abs(spot.lonE7()) > Spot.HALF_TURN_E7 - 2 || Math.abs(spot.latE7()) > Spot.POLE_E7 - 2) {
                return Fit.EITHER;
            }
            int inside = 0;
            for (int cell = 0; cell < 9; cell++) {
                inside += spot.inside(area, cell % 3 - 1, cell / 3 - 1) ? 1 : 0;
            }
            return inside == 9 ? Fit.IN : inside == 0 ? Fit.OUT : Fit.EITHER;
        }

        private boolean travels(State state) {
            return query.getAheadSeconds() > 0
                    && state.report().getSpeed() > 0
                    && state.report().hasHeading();
        }

        private Spot where(State state) {
            Spot spot = Objects.requireNonNull(state.spot());
            Write report = state.report();
            return travels(state)
                    ? spot.travel(report.getHeading(), Math.min(TOP_SPEED, report.getSpeed()) * query.getAheadSeconds())
                    : spot;
        }
    }
}
