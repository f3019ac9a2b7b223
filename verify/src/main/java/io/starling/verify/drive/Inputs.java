package io.starling.verify.drive;

import io.starling.api.v1.Area;
import io.starling.api.v1.Fence;
import io.starling.api.v1.Include;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.api.v1.Road;
import io.starling.client.Queries;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Draws places and queries, aimed at ties, edges, the poles and the 180th meridian. */
final class Inputs {
    static final String FREE = "verify:free";
    static final String VAN = "verify:van";
    static final String CLAIMED = "verify:claimed";
    static final String CHARGE = "verify:charge";
    static final String SEATS = "verify:seats";
    static final int OBJECTS = 120;

    /** Places on this lattice make piles, and lie on the corners and edges of the areas. */
    private static final int LATTICE = 4;

    /** How far the middle reaches, as a share of the box's side. */
    private static final double MIDDLE = 0.02;

    record Place(double lon, double lat) {}

    final SplittableRandom random;

    /** Every object of the run has this tag, and all queries but one ask for it, so other traffic does not show. */
    final String tag;

    private final Box box;

    /** If it is set, half of all places are in its towns, and half of the nearest queries rank by road. */
    private final @Nullable MapUser map;

    Inputs(long seed, String tag, Box box, @Nullable MapUser map) {
        this.map = map;
        this.random = new SplittableRandom(seed);
        this.tag = tag;
        this.box = box;
    }

    boolean chance(double share) {
        return random.nextDouble() < share;
    }

    String id(int object) {
        return tag + "-" + object;
    }

    String anyId() {
        return id(random.nextInt(OBJECTS));
    }

    Place place() {
        if (map != null && chance(0.5)) {
            return inTown(map);
        }
        if (chance(0.06)) {
            return inMiddle();
        }
        if (chance(0.12)) {
            return remotePlace();
        }
        return chance(0.15)
                ? onLattice(random.nextInt(LATTICE + 1), random.nextInt(LATTICE + 1))
                : inBox(random.nextDouble(), random.nextDouble());
    }

    /** A few dozen metres on, or anywhere. */
    Place next(Place from) {
        if (chance(0.5)) {
            return place();
        }
        double lon = Math.IEEEremainder(from.lon + random.nextDouble(-5e-4, 5e-4), 360);
        return rounded(lon, Math.max(-90, Math.min(90, from.lat + random.nextDouble(-5e-4, 5e-4))));
    }

    Query fleet() {
        return Queries.within(-180, -90, 180, -90, 180, 90, -180, 90, -180, -90)
                .setFilter(Queries.having(tag))
                .build();
    }

    /** The only query that other traffic's objects pass, so that it has a large result where the box is busy. */
    Query crowd() {
        Place centre = inMiddle();
        return Queries.circle(centre.lon, centre.lat, boxMeters() * MIDDLE).build();
    }

    Query nearest() {
        Query query = query();
        return query.hasNearest() ? query : nearest();
    }

    Query query() {
        Place centre = place();
        double boxMeters = boxMeters();
        int k = 1 + random.nextInt(chance(0.1) ? 20 : 6);
        Query.Builder query = switch (random.nextInt(10)) {
            case 0, 1, 2 -> Queries.nearest(centre.lon, centre.lat, k);
            case 3 -> Queries.nearest(centre.lon, centre.lat, k, boxMeters * random.nextDouble(0.02, 0.2));
            case 4, 5 -> Queries.circle(centre.lon, centre.lat, boxMeters * random.nextDouble(0.02, 0.2));
            case 6 -> Queries.ids(someIds());
            default -> Query.newBuilder().setWithin(area());
        };
        query.setCount((query.hasCircle() || query.hasWithin()) && chance(0.3));
        if ((query.hasNearest() || query.hasCircle()) && chance(0.25)) {
            query.setAheadSeconds(1 + random.nextInt(120));
        }
        if (map != null && query.hasNearest() && chance(0.5)) {
            query = byRoad(map, chance(0.9) ? inTown(map) : centre, k);
        }
        var filter = Queries.having(tag);
        switch (random.nextInt(6)) {
            case 0 -> filter.addAll(FREE).addNone(CLAIMED);
            case 1 -> filter.addAny(VAN).addAny(CLAIMED);
            case 2 -> query.addExclude(anyId());
            default -> {}
        }
        if (chance(0.25)) {
            filter.addWhere(chance(0.5) ? Queries.atLeast(CHARGE, charge()) : Queries.atMost(CHARGE, charge()));
        }
        if (chance(0.1)) {
            filter.addWhere(Queries.between(SEATS, 1, random.nextInt(1, 5)));
        }
        random.ints(chance(0.4) ? 3 : 0, Include.FIELDS_VALUE, Include.HEADING_VALUE + 1)
                .distinct()
                .forEach(query::addIncludeValue);
        return query.setFilter(filter).build();
    }

    /** It asks for no mark, nor for a field that marks set, since the check follows only reports and removals. */
    Fence.Builder fence() {
        var filter = Queries.having(tag);
        switch (random.nextInt(5)) {
            case 0 -> filter.addAll(FREE);
            case 1 -> filter.addNone(VAN);
            case 2 -> filter.addWhere(Queries.atLeast(CHARGE, charge()));
            default -> {}
        }
        var fence = Fence.newBuilder().setChannel(tag).setFilter(filter);
        Place centre = place();
        return chance(0.5)
                ? fence.setWithin(area())
                : fence.setCircle(Queries.circle(centre.lon, centre.lat, boxMeters() * random.nextDouble(0.05, 0.3))
                        .getCircle());
    }

    /** Values often equal a bound, and half of them have no short decimal. */
    double charge() {
        return random.nextInt(8) / (chance(0.5) ? 7.0 : 10.0);
    }

    private Query.Builder byRoad(MapUser user, Place centre, int k) {
        boolean timed = chance(0.5);
        var road = Road.newBuilder()
                .setMap(user.name)
                .setBy(timed ? Road.By.SECONDS : Road.By.METERS)
                .setMax(random.nextInt(timed ? 1_800 : 10_000));
        return Queries.nearest(centre.lon, centre.lat, k, road.build());
    }

    private Place inTown(MapUser user) {
        long place = user.towns.get(random.nextInt(user.towns.size())).somePlace(random);
        return new Place(io.starling.model.geo.Place.lon(place) / 1e7, io.starling.model.geo.Place.lat(place) / 1e7);
    }

    /** An id may come twice, and one in 121 is nobody's. */
    private String[] someIds() {
        return random.ints(1 + random.nextInt(chance(0.2) ? 60 : 4), 0, OBJECTS + 1)
                .mapToObj(this::id)
                .toArray(String[]::new);
    }

    private Area.Builder area() {
        var area = Area.newBuilder();
        if (chance(0.2)) {
            return area.addPolygons(Polygon.newBuilder().addRings(rectangle(179.98, -0.1, 180, 0.1)))
                    .addPolygons(Polygon.newBuilder().addRings(rectangle(-180, -0.1, -179.98, 0.1)));
        }
        int x = random.nextInt(LATTICE - 1);
        int y = random.nextInt(LATTICE - 1);
        Ring outer = ring(onLattice(x, y), onLattice(x + 2, y), onLattice(x, y + 2));
        Ring hole = ring(onLattice(x + 0.2, y + 0.2), onLattice(x + 0.2, y + 0.9), onLattice(x + 0.9, y + 0.2));
        return area.addPolygons(Polygon.newBuilder().addRings(outer).addRings(hole));
    }

    private double boxMeters() {
        return (box.north() - box.south()) * 111_000;
    }

    private Place inMiddle() {
        return inBox(0.5 + random.nextDouble(-MIDDLE, MIDDLE), 0.5 + random.nextDouble(-MIDDLE, MIDDLE));
    }

    private Place remotePlace() {
        double side = chance(0.5) ? 1 : -1;
        double offset = chance(0.2) ? 0 : random.nextDouble(0.04);
        return chance(0.5)
                ? rounded(random.nextDouble(-180, 180), side * (90 - offset))
                : rounded(side * (180 - offset), random.nextDouble(-0.05, 0.05));
    }

    private Place onLattice(double x, double y) {
        return inBox(x / LATTICE, y / LATTICE);
    }

    private Place inBox(double x, double y) {
        return rounded(box.west() + x * (box.east() - box.west()), box.south() + y * (box.north() - box.south()));
    }

    private static Place rounded(double lon, double lat) {
        return new Place(Math.round(lon * 1e7) / 1e7, Math.round(lat * 1e7) / 1e7);
    }

    private static Ring rectangle(double west, double south, double east, double north) {
        return ring(new Place(west, south), new Place(east, south), new Place(east, north), new Place(west, north));
    }

    private static Ring ring(Place... corners) {
        var ring = Ring.newBuilder();
        for (int i = 0; i <= corners.length; i++) {
            ring.addLonLat(corners[i % corners.length].lon).addLonLat(corners[i % corners.length].lat);
        }
        return ring.build();
    }
}
