package io.starling.roads.plain;

import com.google.common.math.LongMath;
import io.starling.api.v1.Road;
import io.starling.model.ObjectState;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import io.starling.roads.Profile;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The manual's definition of a cost, by brute force. It reads the streets and not their map, and measures every segment that is
 * near. Any thread may use it.
 */
public final class RoadOracle {
    // In 1e-7 degrees of latitude: 200 m, 20 m, and a distance within which most places have a street.
    private static final int LIMIT = 17_986;
    private static final int FAVOUR = 1_799;
    private static final int NEARBY = 3_000;

    private static final int SQUARE_BITS = 14;

    private record Segment(int street, long from, long to, long startMm, long mm) {}

    /** Where a place is nearest to a segment, and which way the segment runs there. */
    private record Foot(Segment segment, long square, long mm, long east, long north) {
        long distance() {
            return LongMath.sqrt(square, RoundingMode.CEILING);
        }
    }

    private record Arrival(int arc, long cost) {}

    private record Start(int arc, Road.By by) {}

    private final Streets streets;

    /** Each is in all squares that its box touches. */
    private final Long2ObjectOpenHashMap<List<Segment>> bySquare = new Long2ObjectOpenHashMap<>();

    private final long[] lengths;
    private final Map<Long, List<Foot>> stopsByRider = new ConcurrentHashMap<>();
    private final Map<Long, List<Foot>> feetByObject = new ConcurrentHashMap<>();
    private final Map<Start, Map<Integer, Long>> ways = new ConcurrentHashMap<>();

    public RoadOracle(Streets streets) {
        this.streets = streets;
        lengths = new long[streets.all.size()];
        for (int street = 0; street < lengths.length; street++) {
            long[] places = streets.all.get(street).places();
            for (int i = 0; i + 1 < places.length; i++) {
                int pieces = (int) (meters(places[i], places[i + 1]) / 100) + 1;
                for (int piece = 0; piece < pieces; piece++) {
                    long from = cut(places[i], places[i + 1], piece, pieces);
                    long to = cut(places[i], places[i + 1], piece + 1, pieces);
                    long mm = (long) Math.ceil(meters(from, to) * 1000);
                    var segment = new Segment(street, from, to, lengths[street], mm);
                    forSquares(
                            from,
                            to,
                            square -> bySquare.computeIfAbsent(square, none -> new ArrayList<>(4))
                                    .add(segment));
                    lengths[street] += mm;
                }
            }
        }
    }

    public boolean isOffRoad(long rider) {
        return stops(rider).isEmpty();
    }

    /**
     * In thousandths of the unit, and empty if there is no way. It searches forwards through all streets, and remembers
     * what it found, so it is for small towns.
     */
    public OptionalLong cost(long object, int speedMicros, int headingE7, long rider, Road.By by) {
        return cost(
                feetByObject.computeIfAbsent(object, this::feetNear),
                speedMicros,
                headingE7,
                stopsByRider.computeIfAbsent(rider, this::stops),
                by,
                (first, last) ->
                        ways.computeIfAbsent(new Start(first, by), this::search).get(last));
    }

    /** The ways to a rider that cost at most so many thousandths. */
    public Rider rider(long place, Road.By by, long most) {
        return new Rider(place, by, most);
    }

    /** It searches backwards, and only as far as it must, so it is for whole cities. */
    public final class Rider {
        private final long place;
        private final Road.By by;
        private final long most;
        private final List<Foot> stops;

        /** By the arc of a stop, the costs from the ends of other arcs to its beginning. */
        private final Map<Integer, Map<Integer, Long>> ways = new HashMap<>();

        private Rider(long place, Road.By by, long most) {
            this.place = place;
            this.by = by;
            this.most = most;
            stops = stops(place);
            stops.forEach(stop -> openArcs(stop).forEach(arc -> ways.computeIfAbsent(arc, this::searchBack)));
        }

        public OptionalLong cost(long object, int speedMicros, int headingE7) {
            OptionalLong cost = RoadOracle.this.cost(
                    feetNear(object),
                    speedMicros,
                    headingE7,
                    stops,
                    by,
                    (first, last) -> ways.getOrDefault(last, Map.of()).get(first));
            return cost.orElse(most) > most ? OptionalLong.empty() : cost;
        }

        /** No object that has a cost is farther away. One is never farther than its own leg from a street that was reached. */
        public double reachMeters() {
            double farthest = 0;
            for (var way : ways.entrySet()) {
                farthest = Math.max(farthest, farthestMeters(way.getKey()));
                for (int arc : way.getValue().keySet()) {
                    farthest = Math.max(farthest, farthestMeters(arc));
                }
            }
            long legMm = by == Road.By.METERS ? most : most * 1_000_000 / legPace();
            return 1.02 * (farthest + Math.min(200, legMm / 1000.0)) + 1;
        }

        private double farthestMeters(int arc) {
            return Arrays.stream(streets.all.get(arc / 2).places())
                    .mapToDouble(corner -> meters(place, corner))
                    .max()
                    .orElseThrow();
        }

        private Map<Integer, Long> searchBack(int last) {
            Map<Integer, Long> ended = new HashMap<>();
            var begun = new PriorityQueue<>(Comparator.comparingLong(Arrival::cost));
            begun.add(new Arrival(last, 0));
            while (!begun.isEmpty()) {
                Arrival at = begun.remove();
                for (int before : streets.turnsInto(at.arc)) {
                    long cost = at.cost + turn(before, at.arc, by);
                    if (cost <= most && cost < ended.getOrDefault(before, Long.MAX_VALUE)) {
                        ended.put(before, cost);
                        begun.add(new Arrival(before, cost + price(streets.pace(before), lengths[before / 2], by)));
                    }
                }
            }
            return ended;
        }
    }

    /** The cost from the end of one arc to the beginning of another, or null. */
    private interface Between {
        @Nullable
        Long cost(int first, int last);
    }

    /** All that an object may start from. */
    private List<Foot> feetNear(long object) {
        List<Foot> near = feetOf(object, NEARBY);
        return !near.isEmpty() && near.get(0).distance() + FAVOUR <= NEARBY ? near : feetOf(object, LIMIT);
    }

    private OptionalLong cost(
            List<Foot> near, int speedMicros, int headingE7, List<Foot> stops, Road.By by, Between way) {
        if (near.isEmpty()) {
            return OptionalLong.empty();
        }
        long nearest = near.get(0).distance();
        boolean headed =
                streets.profile != Profile.FOOT && speedMicros >= 2_000_000 && headingE7 != ObjectState.NO_HEADING;
        Optional<Foot> suited = near.stream()
                .filter(foot -> headed && arcAhead(foot, headingE7) >= 0)
                .findFirst()
                .filter(foot -> foot.distance() <= nearest + FAVOUR);
        Foot start = suited.orElse(near.get(0));
        List<Integer> arcs = suited.isPresent() ? List.of(arcAhead(start, headingE7)) : openArcs(start);
        List<Long> costs = new ArrayList<>();
        for (Foot stop : stops) {
            long legs = leg(start, by) + leg(stop, by);
            for (int first : arcs) {
                for (int last : openArcs(stop)) {
                    if (first == last && along(stop, last) >= along(start, first)) {
                        costs.add(legs + price(streets.pace(first), along(stop, last) - along(start, first), by));
                    }
                    Long between = way.cost(first, last);
                    if (between != null) {
                        costs.add(legs
                                + price(streets.pace(first), lengths[first / 2] - along(start, first), by)
                                + between
                                + price(streets.pace(last), along(stop, last), by));
                    }
                }
            }
        }
        return costs.stream().mapToLong(cost -> cost).min();
    }

    /** From the end of an arc to the beginning of each other. */
    private Map<Integer, Long> search(Start start) {
        Map<Integer, Long> begun = new HashMap<>();
        var ended = new PriorityQueue<>(Comparator.comparingLong(Arrival::cost));
        ended.add(new Arrival(start.arc, 0));
        while (!ended.isEmpty()) {
            Arrival at = ended.remove();
            for (int next : streets.turns[at.arc]) {
                long cost = at.cost + turn(at.arc, next, start.by);
                if (cost < begun.getOrDefault(next, Long.MAX_VALUE)) {
                    begun.put(next, cost);
                    ended.add(new Arrival(next, cost + price(streets.pace(next), lengths[next / 2], start.by)));
                }
            }
        }
        return begun;
    }

    private long turn(int arc, int next, Road.By by) {
        boolean turnsRound = next / 2 == arc / 2 && next != arc;
        return turnsRound && streets.profile == Profile.CAR && by == Road.By.SECONDS ? 20_000 : 0;
    }

    private List<Foot> stops(long rider) {
        List<Foot> allowed = feetOf(rider, LIMIT).stream()
                .filter(foot -> streets.all.get(foot.segment.street).letsStop())
                .toList();
        return allowed.stream()
                .filter(foot -> foot.square == allowed.get(0).square)
                .toList();
    }

    /** Those within so many 1e-7 degrees of latitude: the nearest first, and equals in the order of the streets. Some come twice. */
    private List<Foot> feetOf(long place, int within) {
        List<Foot> feet = new ArrayList<>();
        if (Math.abs(Place.lat(place)) > 810_000_000) {
            return feet; // No map goes so far.
        }
        int across = (int) ((within + 100) / Trig.cos(Place.lat(place)));
        long southWest = Place.of(Place.lon(place) - across, Place.lat(place) - within - 100);
        long northEast = Place.of(Place.lon(place) + across, Place.lat(place) + within + 100);
        long cos = Math.round(65_536 * Trig.cos(Place.lat(place)));
        forSquares(southWest, northEast, square -> {
            for (Segment segment : bySquare.getOrDefault(square, List.of())) {
                Foot foot = foot(place, cos, segment);
                if (foot.square <= (long) within * within) {
                    feet.add(foot);
                }
            }
        });
        feet.sort(Comparator.comparingLong(Foot::square)
                .thenComparingInt(foot -> foot.segment.street)
                .thenComparingLong(foot -> foot.segment.startMm));
        return feet;
    }

    private static void forSquares(long corner, long opposite, LongConsumer action) {
        for (int column = Math.min(Place.lon(corner), Place.lon(opposite)) >> SQUARE_BITS;
                column <= Math.max(Place.lon(corner), Place.lon(opposite)) >> SQUARE_BITS;
                column++) {
            for (int row = Math.min(Place.lat(corner), Place.lat(opposite)) >> SQUARE_BITS;
                    row <= Math.max(Place.lat(corner), Place.lat(opposite)) >> SQUARE_BITS;
                    row++) {
                action.accept(Place.of(column, row));
            }
        }
    }

    private static Foot foot(long place, long cos, Segment segment) {
        long x = Math.floorDiv(cos * (Place.lon(segment.from) - Place.lon(place)), 65_536);
        long y = (long) Place.lat(segment.from) - Place.lat(place);
        long east = Math.floorDiv(cos * (Place.lon(segment.to) - Place.lon(place)), 65_536) - x;
        long north = (long) Place.lat(segment.to) - Place.lat(segment.from);
        long share = Math.max(
                0, Math.min(65_536, -65_536 * (x * east + y * north) / Math.max(1, east * east + north * north)));
        x += Math.floorDiv(east * share, 65_536);
        y += Math.floorDiv(north * share, 65_536);
        return new Foot(segment, x * x + y * y, segment.startMm + segment.mm * share / 65_536, east, north);
    }

    /** The open arc within 45 degrees of the heading, or -1. */
    private int arcAhead(Foot foot, int headingE7) {
        long sin = Math.round(16_384 * Trig.sin(headingE7));
        long cos = Math.round(16_384 * Trig.cos(headingE7));
        for (int arc : openArcs(foot)) {
            long ahead = (arc % 2 == 0 ? 1 : -1) * (sin * foot.east + cos * foot.north);
            if (ahead > 0 && ahead >= Math.abs(sin * foot.north - cos * foot.east)) {
                return arc;
            }
        }
        return -1;
    }

    private List<Integer> openArcs(Foot foot) {
        return List.of(2 * foot.segment.street, 2 * foot.segment.street + 1).stream()
                .filter(arc -> streets.pace(arc) != 0)
                .toList();
    }

    private long along(Foot foot, int arc) {
        return arc % 2 == 0 ? foot.mm : lengths[arc / 2] - foot.mm;
    }

    private long leg(Foot foot, Road.By by) {
        return price(legPace(), LongMath.divide(foot.distance() * 1112, 100, RoundingMode.CEILING), by);
    }

    private long legPace() {
        int kmh = switch (streets.profile) {
            case CAR -> 15;
            case BIKE -> 8;
            case FOOT -> 5;
        };
        return 3_600_000 / kmh;
    }

    private static long price(long pace, long mm, Road.By by) {
        return by == Road.By.METERS ? mm : LongMath.divide(mm * pace, 1_000_000, RoundingMode.CEILING);
    }

    private static double meters(long from, long to) {
        return Sphere.meters(Place.lon(from), Place.lat(from), Place.lon(to), Place.lat(to));
    }

    private static long cut(long from, long to, int piece, int pieces) {
        return Place.of(
                Place.lon(from) + (Place.lon(to) - Place.lon(from)) * piece / pieces,
                Place.lat(from) + (Place.lat(to) - Place.lat(from)) * piece / pieces);
    }
}
