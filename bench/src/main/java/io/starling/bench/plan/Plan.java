package io.starling.bench.plan;

import org.jspecify.annotations.Nullable;

/**
 * All that decides a load. Two machines with the same plan derive the same reports. Times are seconds from the start
 * of the warm-up.
 *
 * @param scale multiplies the counts and the city's area
 * @param density multiplies the counts alone, all but the area queries
 * @param warmupSeconds 0 starts the whole load at once
 * @param burst how many times the usual rate of reports an overload has
 * @param roads an OpenStreetMap PBF file, or null for generated roads
 * @param epoch the epoch of every report, higher than that of any earlier run on the cluster
 */
public record Plan(
        long seed,
        Scenario scenario,
        double scale,
        double density,
        int warmupSeconds,
        int seconds,
        double burst,
        Crowd crowd,
        @Nullable String roads,
        long epoch) {
    private static final double FLEET_JOINED_AT = 0.5;
    private static final double QUERIES_START_AT = 0.1;
    private static final double QUERIES_JOINED_AT = 0.75;

    /**
     * How the stadium's crowd behaves.
     *
     * @param travelSeconds from when the first sets out until the last has arrived
     */
    public record Crowd(double travelSeconds, Visit visit) {}

    /** When the stadium's crowd moves. */
    public enum Visit {
        /** It sets out when the measuring starts. */
        STAYS,
        /** It sets out when the measuring starts, and goes home from half time on. */
        LEAVES,
        /** It waits to be called. */
        ON_CALL
    }

    /** Returns this plan's share of a count that the full load has. */
    public int scaled(int fullCount) {
        return (int) Math.max(1, Math.round(fullCount * scale * density));
    }

    public int endSecond() {
        return warmupSeconds + seconds;
    }

    /** When a scenario's incident begins, and when one that passes is over. */
    Stretch incident() {
        return new Stretch(warmupSeconds + 0.3 * seconds, warmupSeconds + 0.7 * seconds);
    }

    /** Returns how long a change takes that would take so long in a run of 30 s or more. */
    double within(double usualSeconds) {
        return usualSeconds * Math.min(1, seconds / 30.0);
    }

    /** The share of the fleet that has joined. It starts gently, because a fresh cluster has one region and cold code. */
    public double fleetShareAt(double time) {
        return ramp(time, 0, FLEET_JOINED_AT);
    }

    /** The inverse of {@link #fleetShareAt}. */
    public double timeOfFleetShare(double share) {
        return timeOnRamp(share, 0, FLEET_JOINED_AT);
    }

    /** The share of the queries that has started. A trickle comes first, so that their code is compiled for the rush. */
    public double queryShareAt(double time) {
        return ramp(time, QUERIES_START_AT, QUERIES_JOINED_AT);
    }

    /** The inverse of {@link #queryShareAt}. */
    public double timeOfQueryShare(double share) {
        return timeOnRamp(share, QUERIES_START_AT, QUERIES_JOINED_AT);
    }

    /** Rises smoothly from 0 to 1 between two shares of the warm-up. */
    private double ramp(double time, double from, double to) {
        if (time >= to * warmupSeconds) {
            return 1;
        }
        double done = Math.max(0, (time / warmupSeconds - from) / (to - from));
        return done * done * (3 - 2 * done);
    }

    private double timeOnRamp(double share, double from, double to) {
        double done = 0.5 - StrictMath.sin(StrictMath.asin(1 - 2 * share) / 3);
        return warmupSeconds * (from + done * (to - from));
    }
}
