package io.starling.index;

import io.starling.model.ObjectState;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;

/** Classes objects by speed. The class affects only cost: a search goes by the velocities that a grid really holds. */
final class SpeedClasses {
    static final int STILL = 0;

    /** Below this many micrometres a second, an object that look-ahead does not move counts as still. */
    private static final int DRIFT_MICROS = 500_000;

    private SpeedClasses() {}

    /** Classes an object by the speed that it reported. */
    static int ofReported(ObjectState report) {
        return ofSpeed(report.speedMicros, report.headingE7 == ObjectState.NO_HEADING ? DRIFT_MICROS - 1 : 0);
    }

    /** Classes an object by how far it has come since its last report. */
    static int ofTravel(long from, ObjectState report, long elapsedMicros) {
        double east = ((double) report.lonE7 - Packed.lon(from)) * Trig.cos(report.latE7);
        double north = (double) report.latE7 - Packed.lat(from);
        double meters = Math.sqrt(east * east + north * north) * Sphere.METERS_PER_E7;
        return ofSpeed((int) (meters * 1e12 / (double) elapsedMicros), DRIFT_MICROS - 1);
    }

    private static int ofSpeed(int speedMicros, int stillMicros) {
        return exceeds(speedMicros, stillMicros)
                + exceeds(speedMicros, 7_000_000)
                + exceeds(speedMicros, 16_000_000)
                + exceeds(speedMicros, 33_000_000);
    }

    /** Returns 1 or 0, without a branch to mispredict. */
    private static int exceeds(int speedMicros, int topMicros) {
        return (topMicros - speedMicros) >>> 31;
    }
}
