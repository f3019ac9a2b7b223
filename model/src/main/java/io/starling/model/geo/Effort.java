package io.starling.model.geo;

/**
 * Adds up what tests on {@link Polygons} have cost, by counting the nodes and edges that they read. Most take well under a
 * microsecond, but one on a scribble or on thousands of nested rings reads nearly every edge.
 */
public final class Effort {
    private static final int NANOS_PER_STEP = 4;

    long steps;

    public long nanos() {
        return NANOS_PER_STEP * steps;
    }
}
