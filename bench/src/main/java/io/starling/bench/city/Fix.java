package io.starling.bench.city;

import io.starling.bench.roads.Position;

/** One report of one object. The caller keeps an instance and has it refilled. */
public final class Fix extends Position {
    /** The pile that it belongs to, or -1. */
    int pile = -1;

    /** It stands on a point that it shares with others, and its fixes have no noise. */
    boolean exact;

    public int object;
    public int lonE7;
    public int latE7;

    /** Metres a second; 0 if the report has none. */
    public double speed;

    /** The tags that have a bit, as {@link Labels} numbers them. */
    public int tagBits;

    /** The number of its fleet, or -1. */
    public int fleet;

    /** Those of the {@link Gauges#NAMES}, or none. */
    public double[] values = {};

    /** It is no report but a removal. */
    public boolean removed;

    @Override
    public String toString() {
        return removed ? "removed" : "(%d, %d) at %.1f m/s heading %d".formatted(lonE7, latE7, speed, heading);
    }
}
