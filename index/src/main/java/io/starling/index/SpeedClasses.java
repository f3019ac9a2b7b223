package io.starling.index;

import io.starling.model.ObjectState;

/** Classes objects by speed. The class affects only cost: a search goes by the velocities that a grid really holds. */
final class SpeedClasses {
    static final int STILL = 0;

    /** Below this many micrometres a second, an object that look-ahead does not move counts as still. */
    private static final int DRIFT_MICROS = 500_000;

    private SpeedClasses() {}

    /** Depends on nothing but the ledger's record, so every copy of a region shows the same class. */
    static int of(ObjectState report) {
        int ifDerived = report.speedMicros >> 31;
        int ifNoHeading = report.headingE7 == ObjectState.NO_HEADING ? -1 : 0;
        return ofSpeed(report.speedMicros ^ ifDerived, (DRIFT_MICROS - 1) & (ifDerived | ifNoHeading));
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
