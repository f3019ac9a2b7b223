package io.starling.bench.city;

import java.util.List;

/**
 * What every object reports, and when. Each reports once a round, with the round's number as its sequence number. The
 * fleet is cut into slices, which fall due in turn, each as one batch.
 */
public final class Fleet {
    public static final String FREE = "free";
    public static final String RARE = "wheelchair";
    public static final List<List<String>> TAG_SETS =
            List.of(List.of("busy"), List.of(FREE), List.of("busy", RARE), List.of(FREE, RARE));

    /** Metres a second. */
    public static final double TOP_SPEED = 30;

    /** No fix is further than this from a road. */
    public static final double LONGEST_JUMP_METERS = 5000;

    /** An object that has the same tags at two times no further apart than this has had them all along. */
    public static final double STEADY_TAGS_SECONDS = 60;

    static final int FULL_SIZE = 4_000_000;

    /** Two changes in this time make 20,000 a second in the full fleet. */
    private static final double FARE_CYCLE_SECONDS = 400;

    /** The difference of two uniform numbers, times this, has a standard deviation of 3 m. */
    private static final double NOISE_METERS = 3 * Math.sqrt(6);

    private final Plan plan;
    private final long seed;
    private final Projection projection;
    private final Traffic traffic;
    private final Stadium stadium;
    private final int visitors;
    private final int size;
    private final int sliceSize;
    private final int slices;

    Fleet(Plan plan, long seed, Projection projection, Traffic traffic, Stadium stadium) {
        this.plan = plan;
        this.seed = seed;
        this.projection = projection;
        this.traffic = traffic;
        this.stadium = stadium;
        visitors = Stadium.crowd(plan, 40_000);
        size = plan.scaled(FULL_SIZE) + visitors;
        sliceSize = Math.max(1, Math.min(1000, size / 400));
        slices = (size + sliceSize - 1) / sliceSize;
    }

    public int size() {
        return size;
    }

    public int slices() {
        return slices;
    }

    public int sliceOf(int object) {
        return object / sliceSize;
    }

    /** Also takes {@link #slices()}, and then gives the fleet's size. */
    public int firstOf(int slice) {
        return Math.min(size, slice * sliceSize);
    }

    public double dueTime(int slice, int round) {
        return plan.timeOfRound(round + (double) slice / slices);
    }

    /** Whether the slice reports at this time of the warm-up. Once it does, it goes on. */
    public boolean hasJoined(int slice, double time) {
        return Dice.unit(Dice.roll(seed, -slice), 0) < plan.fleetShareAt(time);
    }

    /** Fills in the report that an object makes at one of its slice's due times. */
    public void report(int object, double time, Fix fix) {
        aim(object, time, fix);
        finish(object, time, fix);
    }

    /**
     * Fills in the reports of a whole slice. Each lies on another route, so their cache misses are taken together.
     *
     * @return a number that means nothing, which the caller must keep so that the compiler cannot drop those reads
     */
    public int reportSlice(int slice, double time, Fix[] fixes) {
        int first = firstOf(slice);
        int count = firstOf(slice + 1) - first;
        int firstTraveller = first - visitorsBefore(first);
        int fetched = 0;
        for (int i = 0; i < count; i++) {
            fetched += traffic.routeOf(firstTraveller + i).fetch();
        }
        for (int i = 0; i < count; i++) {
            aim(first + i, time, fixes[i]);
        }
        for (int i = 0; i < count; i++) {
            Route route = fixes[i].route;
            fetched += route == null ? 0 : route.fetch(fixes[i].alongMeters);
        }
        for (int i = 0; i < count; i++) {
            finish(first + i, time, fixes[i]);
        }
        return fetched;
    }

    private void aim(int object, double time, Fix fix) {
        if (isVisitor(object)) {
            stadium.place(visitorsBefore(object), time, fix);
            fix.piled = false;
        } else {
            traffic.aim(object - visitorsBefore(object), time, fix);
        }
    }

    private void finish(int object, double time, Fix fix) {
        fix.locate();
        if (!fix.piled) {
            blur(Dice.roll(Dice.roll(seed, object), Double.doubleToLongBits(time)), fix);
        }
        fix.lonE7 = projection.lonE7(fix.x);
        fix.latE7 = projection.latE7(fix.y);
        fix.tagSet = tagSet(object, time);
    }

    public int tagSet(int object, double time) {
        long roll = Dice.roll(seed, object);
        double cycles = time / FARE_CYCLE_SECONDS + Dice.unit(roll, 3);
        boolean free = cycles - (long) cycles < 0.3;
        boolean rare = plan.scenario() == Scenario.AWKWARD && Dice.oneIn(roll, 10_000);
        return (free ? 1 : 0) + (rare ? 2 : 0);
    }

    boolean isVisitor(int object) {
        return visitorsBefore(object + 1) > visitorsBefore(object);
    }

    /** The stadium's visitors are spread evenly among the numbers, or all their reports would fall due in one burst. */
    private int visitorsBefore(int object) {
        return visitors == 0 ? 0 : (int) ((long) object * visitors / size);
    }

    private static void blur(long roll, Fix fix) {
        if (Dice.oneIn(roll, 10_000)) {
            double meters = 1000 + (LONGEST_JUMP_METERS - 1000) * Dice.unit(roll, 2);
            double angle = 2 * Math.PI * Dice.unit(roll, 3);
            fix.x += meters * StrictMath.cos(angle);
            fix.y += meters * StrictMath.sin(angle);
        } else {
            fix.x += NOISE_METERS * (Dice.unit(roll, 0) - Dice.unit(roll, 1));
            fix.y += NOISE_METERS * (Dice.unit(roll, 2) - Dice.unit(roll, 3));
        }
    }
}
