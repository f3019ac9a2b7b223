package io.starling.index;

import io.starling.model.ObjectState;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;

/**
 * Sorts objects into grids by speed. While a region serves many look-ahead queries, each fast class is divided further
 * by heading. The choice of grid affects only cost: a search goes by the velocities that a grid really holds.
 */
final class SpeedClasses {
    static final int STILL = 0;

    /** Below this many metres a second, an object that look-ahead does not move counts as still. */
    private static final double DRIFT = 0.5;

    /** The top speed of each class but the last, in metres a second. */
    private static final double[] TOP_SPEEDS = {0, 7, 16, 33};

    private static final int[] HEADINGS = {0, 1, 8, 12, 4};
    private static final int[] FIRST_HEADING_GRID = {0, 1, 5, 13, 25};

    static final int GRIDS = 29;

    private SpeedClasses() {}

    /** Classes an object by the speed that it reported. */
    static int ofReported(ObjectState report) {
        double speed = report.speedMicros * 1e-6;
        return speed < DRIFT && Motion.of(report) == Motion.NONE ? STILL : ofSpeed(speed);
    }

    /** Classes an object by how far it has come since its last report. */
    static int ofTravel(long from, ObjectState report, long elapsedMicros) {
        double east = ((double) report.lonE7 - Packed.lon(from)) * Trig.cos(report.latE7);
        double north = (double) report.latE7 - Packed.lat(from);
        double speed = Math.sqrt(east * east + north * north) * Sphere.METERS_PER_E7 * 1e6 / (double) elapsedMicros;
        return speed < DRIFT ? STILL : ofSpeed(speed);
    }

    static int grid(int speedClass, long motion, boolean byHeading) {
        if (!byHeading) {
            return speedClass;
        }
        if (motion == Motion.NONE) {
            return STILL;
        }
        int headings = HEADINGS[speedClass];
        // Sectors are centred on the compass points, so that a street grid's traffic does not straddle them.
        int sector = (int) ((Motion.headingE7(motion) / (2 * Trig.HALF_TURN_E7) + 1) * headings + 0.5) % headings;
        return FIRST_HEADING_GRID[speedClass] + sector;
    }

    private static int ofSpeed(double speed) {
        int speedClass = 0;
        for (double top : TOP_SPEEDS) {
            speedClass += speed > top ? 1 : 0;
        }
        return speedClass;
    }
}
