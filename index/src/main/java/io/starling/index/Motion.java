package io.starling.index;

import io.starling.model.Limits;
import io.starling.model.ObjectState;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Trig;

/** The speed and heading along which look-ahead projects an object, in one long. */
final class Motion {
    /** The object stays where it is. */
    static final long NONE = 0;

    private Motion() {}

    static long of(ObjectState report) {
        long ifMoving = -(long) report.speedMicros >> 63;
        return report.headingE7 == ObjectState.NO_HEADING
                ? NONE
                : Packed.of(Math.min(report.speedMicros, Limits.SPEED * 1_000_000), report.headingE7) & ifMoving;
    }

    /** Metres a second. */
    static double speed(long motion) {
        return Packed.high(motion) * 1e-6;
    }

    static int headingE7(long motion) {
        return Packed.low(motion);
    }

    static double eastward(long motion) {
        return speed(motion) * Trig.sin(headingE7(motion));
    }

    static double northward(long motion) {
        return speed(motion) * Trig.cos(headingE7(motion));
    }

    static void project(long place, long motion, double seconds, Projection into) {
        into.travel(Packed.lon(place), Packed.lat(place), headingE7(motion), speed(motion) * seconds);
    }
}
