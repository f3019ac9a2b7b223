package io.starling.index.queries;

import io.starling.index.objects.IdTable;
import io.starling.index.objects.Motion;
import io.starling.index.objects.ObjectTable;
import io.starling.index.objects.RegionObjects;
import io.starling.index.results.ChangeWriter;
import io.starling.index.store.Packed;
import io.starling.model.geo.Place;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Sphere;
import io.starling.roads.Chart;
import io.starling.roads.Metric;
import io.starling.roads.Snap;
import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * The rows of nearest queries. Each has the query's <i>candidates</i> in rank order: always a prefix of the true ranking
 * that holds every object nearer than its <i>guard</i>, so the first k are the result.
 *
 * <p>A candidate is one word: its distance as a float, and its slot. Those with the same float rank by their exact
 * distances, and then by id. Their records must agree with their words.
 */
final class Ranking implements ChangeWriter.Ruler {
    static final int NONE = -1;

    /** More than a distance's error. */
    static final double ROUNDING_METERS = 0.001;

    /** In place of a guard: every object within the limit is a candidate. */
    static final float SEES_ALL = Float.POSITIVE_INFINITY;

    private static final int K_AND_SIZE = QueryRows.HEAD_WORDS;
    private static final int GUARD_AND_ROOM = K_AND_SIZE + 1;
    private static final int CENTRE = GUARD_AND_ROOM + 1;
    private static final int COS_LAT = CENTRE + 1;
    private static final int LIMIT = COS_LAT + 1;
    private static final int SECONDS = LIMIT + 1;
    private static final int FIRST = SECONDS + 1;

    /** Up to this many candidates are read one by one, without a branch. */
    private static final int FEW = 20;

    /** In place of the seconds. Like looking ahead, it makes an object's motion matter. */
    private static final long BY_ROAD = -1;

    private final IntFunction<RegionQuery> queryAt;
    private final QueryRows rows;
    private final Charts charts;
    private final ObjectTable table;
    private final IdTable ids;
    private final Projection projection = new Projection();

    /** It must not keep a map that has been replaced. */
    private WeakReference<RoadTools> tools = new WeakReference<>(null);

    Ranking(QueryRows rows, Charts charts, RegionObjects fleet, IntFunction<RegionQuery> queryAt) {
        this.charts = charts;
        this.queryAt = queryAt;
        this.rows = rows;
        table = fleet.table;
        ids = fleet.ids;
    }

    static int words(int room) {
        return FIRST + room;
    }

    /** Gives a row the query's centre and limit, and no candidates. */
    void aim(NearestQuery query) {
        long[] words = rows.words;
        int row = query.row;
        words[row + K_AND_SIZE] = Packed.of(query.k, 0);
        words[row + CENTRE] = query.place();
        words[row + COS_LAT] = Double.doubleToRawLongBits(query.cosLat);
        words[row + LIMIT] = Double.doubleToRawLongBits(query.limitMeters);
        words[row + SECONDS] = query.road == null ? Double.doubleToRawLongBits(query.aheadSeconds) : BY_ROAD;
        words[row + GUARD_AND_ROOM] = Packed.of(Float.floatToRawIntBits(SEES_ALL), query.room());
    }

    int k(int row) {
        return Packed.high(rows.words[row + K_AND_SIZE]);
    }

    int size(int row) {
        return Packed.low(rows.words[row + K_AND_SIZE]);
    }

    /** With this many candidates it must be {@link #trim}med. */
    int room(int row) {
        return Packed.low(rows.words[row + GUARD_AND_ROOM]);
    }

    int members(int row) {
        return Math.min(k(row), size(row));
    }

    /** Whether it must search to know its result. */
    boolean isShort(int row) {
        return size(row) < k(row) && guard(row) != SEES_ALL;
    }

    /** Whether its last candidate is as far as its guard. */
    boolean endsAtGuard(int row) {
        return size(row) > 0 && Packed.high(rows.words[end(row) - 1]) == Packed.high(rows.words[row + GUARD_AND_ROOM]);
    }

    /** Returns where the words end that are in use. */
    int end(int row) {
        return row + FIRST + size(row);
    }

    long centre(int row) {
        return rows.words[row + CENTRE];
    }

    double limitMeters(int row) {
        return Double.longBitsToDouble(rows.words[row + LIMIT]);
    }

    boolean isByRoad(int row) {
        return rows.words[row + SECONDS] == BY_ROAD;
    }

    /** Whether it ranks by road, and an object that it has turned away for lack of a cost may be a candidate. */
    boolean mayHaveMissed(int row) {
        return isByRoad(row) && guard(row) == SEES_ALL && ruler(row).mayHaveMissed();
    }

    /** Whether it looks ahead, or ranks by road. */
    boolean heedsMotion(int row) {
        return rows.words[row + SECONDS] != 0;
    }

    float guard(int row) {
        return Float.intBitsToFloat(Packed.high(rows.words[row + GUARD_AND_ROOM]));
    }

    /** Says that every object within this distance is a candidate. */
    void setKnownMeters(int row, double meters) {
        setGuard(row, meters >= limitMeters(row) ? SEES_ALL : (float) Math.max(0, meters));
    }

    /** Every object within this distance is a candidate. */
    double knownMeters(int row) {
        return guard(row) == SEES_ALL ? limitMeters(row) : Math.nextDown(guard(row));
    }

    /** No candidate is farther than this, and no object that is can become one. */
    double reachMeters(int row) {
        return Math.min(Math.nextUp(guard(row)), limitMeters(row));
    }

    int slot(int row, int rank) {
        return Packed.low(rows.words[row + FIRST + rank]);
    }

    /** Returns at least the distance of the last member, or 0 without any. */
    double lastMeters(int row) {
        int members = members(row);
        int bits = Packed.high(rows.words[row + FIRST + members - 1]);
        double meters = Float.intBitsToFloat(bits + (-bits >>> 31));
        return members == 0 ? 0 : meters < limitMeters(row) ? meters : limitMeters(row);
    }

    @Override
    public double meters(int row, int slot) {
        return meters(row, slot, table.place(slot), table.motion(slot));
    }

    /** Returns the distance to where the object counts as being. */
    double meters(int row, int slot, long place, long motion) {
        long[] words = rows.words;
        double lonE7 = Place.lon(place);
        double latE7 = Place.lat(place);
        if (heedsMotion(row)) {
            if (isByRoad(row)) {
                return span(row, slot, place, motion);
            }
            Motion.project(place, motion, Double.longBitsToDouble(words[row + SECONDS]), projection);
            lonE7 = projection.lonE7();
            latE7 = projection.latE7();
        }
        long centre = words[row + CENTRE];
        return Sphere.meters(
                Place.lon(centre), Place.lat(centre), Double.longBitsToDouble(words[row + COS_LAT]), lonE7, latE7);
    }

    /** Returns the object's rank, or {@link #NONE}. */
    int find(int row, int slot) {
        long[] words = rows.words;
        if (size(row) > FEW) {
            for (int at = row + FIRST, end = end(row); at < end; at++) {
                if (Packed.low(words[at]) == slot) {
                    return at - row - FIRST;
                }
            }
            return NONE;
        }
        int found = 0;
        for (int at = row + FIRST, end = end(row); at != end; at++) {
            found |= at & ((Packed.low(words[at]) ^ slot) - 1) >> 31;
        }
        return Math.max(NONE, found - row - FIRST);
    }

    void remove(int row, int rank) {
        long[] words = rows.words;
        int at = row + FIRST + rank;
        System.arraycopy(words, at + 1, words, at, end(row) - at - 1);
        words[row + K_AND_SIZE]--;
    }

    /** Returns the rank that an object would have as a candidate, or {@link #NONE} if it is too far to be one. */
    int rankFor(int row, int slot, double meters) {
        if ((float) meters > guard(row) || meters > limitMeters(row)) {
            return NONE;
        }
        long[] words = rows.words;
        long least = Packed.of(Float.floatToRawIntBits((float) meters), 0);
        int at = row + FIRST;
        int end = end(row);
        for (int left = end - at; left > 0; left >>= 1) {
            at += (left + 1) >> 1 & (int) ((words[at + ((left - 1) >> 1)] - least) >> 63);
        }
        if (Packed.high(words[at]) == Packed.high(least) && at < end) {
            at = amongEquals(row, at, slot, meters);
        }
        // At the guard there may be unseen objects, such as the rest of a pile, but only behind the last candidate.
        return (float) meters == guard(row) && at == end ? NONE : at - row - FIRST;
    }

    /** There must be room. */
    void insert(int row, int rank, int slot, double meters) {
        long[] words = rows.words;
        int place = row + FIRST + rank;
        System.arraycopy(words, place, words, place + 1, end(row) - place);
        words[place] = Packed.of(Float.floatToRawIntBits((float) meters), slot);
        words[row + K_AND_SIZE]++;
    }

    /** For a search: makes the object a candidate, if it is among as many as are wanted. */
    void offer(int row, int slot, double meters, int wanted) {
        int rank = comesLast(row, meters) ? size(row) : rankFor(row, slot, meters);
        if (rank != NONE) {
            insert(row, rank, slot, meters);
            if (size(row) >= wanted) {
                trim(row, wanted);
            }
        }
    }

    /** Keeps this many candidates, and draws the guard in to the last. */
    void trim(int row, int size) {
        rows.words[row + K_AND_SIZE] = Packed.of(k(row), size);
        setGuard(row, Float.intBitsToFloat(Packed.high(rows.words[end(row) - 1])));
    }

    /** Whether it would be a candidate behind all the others. Most are, since a search offers them by a rough distance. */
    private boolean comesLast(int row, double meters) {
        return size(row) > 0
                && Float.floatToRawIntBits((float) meters) > Packed.high(rows.words[end(row) - 1])
                && (float) meters < guard(row)
                && meters <= limitMeters(row);
    }

    /** If not, the place is too far for a candidate by the great circle. */
    private boolean mayReach(int row, long place) {
        double cosLat = Double.longBitsToDouble(rows.words[row + COS_LAT]);
        return RoadTools.leastMeters(centre(row), cosLat, place) <= reachMeters(row);
    }

    /** It is infinite for an object that is too far to be a candidate, since no span is below the great circle. */
    private double span(int row, int slot, long place, long motion) {
        if (!mayReach(row, place)) {
            return Double.POSITIVE_INFINITY;
        }
        int number = rows.number(row);
        Metric metric = charts.metric(number);
        RoadTools own = tools(metric);
        long snap = own.snap(charts.users(number), slot, place, motion);
        if (snap == Snap.NONE) {
            return Double.POSITIVE_INFINITY;
        }
        Chart chart = charts.of(number).length > 0
                ? own.open(metric, charts.of(number))
                : ruler(row).tree();
        int cost = chart == null ? Metric.FAR : chart.cost(snap);
        if (chart != null && cost != Metric.FAR) {
            return checked(row, place, chart.span(cost));
        }
        if (guard(row) == SEES_ALL) {
            ruler(row).fellShort = true;
        }
        return Double.POSITIVE_INFINITY;
    }

    /**
     * The span, or infinity if it is below the great circle, as on no map that has passed its inspection. A query hears only of
     * objects within its spans, so it would keep such a one's slot after that has become another's.
     */
    double checked(int row, long place, double span) {
        long centre = centre(row);
        double cosLat = Double.longBitsToDouble(rows.words[row + COS_LAT]);
        double meters = Sphere.meters(Place.lon(centre), Place.lat(centre), cosLat, Place.lon(place), Place.lat(place));
        return span >= meters ? span : Double.POSITIVE_INFINITY;
    }

    /** For the thread that has this ranking. */
    RoadTools tools(Metric metric) {
        RoadTools last = tools.get();
        if (last == null) {
            last = new RoadTools(metric);
            tools = new WeakReference<>(last);
        }
        return last;
    }

    private RoadRuler ruler(int row) {
        return Objects.requireNonNull(((NearestQuery) queryAt.apply(row)).road);
    }

    private void setGuard(int row, float guard) {
        rows.words[row + GUARD_AND_ROOM] = Packed.of(Float.floatToRawIntBits(guard), room(row));
    }

    /** Returns where an object goes in the run of candidates that have its float. */
    private int amongEquals(int row, int first, int slot, double meters) {
        long[] words = rows.words;
        int low = first;
        int high = end(row);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Packed.high(words[middle]) != Packed.high(words[first])
                    || precedes(row, slot, meters, Packed.low(words[middle]))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private boolean precedes(int row, int slot, double meters, int other) {
        boolean together = table.place(slot) == table.place(other)
                && (!heedsMotion(row) || Motion.areAlike(table.motion(slot), table.motion(other)));
        double otherMeters = together ? meters : meters(row, other);
        return meters < otherMeters || (meters == otherMeters && ids.compare(slot, other) < 0);
    }
}
