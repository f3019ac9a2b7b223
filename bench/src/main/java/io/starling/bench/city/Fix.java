package io.starling.bench.city;

import org.jspecify.annotations.Nullable;

/** One report of one object. The caller keeps an instance and has it refilled. */
public final class Fix {
    /** Metres east and north of the city's centre. */
    double x;

    double y;

    /** Where it is on a route, from when that is decided until it has been located. */
    @Nullable
    Route route;

    double alongMeters;
    boolean forwards;

    /** It stands in a pile, whose fixes have no noise. */
    boolean piled;

    public int lonE7;
    public int latE7;

    /** Metres a second. */
    public double speed;

    /** Degrees clockwise from north. */
    public int heading;

    /** An index into {@link Fleet#TAG_SETS}. */
    public int tagSet;

    void locate() {
        if (route != null) {
            route.locate(this);
            route = null;
        }
    }

    @Override
    public String toString() {
        return "(%d, %d) at %.1f m/s heading %d with %s"
                .formatted(lonE7, latE7, speed, heading, Fleet.TAG_SETS.get(tagSet));
    }
}
