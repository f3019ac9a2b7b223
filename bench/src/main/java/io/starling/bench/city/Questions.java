package io.starling.bench.city;

import io.starling.api.v1.Area;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import java.util.function.IntToDoubleFunction;

/**
 * The city's queries. Each standing one fills a numbered seat: riders come first, then the stadium's riders, blocks and
 * districts. When a rider's query ends, the next rider takes the seat.
 */
public final class Questions {
    /** The sets of queries that are measured apart. */
    public enum Group {
        ORDINARY,
        /** The 1% in the busiest places. */
        HOTTEST,
        STADIUM,
        /** Polygons over a tenth of the city, whose first answers may take long. */
        DISTRICT
    }

    /** A query and its group. */
    public record Question(Query query, Group group) {}

    /** A rider moves six times and then leaves, which makes 30,000 moves and 5,000 starts a second at the full load. */
    public static final int STEPS_PER_RIDER = 7;

    public static final double STEP_SECONDS = 240_000.0 / 35_000;

    private static final Filter FREE = Filter.newBuilder().addAll(Fleet.FREE).build();
    private static final Filter RARE = Filter.newBuilder().addAll(Fleet.RARE).build();
    private static final Filter NOBODY =
            Filter.newBuilder().addAll("hovercraft").build();

    private final Plan plan;
    private final long seed;
    private final Roads roads;
    private final Traffic traffic;
    private final Stadium stadium;
    private final Crowding crowding;
    private final int riders;
    private final int visitors;
    private final int blocks;
    private final int districts;

    Questions(Plan plan, long seed, Roads roads, Traffic traffic, Stadium stadium) {
        this.plan = plan;
        this.seed = seed;
        this.roads = roads;
        this.traffic = traffic;
        this.stadium = stadium;
        int counted = (int) Math.max(10_000, 1_000_000 * plan.scale());
        crowding = new Crowding(traffic, counted, plan.warmupSeconds() + Math.min(plan.seconds(), 1800) / 2.0);
        riders = plan.scaled(240_000);
        visitors = Stadium.crowd(plan, 20_000);
        blocks = (int) Math.max(1, Math.round(60_000 * plan.scale()));
        districts = plan.scenario() == Scenario.AWKWARD ? 10 : 0;
    }

    public int seats() {
        return riders + visitors + blocks + districts;
    }

    public boolean isRider(int seat) {
        return seat < riders;
    }

    public boolean isVisitor(int seat) {
        return seat >= riders && seat < riders + visitors;
    }

    /** Whether the stadium's riders should move their queries more often than once a step. */
    public boolean areVisitorsHurrying(double time) {
        return visitors > 0 && stadium.isHurrying(time);
    }

    public double oneShotsPerSecond() {
        return Math.max(10, 5000 * plan.scale() * plan.density());
    }

    /** Returns what the seat's n-th occupant asks at this time. */
    public Question standing(int seat, int occupant, double time) {
        long character = Dice.roll(Dice.roll(seed, seat), occupant);
        Fix fix = new Fix();
        if (isVisitor(seat)) {
            stadium.place(character >>> 1, time, fix);
            return new Question(nearest(fix, 5, FREE, character, time), Group.STADIUM);
        }
        if (seat >= riders + visitors + blocks) {
            return new Question(district(character), Group.DISTRICT);
        }
        traffic.place(character >>> 1, time, fix);
        Query query = isRider(seat)
                ? rider(fix, character, time)
                : polygon(fix.x, fix.y, 6, corner -> 65 + 30 * Dice.unit(Dice.roll(character, corner), 0));
        return new Question(query, crowding.isHottest(fix) ? Group.HOTTEST : Group.ORDINARY);
    }

    /** In the stadium scenario, the crowd asks its share of these too. */
    public Question oneShot(long number, double time) {
        long character = Dice.roll(seed, -1 - number);
        Fix fix = new Fix();
        if (Dice.unit(character, 0) * (riders + visitors) < visitors) {
            stadium.place(character >>> 1, time, fix);
            return new Question(nearest(fix, 20, FREE, character, time), Group.STADIUM);
        }
        traffic.place(character >>> 1, time, fix);
        return new Question(
                nearest(fix, 20, FREE, character, time), crowding.isHottest(fix) ? Group.HOTTEST : Group.ORDINARY);
    }

    private Query rider(Fix fix, long character, double time) {
        long wishes = Dice.roll(character, 1);
        double oddity = plan.scenario() == Scenario.AWKWARD ? Dice.unit(wishes, 0) : 1;
        int k = oddity < 0.05 ? 20 + (int) (81 * Dice.unit(wishes, 1)) : 5;
        Filter filter = FREE;
        if (oddity >= 0.05 && oddity < 0.061) {
            filter = oddity < 0.06 ? RARE : NOBODY;
        }
        return nearest(fix, k, filter, character, time);
    }

    /** The asker is up to 10 m beside the road, so that every move is to a new place. */
    private Query nearest(Fix fix, int k, Filter filter, long character, double time) {
        long offset = Dice.roll(character, Double.doubleToLongBits(time));
        return Query.newBuilder()
                .setNearest(Nearest.newBuilder()
                        .setLon(roads.projection.lon(fix.x + 20 * Dice.unit(offset, 0) - 10))
                        .setLat(roads.projection.lat(fix.y + 20 * Dice.unit(offset, 1) - 10))
                        .setK(k))
                .setFilter(filter)
                .setAheadSeconds(plan.scenario() == Scenario.AHEAD ? 10 + (int) (51 * Dice.unit(character, 2)) : 0)
                .build();
    }

    private Query district(long character) {
        double radius = Math.sqrt(0.1 * 4 * roads.halfWidth * roads.halfHeight / Math.PI);
        int corners = 5000;
        return polygon(
                (2 * Dice.unit(character, 0) - 1) * Math.max(0, roads.halfWidth - radius),
                (2 * Dice.unit(character, 1) - 1) * Math.max(0, roads.halfHeight - radius),
                corners,
                corner -> radius
                        * (1
                                + 0.15 * Math.sin(7 * 2 * Math.PI * corner / corners)
                                + 0.005 * Dice.unit(Dice.roll(character, corner), 0)));
    }

    private Query polygon(double x, double y, int corners, IntToDoubleFunction radiusAt) {
        Ring.Builder ring = Ring.newBuilder();
        for (int i = 0; i <= corners; i++) {
            int corner = i % corners;
            double angle = 2 * Math.PI * corner / corners + 0.3;
            double radius = radiusAt.applyAsDouble(corner);
            ring.addLonLat(roads.projection.lon(x + radius * Math.cos(angle)));
            ring.addLonLat(roads.projection.lat(y + radius * Math.sin(angle)));
        }
        return Query.newBuilder()
                .setWithin(Area.newBuilder().addPolygons(Polygon.newBuilder().addRings(ring)))
                .build();
    }
}
