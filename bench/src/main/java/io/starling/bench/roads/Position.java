package io.starling.bench.roads;

import org.jspecify.annotations.Nullable;

/** A place in a town. The caller keeps an instance and has it refilled. */
public class Position {
    /** Its index in the {@link Atlas}. */
    public int town;

    /** Metres east and north of the town's centre. */
    public double x;

    public double y;

    /** Degrees clockwise from north. */
    public int heading;

    /** Where it is on a route, from when that is decided until it has been located. */
    @Nullable
    Route route;

    double alongMeters;
    boolean forwards;

    public void moveTo(Spot spot) {
        town = spot.town();
        x = spot.x();
        y = spot.y();
        route = null;
    }

    /** Reads what {@link #locate} will need into the processor's cache, and returns a number that means nothing. */
    public int fetch() {
        return route == null ? 0 : route.fetch(alongMeters);
    }

    /** Turns a place on a route into one in the town. */
    public void locate() {
        if (route != null) {
            route.locate(this);
            route = null;
        }
    }
}
