package io.starling.roads;

import com.google.common.math.LongMath;
import io.starling.api.v1.Road;
import io.starling.model.ObjectState;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The manual's definition of a cost, by brute force. It reads the town's streets and not its map, measures every segment,
 * and searches forwards from the object through the whole town.
 */
public final class RoadOracle {
    private record Segment(int street, long from, long to, long startMm, long mm) {}

    /** Where a place is nearest to a segment, and which way the segment runs there. */
    private record Foot(Segment segment, long square, long mm, long east, long north) {
        long distance() {
            return LongMath.sqrt(square, RoundingMode.CEILING);
        }
    }

    private record Arrival(int arc, long cost) {}

    private record Start(int arc, Road.By by) {}

    private final Town town;
    private final List<Segment> segments = new ArrayList<>();
    private final long[] lengths;
    private final Map<Long, List<Foot>> feet = new ConcurrentHashMap<>();
    private final Map<Start, Map<Integer, Long>> ways = new ConcurrentHashMap<>();

    public RoadOracle(Town town) {
        this.town = town;
        lengths = new long[town.streets.size()];
        for (int street = 0; street < lengths.length; street++) {
            long[] places = town.streets.get(street).places();
            for (int i = 0; i + 1 < places.length; i++) {
                int pieces = (int) (meters(places[i], places[i + 1]) / 100) + 1;
                for (int piece = 0; piece < pieces; piece++) {
                    long from = cut(places[i], places[i + 1], piece, pieces);
                    long to = cut(places[i], places[i + 1], piece + 1, pieces);
                    long mm = (long) Math.ceil(meters(from, to) * 1000);
                    segments.add(new Segment(street, from, to, lengths[street], mm));
                    lengths[street] += mm;
                }
            }
        }
    }

    public boolean isOffRoad(long rider) {
        return stops(rider).isEmpty();
    }

    /** In thousandths of the unit. Empty if there is no way. */
    public OptionalLong cost(long object, int speedMicros, int headingE7, long rider, Road.By by) {
        List<Foot> near = feetOf(object);
        if (near.isEmpty()) {
            return OptionalLong.empty();
        }
        boolean headed =
                town.profile != Profile.FOOT && speedMicros >= 2_000_000 && headingE7 != ObjectState.NO_HEADING;
        Optional<Foot> suited = near.stream()
                .filter(foot -> headed && arcAhead(foot, headingE7) >= 0)
                .findFirst()
                .filter(foot -> foot.distance() <= near.get(0).distance() + 1_799);
        Foot start = suited.orElse(near.get(0));
        List<Integer> arcs = suited.isPresent() ? List.of(arcAhead(start, headingE7)) : openArcs(start);
        List<Long> costs = new ArrayList<>();
        for (Foot stop : stops(rider)) {
            long legs = leg(start, by) + leg(stop, by);
            for (int first : arcs) {
                for (int last : openArcs(stop)) {
                    if (first == last && along(stop, last) >= along(start, first)) {
                        costs.add(legs + price(town.pace(first), along(stop, last) - along(start, first), by));
                    }
                    Long between = ways.computeIfAbsent(new Start(first, by), this::search)
                            .get(last);
                    if (between != null) {
                        costs.add(legs
                                + price(town.pace(first), lengths[first / 2] - along(start, first), by)
                                + between
                                + price(town.pace(last), along(stop, last), by));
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
            for (int next : town.turns.get(at.arc)) {
                boolean slow = next / 2 == at.arc / 2 && next != at.arc && town.profile == Profile.CAR;
                long cost = at.cost + (slow && start.by == Road.By.SECONDS ? 20_000 : 0);
                if (cost < begun.getOrDefault(next, Long.MAX_VALUE)) {
                    begun.put(next, cost);
                    ended.add(new Arrival(next, cost + price(town.pace(next), lengths[next / 2], start.by)));
                }
            }
        }
        return begun;
    }

    private List<Foot> stops(long rider) {
        List<Foot> allowed = feetOf(rider).stream()
                .filter(foot -> town.streets.get(foot.segment.street).letsStop())
                .toList();
        return allowed.stream()
                .filter(foot -> foot.square == allowed.get(0).square)
                .toList();
    }

    /** Those within 200 m, nearest first. */
    private List<Foot> feetOf(long place) {
        return feet.computeIfAbsent(
                place,
                unused -> segments.stream()
                        .map(segment -> foot(place, segment))
                        .filter(foot -> foot.distance() <= 17_986)
                        .sorted(Comparator.comparingLong(Foot::square))
                        .toList());
    }

    private static Foot foot(long place, Segment segment) {
        long cos = Math.round(65_536 * Trig.cos(Place.lat(place)));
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
                .filter(arc -> town.pace(arc) != 0)
                .toList();
    }

    private long along(Foot foot, int arc) {
        return arc % 2 == 0 ? foot.mm : lengths[arc / 2] - foot.mm;
    }

    private long leg(Foot foot, Road.By by) {
        int kmh = switch (town.profile) {
            case CAR -> 15;
            case BIKE -> 8;
            case FOOT -> 5;
        };
        return price(3_600_000 / kmh, LongMath.divide(foot.distance() * 1112, 100, RoundingMode.CEILING), by);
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
