package io.starling.verify.check;

import io.starling.api.v1.Include;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query with the reach of one answer to it. A full nearest answer reaches to its last member. Given the reach, each
 * object can be judged by itself, so that one whose state is in doubt does not make the others uncertain.
 */
final class Question {
    /** The run's ids are ASCII, so this is the order of their bytes. */
    static final Comparator<Member> RANK = Comparator.<Member>comparingLong(Ways::cost)
            .thenComparingDouble(member -> member.hasRoadSeconds() || member.hasRoadMeters() ? 0 : member.getMeters())
            .thenComparing(Member::getId);

    private static final double PRECISION_METERS = 0.001;

    private final Query query;
    private final Point centre;
    private final double reachMeters;
    private final @Nullable Member last;

    private final @Nullable Ways ways;

    /** @param map the hash that the answer names, if it is by road */
    Question(Query query, List<Member> members, String map) {
        ways = Ways.of(query.getNearest(), map);
        this.query = query;
        var nearest = query.getNearest();
        centre = query.hasNearest()
                ? Point.of(nearest.getLon(), nearest.getLat())
                : Point.of(query.getCircle().getLon(), query.getCircle().getLat());
        last = query.hasNearest() && members.size() >= nearest.getK()
                ? members.stream().max(RANK).orElse(null)
                : null;
        double limit = query.hasCircle()
                ? query.getCircle().getMeters()
                : nearest.hasMaxMeters() ? nearest.getMaxMeters() : Double.POSITIVE_INFINITY;
        reachMeters = last == null ? limit : Math.min(limit, last.getMeters());
    }

    boolean mustHold(String id, State state, long snapshot) {
        return state.mustExistAt(snapshot)
                && (ways != null
                        ? reachesByRoad(id, state, ways)
                        : reaches(state, -PRECISION_METERS) || winsTie(id, state))
                && wants(id, state);
    }

    boolean mayHold(String id, State state, long snapshot) {
        return state.mayExistAt(snapshot)
                && (ways != null ? reachesByRoad(id, state, ways) : reaches(state, PRECISION_METERS))
                && wants(id, state);
    }

    boolean isRightDistance(Member member, State state) {
        return (!hasCentre() || Math.abs(member.getMeters() - meters(state)) <= PRECISION_METERS)
                && (ways == null || ways.cost(state) == Ways.cost(member));
    }

    /** Whether an answer by road names one of the run's maps, and is right about being off its roads. */
    boolean fitsItsMap(boolean offRoad) {
        return !query.getNearest().hasRoad() || (ways != null && ways.offRoad == offRoad);
    }

    boolean hasIncludedValues(Member member, State state) {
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
                && (!member.hasHeading() || member.getHeading() == report.getHeading());
    }

    boolean isAsFar(State one, State other) {
        return (!hasCentre() || Math.abs(meters(one) - meters(other)) <= 2 * PRECISION_METERS)
                && (ways == null || ways.cost(one) == ways.cost(other));
    }

    boolean hasCentre() {
        return query.hasNearest() || query.hasCircle();
    }

    double meters(State state) {
        return centre.meters(state.pointAfter(query.getAheadSeconds()));
    }

    private boolean wants(String id, State state) {
        return state.matches(query.getFilter())
                && !query.getExcludeList().contains(id)
                && (!query.hasIds() || query.getIds().getValuesList().contains(id));
    }

    private boolean reaches(State state, double slackMeters) {
        if (query.hasIds()) {
            return true;
        }
        if (query.hasWithin()) {
            return Areas.contains(query.getWithin(), state.point());
        }
        Point point = state.pointAfter(query.getAheadSeconds());
        return centre.chordMeters(point) <= reachMeters + slackMeters
                && centre.meters(point) <= reachMeters + slackMeters;
    }

    /** Costs are whole numbers, so nothing is in doubt at the edge. */
    private boolean reachesByRoad(String id, State state, Ways known) {
        long cost = known.cost(state);
        return cost != Ways.NO_WAY
                && (last == null
                        || cost < Ways.cost(last)
                        || (cost == Ways.cost(last) && id.compareTo(last.getId()) <= 0));
    }

    private boolean winsTie(String id, State state) {
        return last != null
                && query.getAheadSeconds() == 0
                && state.point().lonE7() == last.getLonE7()
                && state.point().latE7() == last.getLatE7()
                && id.compareTo(last.getId()) < 0;
    }
}
