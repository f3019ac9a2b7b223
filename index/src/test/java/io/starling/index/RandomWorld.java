package io.starling.index;

import io.starling.api.v1.Area;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Draws reports and queries around one spot, with many ties, piles, and places on edges and borders. */
final class RandomWorld {
    private static final int[][] SPOTS = {
        {134_000_000, 525_000_000}, {0, 0}, {1_800_000_000, -170_000_000}, {-1_799_990_000, 650_000_000},
        {300_000_000, 900_000_000}, {-700_000_000, -899_900_000}, {1 << 30, 1 << 29}, {-977_000_000, 850_000_000}
    };
    private static final int[] SPREADS_E7 = {12, 3_000, 100_000, 100_000, 2_000_000, 900_000_000};

    final Random random;
    final Box box;

    private final int[] spot;
    private final int spreadE7;

    /** Places snap to multiples of this, which makes ties and puts objects on polygons' edges. */
    private final int latticeE7;

    private final double lookAheadShare;
    private final double pileShare;

    private final List<Filter> filters = new ArrayList<>();

    /** Reports have old fix times, filters limit ages, and nearest queries have areas. */
    boolean asksFurther;

    RandomWorld(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        spot = SPOTS[Math.floorMod(seed, SPOTS.length)];
        spreadE7 = SPREADS_E7[random.nextInt(SPREADS_E7.length)];
        latticeE7 = random.nextBoolean() ? 1 : spreadE7 / 10;
        lookAheadShare = random.nextInt(3) * 0.4;
        pileShare = random.nextInt(3) * 0.3;
        int lon = spot[0];
        int lat = spot[1];
        box = switch (random.nextInt(4)) {
            case 0 ->
                new Box(
                        lonWithin((long) lon - spreadE7 / 2),
                        latWithin((long) lat - spreadE7),
                        lonWithin((long) lon + spreadE7),
                        latWithin((long) lat + spreadE7 / 2));
            case 1 -> new Box(Box.GLOBE.west(), Box.GLOBE.south(), lon, lat);
            default -> Box.GLOBE;
        };
    }

    Report report(int key, @Nullable Report old, long seq, long snapshot) {
        int[] place = place();
        if (old != null && random.nextInt(3) > 0) {
            int stepE7 = random.nextInt(2) * spreadE7 / 10 / latticeE7;
            place = wrap(
                    old.lonE7() + (long) latticeE7 * random.nextInt(-stepE7, stepE7 + 1),
                    old.latE7() + (long) latticeE7 * random.nextInt(-stepE7, stepE7 + 1));
        }
        boolean sameMotion = old != null && random.nextBoolean();
        boolean sameLabels = old != null && random.nextInt(4) > 0;
        return new Report(
                key,
                old != null && random.nextInt(200) > 0 ? old.id() : id(key, seq),
                Math.max(box.west(), Math.min(box.east(), place[0])),
                Math.max(box.south(), Math.min(box.north(), place[1])),
                sameMotion ? old.speedMicros() : speedMicros(),
                sameMotion ? old.headingE7() : headingE7(),
                seq,
                asksFurther && random.nextInt(3) == 0 ? snapshot - lagMicros() : snapshot,
                random.nextInt(4) == 0 ? snapshot + random.nextInt(1, 20_000_000) : ObjectState.NEVER,
                sameLabels ? old.tags() : labels(),
                sameLabels ? old.marks() : random.nextInt(5) == 0 ? labels() : List.of());
    }

    Query query(List<Report> some) {
        // Filters recur, so that they earn grids of their own.
        if (filters.size() < 6 || random.nextBoolean()) {
            filters.add(filter());
        }
        Query.Builder query = Query.newBuilder()
                .setFilter(filters.get(
                        random.nextBoolean() ? filters.size() - 1 : random.nextInt(Math.min(6, filters.size()))));
        int[] centre = random.nextInt(12) == 0 ? wrap(random.nextInt(), random.nextInt() / 2) : place();
        double lon = centre[0] / 1e7;
        double lat = centre[1] / 1e7;
        Report other = some.isEmpty() ? null : some.get(random.nextInt(some.size()));
        double meters = other != null && random.nextBoolean()
                ? Sphere.meters(centre[0], centre[1], other.lonE7(), other.latE7())
                : meters();
        int shape = random.nextInt(4);
        if (shape < 2) {
            Nearest.Builder nearest = Nearest.newBuilder()
                    .setLon(lon)
                    .setLat(lat)
                    .setK(random.nextInt(1, random.nextInt(8) == 0 ? 300 : 7));
            if (asksFurther && random.nextInt(3) == 0) {
                nearest.setWithin(area(random.nextBoolean() ? centre : place()));
            }
            query.setNearest(random.nextInt(4) == 0 ? nearest.setMaxMeters(meters) : nearest);
        } else if (shape == 2) {
            query.setCircle(Circle.newBuilder().setLon(lon).setLat(lat).setMeters(meters));
        } else {
            query.setWithin(area(centre));
        }
        if (shape >= 2 && random.nextInt(6) == 0) {
            query.setSampleOneIn(random.nextInt(4));
        }
        if (random.nextInt(5) == 0) {
            some.stream()
                    .filter(report -> random.nextInt(some.size()) < 40)
                    .forEach(report -> query.addExclude(report.id()));
        }
        if (random.nextDouble() < lookAheadShare) {
            query.setAheadSeconds(
                    random.nextBoolean() ? random.nextInt(13) * 10 : 120 * Math.pow(random.nextDouble(), 3));
        }
        return query.build();
    }

    double meters() {
        return spreadE7 * Sphere.METERS_PER_E7 * 2 * Math.pow(random.nextDouble(), 3);
    }

    private Area area(int[] centre) {
        Area.Builder area = Area.newBuilder();
        for (int part = random.nextInt(4) / 3; part >= 0; part--) {
            int[] middle = part == 0 ? centre : place();
            double radiusE7 = spreadE7 * random.nextDouble();
            Polygon.Builder polygon = Polygon.newBuilder().addRings(ring(middle, radiusE7));
            if (random.nextInt(3) == 0) {
                polygon.addRings(ring(middle, radiusE7 / 3));
            }
            area.addPolygons(polygon);
        }
        return area.build();
    }

    private Ring ring(int[] centre, double radiusE7) {
        var ring = Ring.newBuilder();
        int corners = random.nextInt(3, random.nextInt(4) == 0 ? 120 : 9);
        double step = (random.nextBoolean() ? 2 : -2) * Math.PI / corners;
        double thinness = random.nextInt(3) == 0 ? 0.04 : 1;
        double turn = random.nextBoolean() ? random.nextInt(4) * Math.PI / 2 : random.nextDouble(Math.PI);
        for (int i = 0; i < corners; i++) {
            double steps = radiusE7 * random.nextDouble(0.6, 1) / latticeE7;
            double x = steps * Math.cos(i * step);
            double y = steps * Math.sin(i * step) * thinness;
            ring.addLonLat(lonWithin(centre[0] + latticeE7 * Math.round(x * Math.cos(turn) - y * Math.sin(turn)))
                    / 1e7);
            ring.addLonLat(latWithin(centre[1] + latticeE7 * Math.round(x * Math.sin(turn) + y * Math.cos(turn)))
                    / 1e7);
        }
        return ring.addLonLat(ring.getLonLat(0)).addLonLat(ring.getLonLat(1)).build();
    }

    /** Anywhere, the same place, or a short way off. */
    int[] placeAfter(Nearest from) {
        int stepE7 = random.nextInt(3) == 0 ? 0 : 1 + spreadE7 / (1 << random.nextInt(4, 12));
        return random.nextInt(3) == 0
                ? place()
                : wrap(
                        Math.round(from.getLon() * 1e7) + random.nextInt(-stepE7, stepE7 + 1),
                        Math.round(from.getLat() * 1e7) + random.nextInt(-stepE7, stepE7 + 1));
    }

    int[] place() {
        if (random.nextDouble() < pileShare) {
            return wrap((long) spot[0] + random.nextInt(2), spot[1]);
        }
        long steps = spreadE7 / latticeE7 / (random.nextBoolean() ? 1 : 5);
        long lon = spot[0] + latticeE7 * random.nextLong(-steps, steps + 1);
        boolean polar = Math.abs(spot[1]) > 890_000_000 && random.nextBoolean();
        return wrap(polar ? random.nextInt() : lon, spot[1] + latticeE7 * random.nextLong(-steps, steps + 1));
    }

    private int[] wrap(long lonE7, long latE7) {
        int lon = (int) (Math.floorMod(lonE7 + 1_800_000_000L, 3_600_000_000L) - 1_800_000_000L);
        return new int[] {lon == Box.GLOBE.west() && random.nextBoolean() ? -lon : lon, latWithin(latE7)};
    }

    private String id(int key, long seq) {
        return List.of("", "é", "\uFFFD", "\uD83D\uDE95").get(random.nextInt(4))
                + "x".repeat(random.nextInt(1 + (int) (seq % 36))) + key + "-" + seq;
    }

    private int speedMicros() {
        return switch (random.nextInt(8)) {
            case 0 -> random.nextBoolean() ? ObjectState.NO_SPEED : ~random.nextInt(90_000_000);
            case 1, 2 -> 0;
            case 3 -> random.nextBoolean() ? 70_000_000 : 2_000_000_000;
            case 4 -> random.nextInt(100_000);
            default -> random.nextInt(35_000_000);
        };
    }

    private int headingE7() {
        return switch (random.nextInt(6)) {
            case 0 -> ObjectState.NO_HEADING;
            case 1 -> random.nextInt(-2, 3) * 900_000_000;
            default -> random.nextInt(-1_800_000_000, 1_800_000_000);
        };
    }

    private List<String> labels() {
        TreeSet<String> labels = new TreeSet<>();
        for (int count = random.nextInt(4); count > 0; count--) {
            labels.add(label());
        }
        return List.copyOf(labels);
    }

    private String label() {
        int draw = random.nextInt(100);
        if (draw < 3) {
            return "rare-" + draw + "-".repeat(100);
        }
        return draw < 8 ? "own-" + random.nextInt(1_000) : "common-" + draw % 3;
    }

    private Filter filter() {
        Filter.Builder filter = Filter.newBuilder();
        for (int count = random.nextInt(4); count > 0; count--) {
            String label = random.nextInt(5) == 0 ? "rare-" + random.nextInt(4) + "-".repeat(100) : label();
            switch (random.nextInt(4)) {
                case 0 -> filter.addAll(label);
                case 1 -> filter.addNone(label);
                default -> filter.addAny(label);
            }
        }
        if (asksFurther && random.nextInt(3) > 0) {
            filter.setMaxAgeSeconds(List.of(0.0, 0.1, 0.199, 0.3, 1.0, 2.5, 6.0).get(random.nextInt(7)));
        }
        return filter.build();
    }

    /** Many reports end up within a microsecond of a limit. */
    private long lagMicros() {
        return 100_000L * random.nextInt(random.nextBoolean() ? 4 : 40)
                + random.nextLong(2) * random.nextInt(999, 1001);
    }

    private static int lonWithin(long lonE7) {
        return (int) Math.max(Box.GLOBE.west(), Math.min(Box.GLOBE.east(), lonE7));
    }

    private static int latWithin(long latE7) {
        return (int) Math.max(Box.GLOBE.south(), Math.min(Box.GLOBE.north(), latE7));
    }
}
