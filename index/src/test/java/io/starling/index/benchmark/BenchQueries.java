package io.starling.index.benchmark;

import static io.starling.index.benchmark.BenchCity.commonTag;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Area;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.index.benchmark.BenchLoad.Askers;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/** Draws the queries of a {@link BenchLoad}. */
final class BenchQueries {
    private final BenchLoad load;
    private final BenchCity city;
    private final SplittableRandom random;

    BenchQueries(BenchLoad load, BenchCity city) {
        this.load = load;
        this.city = city;
        random = city.random;
    }

    Query draw(Askers kind) {
        Query.Builder query = Query.newBuilder().setFilter(filter(kind.wish));
        if (kind.mostAhead > 0) {
            query.setAheadSeconds(random.nextDouble(kind.leastAhead, kind.mostAhead));
        }
        for (int i = 0; i < kind.excludes; i++) {
            query.addExcludeBytes(ByteString.copyFrom(BenchCity.id(random.nextInt(city.objects))));
        }
        double[] at = place(kind);
        double radius = kind.size < 1 ? city.sideMeters * Math.sqrt(kind.size / Math.PI) : kind.size;
        switch (kind.shape) {
            case NEAREST -> {
                Nearest.Builder nearest = query.getNearestBuilder().setK(random.nextInt(kind.leastK, kind.mostK + 1));
                nearest.setLon(lon(at[0])).setLat(lat(at[1]));
                if (kind.maxMeters > 0) {
                    nearest.setMaxMeters(kind.maxMeters);
                }
            }
            case CIRCLE ->
                query.setCircle(Circle.newBuilder()
                        .setLon(lon(at[0]))
                        .setLat(lat(at[1]))
                        .setMeters(radius));
            default -> query.setWithin(Area.newBuilder().addPolygons(polygon(kind, at, radius)));
        }
        return query.build();
    }

    /** Returns a nearest query at another place. */
    Query moved(Query query, Askers kind) {
        double[] at = place(kind);
        Query.Builder moved = query.toBuilder();
        moved.getNearestBuilder().setLon(lon(at[0])).setLat(lat(at[1]));
        return moved.build();
    }

    private double[] place(Askers kind) {
        return switch (kind.where) {
            case LIKE_OBJECTS -> kind.size < 1 ? city.anywhere(0.4) : city.place();
            case DISTRICT -> city.inDistrict();
            case CROWD -> city.inCrowd();
            case GATE -> city.clumps[random.nextInt(city.clumps.length)];
            case PILE -> city.piles[random.nextInt(city.piles.length)];
            case ABROAD -> new double[] {random.nextDouble(-1e7, 1e7), random.nextDouble(-1e7, -3e6)};
        };
    }

    private Filter filter(BenchLoad.Wish wish) {
        Filter.Builder filter = Filter.newBuilder();
        switch (wish) {
            case ANYONE -> {}
            case FREE -> filter.addAll("free");
            case RARE -> filter.addAll("rare");
            case NOBODY -> filter.addAll("absent");
            case FLEET -> filter.addAll(fleet());
            case FREE_IN_FLEET -> filter.addAll("free").addAll(fleet());
            case ANY_OF_THREE_FLEETS -> filter.addAny(fleet()).addAny(fleet()).addAny(fleet());
            case ONE_OBJECT -> filter.addAll("own-" + random.nextInt(city.objects));
            case NOT_BUSY -> filter.addNone("busy");
            case NOT_BUSY_NOR_ONE_FLEET -> filter.addNone("busy").addNone(fleet());
            case THREE_COMMON_TAGS -> filter.addAll("free").addAll(common(0)).addAll(common(1));
            case ANY_OF_TWO_COMMON_TAGS ->
                filter.addAll("free").addAny(common(0)).addAny(common(1));
            case COMMON_TAGS_THAT_SELDOM_MEET ->
                filter.addAll(commonTag(0, 0)).addAll(commonTag(load.commonTags - 1, 1));
        }
        return filter.build();
    }

    private String fleet() {
        return city.fleetOf(random.nextInt(city.objects));
    }

    private String common(int kind) {
        return commonTag(kind, random.nextInt(3));
    }

    private Polygon polygon(Askers kind, double[] at, double radius) {
        int corners = kind.corners;
        double turn = random.nextDouble(Math.PI);
        double jag = Math.min(0.19, 12.0 / corners);
        Polygon.Builder polygon = Polygon.newBuilder();
        switch (kind.shape) {
            case CORRIDOR ->
                polygon.addRings(ring(at, turn, corners, i -> around(i, corners, radius, Math.min(20, radius / 9))));
            case RING_ROAD ->
                polygon.addRings(ring(at, turn, corners, i -> around(i, corners, radius, radius)))
                        .addRings(ring(at, turn, corners, i -> around(i, corners, radius - 40, radius - 40)));
            case STAR ->
                polygon.addRings(ring(at, turn, corners, i -> {
                    double meters = i % 2 == 0 ? radius : radius / 20;
                    return around(i, corners, meters, meters);
                }));
            case COMB ->
                polygon.addRings(ring(at, turn, corners + 1, i ->
                        new double[] {2 * radius * i / corners, i % corners == 0 ? -10 : i % 2 * 2 * radius}));
            default ->
                polygon.addRings(ring(at, turn, corners, i -> {
                    double meters = radius * random.nextDouble(1 - jag, 1 + jag);
                    return around(i, corners, meters, meters);
                }));
        }
        return polygon.build();
    }

    private static double[] around(int corner, int corners, double halfWidth, double halfHeight) {
        double angle = 2 * Math.PI * corner / corners;
        return new double[] {halfWidth * Math.cos(angle), halfHeight * Math.sin(angle)};
    }

    private static Ring ring(double[] at, double turn, int corners, IntFunction<double[]> cornerAt) {
        Ring.Builder ring = Ring.newBuilder();
        for (int i = 0; i < corners; i++) {
            double[] corner = cornerAt.apply(i);
            ring.addLonLat(lon(at[0] + corner[0] * Math.cos(turn) - corner[1] * Math.sin(turn)));
            ring.addLonLat(lat(at[1] + corner[0] * Math.sin(turn) + corner[1] * Math.cos(turn)));
        }
        return ring.addLonLat(ring.getLonLat(0)).addLonLat(ring.getLonLat(1)).build();
    }

    private static double lon(double x) {
        return BenchCity.lonE7(x) / 1e7;
    }

    private static double lat(double y) {
        return BenchCity.latE7(y) / 1e7;
    }
}
