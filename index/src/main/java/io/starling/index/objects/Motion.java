package io.starling.index.objects;

import io.starling.index.store.Packed;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import io.starling.model.geo.Place;
import io.starling.model.geo.Projection;

/** An object's speed and heading as the ledger has them, in one long. No method has a branch to mispredict. */
public final class Motion {
    /** The top speeds of the classes, in metres a second. The last class also has all that are faster. */
    private static final int SLOW = 7;

    public static final int TOWN_SPEED = 16;
    public static final int ROAD_SPEED = 33;

    /** Below this many micrometres a second, an object that look-ahead does not move counts as still. */
    private static final int DRIFT_MICROS = 500_000;

    private static final int MICROS = 1_000_000;

    private static final int[] SPEEDS_IN_CLASSES = {0, SLOW, TOWN_SPEED, ROAD_SPEED, ROAD_SPEED + 1};

    private Motion() {}

    public static long of(ObjectState report) {
        return Packed.of(report.speedMicros, report.headingE7);
    }

    /** Returns 0 for still up to 4. It follows from the ledger alone, so every copy of a region shows the same class. */
    public static int speedClass(long motion) {
        int micros = storedMicros(motion);
        return isMoving(motion)
                + exceeds(micros, SLOW * MICROS)
                + exceeds(micros, TOWN_SPEED * MICROS)
                + exceeds(micros, ROAD_SPEED * MICROS);
    }

    /** Returns a derived speed in that class, as in {@link ObjectState#speedMicros}. No result shows more of one. */
    public static int derivedSpeedIn(int speedClass) {
        return ~(MICROS * SPEEDS_IN_CLASSES[speedClass]);
    }

    /** Returns 0 for the still class, or else 1. */
    public static int isMoving(long motion) {
        return exceeds(storedMicros(motion), (DRIFT_MICROS - 1) & ifUnprojected(motion));
    }

    /** Returns the class of the speed that look-ahead uses, with the two slow classes as one: 0 for none up to 3. */
    public static int projectedClass(long motion) {
        int micros = projectedMicros(motion);
        return exceeds(micros, 0) + exceeds(micros, TOWN_SPEED * MICROS) + exceeds(micros, ROAD_SPEED * MICROS);
    }

    /** Returns the metres a second at which look-ahead moves the object. */
    public static double speed(long motion) {
        return projectedMicros(motion) * 1e-6;
    }

    /** As in {@link ObjectState#speedMicros}. */
    public static int speedMicros(long motion) {
        return Packed.high(motion);
    }

    public static int headingE7(long motion) {
        return Packed.low(motion);
    }

    /** Whether look-ahead moves two objects alike. */
    public static boolean areAlike(long motion, long other) {
        return motion == other || (projectedMicros(motion) | projectedMicros(other)) == 0;
    }

    public static void project(long place, long motion, double seconds, Projection into) {
        into.travel(Place.lon(place), Place.lat(place), headingE7(motion), speed(motion) * seconds);
    }

    /** The speed that was reported, or else the one that the ledger derived. */
    private static int storedMicros(long motion) {
        return Packed.high(motion) ^ Packed.high(motion) >> 31;
    }

    private static int projectedMicros(long motion) {
        return Math.min(Packed.high(motion), Limits.SPEED * MICROS) & ~ifUnprojected(motion);
    }

    /** Returns all ones unless both speed and heading were reported. */
    private static int ifUnprojected(long motion) {
        return (int) ((motion | (Integer.toUnsignedLong(headingE7(motion) ^ ObjectState.NO_HEADING) - 1)) >> 63);
    }

    private static int exceeds(int speedMicros, int topMicros) {
        return (topMicros - speedMicros) >>> 31;
    }
}
