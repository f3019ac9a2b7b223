package io.starling.bench.city;

import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Traits;
import io.starling.bench.roads.Atlas;
import io.starling.bench.roads.Projection;

/** What every object reports. */
public final class Fleet {
    /** Metres a second. */
    public static final double TOP_SPEED = 30;

    /** No fix is further than this from a road. */
    static final double LONGEST_JUMP_METERS = 5000;

    /** The difference of two uniform numbers, times this, has a standard deviation of 3 m. */
    private static final double NOISE_METERS = 3 * Math.sqrt(6);

    /** An object that goes off duty is removed, in each of its rounds, for this long. */
    private static final double OFF_DUTY_SECONDS = 4;

    private final long seed;
    private final Projection[] projections;
    private final Traffic traffic;
    private final Stadium stadium;
    private final double removedShare;
    private final boolean hasFields;
    private final int visitors;
    private final int size;
    private final Timetable timetable;
    private final Ids ids;
    private final Labels labels;

    Fleet(Plan plan, Traits traits, long seed, Atlas atlas, Traffic traffic, Stadium stadium) {
        this.seed = seed;
        this.traffic = traffic;
        this.stadium = stadium;
        projections =
                atlas.towns().stream().map(town -> town.roads().projection).toArray(Projection[]::new);
        removedShare = traits.removedShare;
        hasFields = traits.fields;
        visitors = traits.crowd.objects();
        size = traits.vehicles.stream().mapToInt(Traits.Vehicles::count).sum() + visitors;
        timetable = new Timetable(plan, traits, seed, size);
        // Marks outlast a run, so a run that sets them has ids of its own.
        ids = new Ids(traits.ids, traits.marksPerSecond > 0 ? (int) Dice.roll(0, plan.epoch()) : 0);
        labels = new Labels(traits, seed, traffic, stadium);
    }

    public int size() {
        return size;
    }

    public Timetable timetable() {
        return timetable;
    }

    public Ids ids() {
        return ids;
    }

    public boolean hasFields() {
        return hasFields;
    }

    public Labels labels() {
        return labels;
    }

    /** Fills in an object's report of one round. */
    public void reportOfRound(int object, int round, Fix fix) {
        report(object, timetable.fixTime(timetable.sliceOf(object), round), fix);
    }

    /** Fills in the report that an object would make at this time. */
    public void report(int object, double time, Fix fix) {
        aim(object, time, fix);
        finish(object, time, timetable.kindOf(timetable.sliceOf(object)).withSpeed(), fix);
    }

    /**
     * Fills in the reports of a whole slice. Each lies on another route, so their cache misses are taken together.
     *
     * @return a number that means nothing, which the caller must keep so that the compiler cannot drop those reads
     */
    public int reportSlice(int slice, int round, Fix[] fixes) {
        double time = timetable.fixTime(slice, round);
        int first = timetable.firstOf(slice);
        int count = timetable.sizeOf(slice);
        int firstTraveller = travellerOf(first);
        int fetched = 0;
        for (int i = 0; i < count; i++) {
            fetched += traffic.routeOf(firstTraveller + i).fetch();
        }
        for (int i = 0; i < count; i++) {
            aim(first + i, time, fixes[i]);
        }
        for (int i = 0; i < count; i++) {
            fetched += fixes[i].fetch();
        }
        boolean withSpeed = timetable.kindOf(slice).withSpeed();
        for (int i = 0; i < count; i++) {
            finish(first + i, time, withSpeed, fixes[i]);
        }
        return fetched;
    }

    /** Whether the object sends a removal in this round, in place of a report. */
    public boolean isRemoved(int object, int round) {
        return removedShare > 0 && isOffDuty(object, timetable.fixTime(timetable.sliceOf(object), round));
    }

    boolean isVisitor(int object) {
        return visitorsBefore(object + 1) > visitorsBefore(object);
    }

    int travellerOf(int object) {
        return object - visitorsBefore(object);
    }

    private void aim(int object, double time, Fix fix) {
        if (isVisitor(object)) {
            stadium.place(visitorsBefore(object), time, fix);
        } else {
            traffic.aimObject(travellerOf(object), time, fix);
        }
    }

    private void finish(int object, double time, boolean withSpeed, Fix fix) {
        fix.locate();
        long character = Dice.roll(seed, object);
        fix.object = object;
        labels.fillIn(character, travellerOf(object), time, fix);
        if (hasFields) {
            Gauges.fillIn(character, time, fix);
        }
        if (!fix.exact) {
            blur(Dice.roll(character, Double.doubleToLongBits(time)), fix);
        }
        fix.lonE7 = projections[fix.town].lonE7(fix.x);
        fix.latE7 = projections[fix.town].latE7(fix.y);
        fix.speed = withSpeed ? fix.speed : 0;
        fix.removed = removedShare > 0 && isOffDuty(object, time);
    }

    private boolean isOffDuty(int object, double time) {
        long character = Dice.roll(~seed, object);
        long shift = (long) (time / OFF_DUTY_SECONDS + Dice.unit(character, 0));
        return Dice.fraction(Dice.roll(character, shift)) < removedShare;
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
