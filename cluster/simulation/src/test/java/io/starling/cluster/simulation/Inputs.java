package io.starling.cluster.simulation;

import io.starling.api.v1.Area;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Makes up writes and queries. Places lie on small lattices, so that objects tie, pile up, and sit on the edges of areas
 * and on the borders that regions choose. Some lattices span a pole or the 180th meridian.
 */
final class Inputs {
    private static final long[][] CENTRES_E7 = {
        {134_000_000, 525_000_000},
        {Spot.HALF_TURN_E7, 0},
        {-Spot.HALF_TURN_E7, 650_000_000},
        {0, Spot.POLE_E7},
        {Spot.HALF_TURN_E7, -Spot.POLE_E7},
        {0, 0},
        {-466_000_000, -235_000_000}
    };
    private static final List<String> TAGS = List.of("free", "car", "van");
    private static final List<String> LABELS = List.of("free", "car", "van", "claimed", "rare");

    private static final int REACH = 6;

    private record Site(long lonE7, long latE7, long lonStepE7, long latStepE7) {
        double lon(int column) {
            long lon = lonE7 + column * lonStepE7;
            return (Math.abs(lon) > Spot.HALF_TURN_E7 ? lon - Long.signum(lon) * 2L * Spot.HALF_TURN_E7 : lon) / 1e7;
        }

        double lat(int row) {
            return Math.max(-Spot.POLE_E7, Math.min(Spot.POLE_E7, latE7 + row * latStepE7)) / 1e7;
        }
    }

    final List<String> ids = new ArrayList<>();
    FieldInputs fields = FieldInputs.NONE;

    @Nullable
    ScarceTags scarce;

    private final SplittableRandom random;
    private @Nullable FurtherInputs further;
    private @Nullable RoadInputs roads;
    private final List<Site> sites = new ArrayList<>();
    private Site crowded;
    private int crowdReach = REACH;
    private final Map<String, List<String>> holders = new HashMap<>();
    private int keys;
    private int queries;

    Inputs(SplittableRandom random) {
        this.random = random;
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            long[] centre = CENTRES_E7[random.nextInt(CENTRES_E7.length)];
            long step = pick(List.of(1L, 1_000L, 10_000L, 10_000L, 200_000L));
            boolean polar = Math.abs(centre[1]) == Spot.POLE_E7;
            sites.add(new Site(centre[0], centre[1], polar ? Spot.HALF_TURN_E7 / REACH : step, step));
        }
        crowded = sites.get(0);
        // UTF-16 and UTF-8 order the last two prefixes differently.
        List<String> prefixes = List.of("car-", "car-", "c", "\uFF21", "\uD83D\uDE95");
        for (int count = random.nextInt(12, 100); count > 0; count--) {
            ids.add(pick(prefixes) + count);
        }
    }

    private Inputs(SplittableRandom random, Inputs like) {
        this.random = random;
        sites.addAll(like.sites);
        ids.addAll(like.ids);
        crowded = like.crowded;
    }

    /** From now on it also asks what needs level 7. */
    void askFurther(long seed) {
        var dice = new SplittableRandom(seed);
        further = new FurtherInputs(dice, new Inputs(dice, this));
    }

    /** It comes before all draws, and takes the first site to their town. */
    void askByRoad(RoadInputs inputs) {
        roads = inputs;
        crowded = new Site(RoadInputs.LON_E7, RoadInputs.LAT_E7, 15_000, 15_000);
        sites.set(0, crowded);
    }

    /** Sends the crowd elsewhere, so that regions split and merge. */
    void moveCrowd() {
        crowded = pick(sites);
        crowdReach = pick(List.of(0, 1, 3, REACH));
    }

    String id() {
        return pick(ids);
    }

    Write report(String id, long epoch, long seq, long nowMicros) {
        var write = Write.newBuilder().setId(id).setEpoch(epoch).setSeq(seq);
        if (random.nextInt(15) == 0) {
            return write.setOp(Write.Op.REMOVE).build();
        }
        double[] place = place();
        write.setLon(place[0]).setLat(place[1]);
        if (random.nextBoolean()) {
            write.setSpeed(pick(List.of(0.0, 1.25, 12.5, 70.0, 250.0)));
        }
        if (random.nextInt(4) > 0) {
            write.setHeading(random.nextBoolean() ? 90 * random.nextInt(5) : random.nextInt(360));
        }
        if (random.nextInt(4) == 0) {
            write.setTtlSeconds(random.nextInt(1, 64) / 64.0);
        }
        if (random.nextInt(3) == 0) {
            write.setTags(Tags.newBuilder().addAllValues(some(random.nextInt(20) == 0 ? List.of("rare") : TAGS)));
        }
        // The oracle learns when a plain report applied from its age, so such a one has no fix time.
        if ((write.hasTags() || write.hasTtlSeconds()) && random.nextBoolean() && nowMicros != 0) {
            write.setFixTime(nowMicros / 1000 + random.nextInt(-500, 100));
        }
        return fields.addTo(write.build());
    }

    /** A claim, a renewal, a release, or a mark with the name of a tag. Half of what is added expires, and half of the claims have a holder. */
    Write mark(String id, boolean claim) {
        var mark = Mark.newBuilder().setKey("key-" + keys++);
        if (claim) {
            mark.addAdd("claimed").getConditionBuilder().addNone("claimed").addAllAll(some(List.of("free")));
        } else if (random.nextInt(4) > 0) {
            mark.addDrop("claimed").addDrop("van");
        } else {
            mark.addAdd("van");
            if (random.nextInt(3) > 0) {
                mark.setCondition(filter());
            }
        }
        List<String> earlier = holders.computeIfAbsent(id, unused -> new ArrayList<>(List.of("nobody")));
        String recent = earlier.get(Math.max(0, earlier.size() - random.nextInt(1, 4)));
        if (!claim && random.nextInt(3) == 0) {
            return renewal(id, recent);
        } else if (mark.getAddCount() == 0 && random.nextBoolean()) {
            mark.setHolder(recent);
        } else if (mark.getAddCount() > 0 && random.nextBoolean()) {
            earlier.add(mark.setHolder("ride-" + keys).getHolder());
            if (claim && random.nextBoolean()) {
                mark.getConditionBuilder().clearNone();
            }
        }
        var write = Write.newBuilder().setOp(Write.Op.MARK).setId(id).setMark(mark);
        if (mark.getAddCount() > 0 && random.nextBoolean()) {
            write.setTtlSeconds(random.nextInt(1, 64) / 64.0);
        }
        return fields.addTo(further == null ? write.build() : further.addTo(write.build()));
    }

    private Write renewal(String id, String holder) {
        var mark = Mark.newBuilder().setHolder(holder).setRenew(true).addAllAdd(some(List.of("claimed")));
        return Write.newBuilder()
                .setOp(Write.Op.MARK)
                .setId(id)
                .setMark(mark)
                .setTtlSeconds(random.nextInt(1, 128) / 64.0)
                .build();
    }

    Query query() {
        var query = Query.newBuilder();
        double[] place = place();
        switch (random.nextInt(5)) {
            case 0 -> query.getCircleBuilder().setLon(place[0]).setLat(place[1]).setMeters(meters());
            case 1 -> query.setWithin(area());
            default -> {
                query.getNearestBuilder().setLon(place[0]).setLat(place[1]).setK(pick(List.of(1, 2, 5, 5, 20, 200)));
                if (random.nextInt(3) == 0) {
                    query.getNearestBuilder().setMaxMeters(meters());
                }
            }
        }
        // Drawn from the query itself, so that every seed keeps its other draws.
        var extra = new SplittableRandom(Arrays.hashCode(query.build().toByteArray()) + queries++);
        if (extra.nextInt(8) == 0) {
            extra.ints(extra.nextInt(1, 6), 0, ids.size())
                    .forEach(index -> query.getIdsBuilder().addValues(ids.get(index)));
        } else if (!query.hasNearest()) {
            query.setCount(extra.nextInt(4) == 0);
        }
        if (random.nextInt(3) == 0) {
            query.setFilter(filter());
        }
        while (random.nextInt(4) == 0) {
            query.addExclude(id());
        }
        if (random.nextInt(5) == 0) {
            query.setAheadSeconds(pick(List.of(0.5, 10.0, 120.0)));
        }
        Query drawn = fields.addTo(further == null ? query.build() : further.addTo(query.build()));
        drawn = scarce == null ? drawn : scarce.addTo(drawn);
        return roads == null ? drawn : roads.addTo(drawn);
    }

    /** The same query a few metres on, as when a rider moves. */
    Query moved(Query query) {
        if (!query.hasNearest() || query.getNearest().hasOf()) {
            return query();
        }
        var moved = query.toBuilder();
        double lat = query.getNearest().getLat() + random.nextInt(-3, 4) * 1e-4;
        moved.getNearestBuilder().setLat(Math.max(-90, Math.min(90, lat)));
        return moved.build();
    }

    static Query everything() {
        var query = Query.newBuilder();
        query.getWithinBuilder().addPolygonsBuilder().addRings(box(-180, -90, 180, 90));
        return query.build();
    }

    private double[] place() {
        if (random.nextInt(30) == 0) {
            return new double[] {random.nextDouble(-180, 180), random.nextDouble(-90, 90)};
        }
        boolean inCrowd = random.nextInt(3) > 0;
        Site site = inCrowd ? crowded : pick(sites);
        int reach = inCrowd ? crowdReach : REACH;
        return new double[] {site.lon(random.nextInt(-reach, reach + 1)), site.lat(random.nextInt(-reach, reach + 1))};
    }

    private double meters() {
        return random.nextInt(10) == 0
                ? pick(List.of(0.0, 1e7, 2.1e7))
                : crowded.latStepE7 * 0.0111195 * random.nextInt(1, REACH);
    }

    Area area() {
        Site site = random.nextBoolean() ? crowded : pick(sites);
        int left = random.nextInt(-REACH, 1);
        int right = left + random.nextInt(1, REACH + 1);
        int bottom = random.nextInt(-REACH, 1);
        int top = bottom + random.nextInt(1, REACH + 1);
        double west = site.lon(left);
        double east = site.lon(right);
        double south = site.lat(bottom);
        double north = site.lat(top);
        var area = Area.newBuilder();
        Polygon.Builder polygon = area.addPolygonsBuilder();
        if (west > east) {
            polygon.addRings(box(west, south, 180, north));
            area.addPolygonsBuilder().addRings(box(-180, south, east, north));
        } else if (random.nextInt(3) == 0) {
            polygon.addRings(ring(west, south, west, north, east, south, west, south));
        } else {
            polygon.addRings(box(west, south, east, north));
            if (right - left > 2 && site.lat(bottom + 1) > south && site.lat(top - 1) < north && top - bottom > 2) {
                polygon.addRings(box(site.lon(left + 1), site.lat(bottom + 1), site.lon(right - 1), site.lat(top - 1)));
            }
        }
        return area.build();
    }

    private static Ring box(double west, double south, double east, double north) {
        return ring(west, south, east, south, east, north, west, north, west, south);
    }

    private static Ring ring(Double... lonLat) {
        return Ring.newBuilder().addAllLonLat(List.of(lonLat)).build();
    }

    private Filter filter() {
        return Filter.newBuilder()
                .addAllAll(some(List.of(pick(LABELS))))
                .addAllAny(random.nextInt(3) == 0 ? some(LABELS) : List.of())
                .addAllNone(some(List.of(pick(LABELS))))
                .build();
    }

    private List<String> some(List<String> labels) {
        return labels.stream().filter(label -> random.nextBoolean()).toList();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
