package io.starling.index;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Area;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.model.ObjectState;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/**
 * Traffic for {@link IndexBenchmark}, at the density of the full load. Half the fleet lives in hotspots with Zipf weights.
 * Each object drives around a square of its own, turned any way, so headings are spread evenly.
 */
final class BenchCity {
    private static final double PEAK_PER_SQUARE_METER = 0.02;
    private static final double LAP_SIDE_METERS = 300;
    private static final double LONS_PER_METER = 1 / (Sphere.METERS_PER_E7 * Math.cos(Math.toRadians(52.5)));
    private static final int STADIUM_OBJECTS = 40_000;

    final int objects;

    private final String scenario;
    private final SplittableRandom random;
    private final double sideMeters;
    private final double[][] hotspots;
    private final double[][] piles = new double[10][];
    private final float[] homes;
    private final ByteString[] labels = {
        labels("busy"), labels("free"), labels("busy", "rare"), labels("free", "rare"), labels("free", "busy")
    };

    BenchCity(String scenario, double scale, long seed) {
        this.scenario = scenario;
        random = new SplittableRandom(seed);
        objects = (int) (4_000_000 * scale) + (is("stadium") ? STADIUM_OBJECTS : 0);
        sideMeters = 60_000 * Math.sqrt(scale);
        hotspots = new double[(int) Math.max(2, 200 * scale)][];
        double total = 0;
        for (int rank = 0; rank < hotspots.length; rank++) {
            total += 1.0 / (rank + 1);
        }
        for (int rank = 0; rank < hotspots.length; rank++) {
            double share = 1.0 / (rank + 1) / total;
            double spread = Math.sqrt(share * 2_000_000 * scale / (2 * Math.PI * PEAK_PER_SQUARE_METER));
            hotspots[rank] = new double[] {0.8 * anywhere(), 0.8 * anywhere(), spread, share};
        }
        Arrays.setAll(piles, pile -> new double[] {anywhere(), anywhere()});
        homes = new float[2 * objects];
        for (int object = 0; object < objects; object++) {
            double[] home = inStadium(object) ? stadiumPlace() : place();
            homes[2 * object] = (float) home[0];
            homes[2 * object + 1] = (float) home[1];
        }
    }

    boolean is(String name) {
        return scenario.equals(name);
    }

    /** Sets everything but the id and the labels. */
    void report(int object, long snapshot, ObjectState into) {
        double seconds = snapshot / 1e6;
        int minute = (int) (seconds / 60 + unit(object, 0));
        double kind = unit(object, 1 + 8 * minute);
        double speed = kind < 0.3 ? 0 : 3 + 11 * unit(object, 2);
        speed = kind < 0.85 ? speed : 20 + 10 * unit(object, 2);
        double side = inStadium(object) ? 60 : LAP_SIDE_METERS;
        double sides = speed * seconds / side + 4 * unit(object, 3);
        double heading = 2 * Math.PI * ((unit(object, 4) + Math.floor(sides) / 4) % 1 - 0.5);
        double along = (sides % 1 - 0.5) * side;
        double noise = random.nextInt(10_000) == 0 ? 2_000 : 3;
        double x = homes[2 * object]
                + along * Math.sin(heading)
                - side / 2 * Math.cos(heading)
                + random.nextGaussian(0, noise);
        double y = homes[2 * object + 1]
                + along * Math.cos(heading)
                + side / 2 * Math.sin(heading)
                + random.nextGaussian(0, noise);
        if (is("awkward") && object % 100 == 0) {
            x = piles[object / 100 % piles.length][0];
            y = piles[object / 100 % piles.length][1];
            speed = 0;
        }
        into.key = object;
        into.lonE7 = lonE7(x);
        into.latE7 = latE7(y);
        into.speedMicros = (int) (speed * 1e6);
        into.headingE7 = (int) (Math.toDegrees(heading) * 1e7);
        into.seq = 1 + snapshot / 2_000_000;
        into.reported = snapshot;
        into.expires = snapshot + 30_000_000;
    }

    byte[] id(int object) {
        return ("vehicle-" + "0".repeat(object % 17) + (100_000_000_000L + object)).getBytes(StandardCharsets.UTF_8);
    }

    /** One report in a hundred changes between free and busy. */
    ByteString labels(int object, long snapshot) {
        int era = (int) (snapshot / 84e6 + unit(object, 5));
        if (is("picky") && object % 10_000 == 1) {
            return labels[4];
        }
        return labels[(unit(object, 6 + 8 * era) < 0.3 ? 1 : 0) + (object % 10_000 == 1 ? 2 : 0)];
    }

    Query nearest(int k, boolean atStadium) {
        double[] place = atStadium ? stadiumPlace() : place();
        double draw = is("awkward") ? random.nextDouble() : 1;
        if (is("awkward") && random.nextInt(100) == 0) {
            place = piles[random.nextInt(piles.length)];
        }
        if (is("abroad") && random.nextInt(1_000) == 0) {
            place = new double[] {random.nextDouble(-1e7, 1e7), random.nextDouble(-1e7, -3e6)};
        }
        String tag = draw < 0.011 ? "rare" : "free";
        Filter.Builder filter = Filter.newBuilder().addAll(draw < 0.001 ? "absent" : tag);
        if (is("picky") && random.nextInt(100) == 0) {
            filter.addAll("busy");
        }
        return Query.newBuilder()
                .setNearest(Nearest.newBuilder()
                        .setLon(lonE7(place[0]) / 1e7)
                        .setLat(latE7(place[1]) / 1e7)
                        .setK(draw > 0.011 && draw < 0.061 ? random.nextInt(20, 101) : k))
                .setFilter(filter)
                .setAheadSeconds(is("ahead") ? random.nextDouble(10, 60) : 0)
                .build();
    }

    Query smallArea() {
        return area(place(), 75, random.nextInt(5, 10));
    }

    /** Covers a tenth of the city. */
    Query largeArea() {
        return area(new double[] {0.6 * anywhere(), 0.6 * anywhere()}, sideMeters * Math.sqrt(0.1 / Math.PI), 5_000);
    }

    /** 5 km of road, 40 m wide. */
    Query corridor() {
        double[] from = place();
        double heading = random.nextDouble(2 * Math.PI);
        return polygon(4, corner -> {
            double along = corner / 2 == 0 ? 0 : 5_000;
            double across = corner % 3 == 0 ? -20 : 20;
            return new double[] {
                from[0] + along * Math.sin(heading) + across * Math.cos(heading),
                from[1] + along * Math.cos(heading) - across * Math.sin(heading)
            };
        });
    }

    /** 5 km square, with 2,500 teeth that point north. */
    Query comb() {
        double[] from = {0.6 * anywhere(), 0.6 * anywhere()};
        return polygon(5_001, corner ->
                new double[] {from[0] + corner, from[1] + corner % 2 * 5_000 - (corner % 5_000 == 0 ? 10 : 0)});
    }

    private Query area(double[] centre, double radiusMeters, int corners) {
        return polygon(corners, corner -> {
            double meters = radiusMeters * random.nextDouble(0.85, 1.15);
            double angle = 2 * Math.PI * corner / corners;
            return new double[] {centre[0] + meters * Math.cos(angle), centre[1] + meters * Math.sin(angle)};
        });
    }

    private static Query polygon(int corners, IntFunction<double[]> cornerAt) {
        var ring = Ring.newBuilder();
        for (int i = 0; i < corners; i++) {
            double[] corner = cornerAt.apply(i);
            ring.addLonLat(lonE7(corner[0]) / 1e7).addLonLat(latE7(corner[1]) / 1e7);
        }
        ring.addLonLat(ring.getLonLat(0)).addLonLat(ring.getLonLat(1));
        return Query.newBuilder()
                .setWithin(Area.newBuilder().addPolygons(Polygon.newBuilder().addRings(ring)))
                .build();
    }

    private double[] place() {
        if (random.nextBoolean()) {
            return new double[] {anywhere(), anywhere()};
        }
        int rank = 0;
        for (double rest = random.nextDouble(); rank < hotspots.length - 1 && rest >= hotspots[rank][3]; rank++) {
            rest -= hotspots[rank][3];
        }
        double[] hotspot = hotspots[rank];
        return new double[] {random.nextGaussian(hotspot[0], hotspot[2]), random.nextGaussian(hotspot[1], hotspot[2])};
    }

    private double[] stadiumPlace() {
        return new double[] {random.nextGaussian(0, 80), random.nextGaussian(0, 80)};
    }

    private boolean inStadium(int object) {
        return is("stadium") && object < STADIUM_OBJECTS;
    }

    private double anywhere() {
        return sideMeters * (random.nextDouble() - 0.5);
    }

    private static double unit(int object, int trait) {
        return (double) (HashCommon.murmurHash3(Packed.of(object + 1, trait)) >>> 11) * 0x1p-53;
    }

    private static int lonE7(double x) {
        return 134_000_000 + (int) (x * LONS_PER_METER);
    }

    private static int latE7(double y) {
        return 525_000_000 + (int) (y / Sphere.METERS_PER_E7);
    }

    private static ByteString labels(String... tags) {
        return Member.newBuilder().addAllTags(List.of(tags)).build().toByteString();
    }
}
