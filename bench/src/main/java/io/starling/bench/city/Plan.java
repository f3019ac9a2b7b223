package io.starling.bench.city;

import org.jspecify.annotations.Nullable;

/**
 * All that decides a load. Two machines with the same plan derive the same reports. Times are seconds from the start
 * of the warm-up.
 *
 * @param scale multiplies the counts and the city's area
 * @param density multiplies the counts alone, all but the area queries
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
    public static final double REPORT_EVERY_SECONDS = 2;
    public static final int TTL_SECONDS = 30;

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
        /** It waits for {@link Stadium#turn}. */
        ON_CALL
    }

    /** Returns this plan's share of a count that the full load has. */
    public int scaled(int fullCount) {
        return (int) Math.max(1, Math.round(fullCount * scale * density));
    }

    public int endSecond() {
        return warmupSeconds + seconds;
    }

    public int burstStartSecond() {
        return warmupSeconds + seconds / 3;
    }

    public int burstEndSecond() {
        return endSecond() - seconds / 3;
    }

    /** The share of the fleet that has joined. It starts gently, because a fresh cluster has one region and cold code. */
    public double fleetShareAt(double time) {
        return ramp(time, 0, 0.5);
    }

    /** The share of the queries that has started. A trickle comes first, so that their code is compiled for the rush. */
    public double queryShareAt(double time) {
        return ramp(time, 0.1, 0.75);
    }

    /** Rises smoothly from 0 to 1 between two shares of the warm-up. */
    private double ramp(double time, double from, double to) {
        if (time >= to * warmupSeconds) {
            return 1;
        }
        double done = Math.max(0, (time / warmupSeconds - from) / (to - from));
        return done * done * (3 - 2 * done);
    }

    /** Returns the time by which every object has reported so often. */
    public double timeOfRound(double rounds) {
        double usual = rounds * REPORT_EVERY_SECONDS;
        if (scenario != Scenario.OVERLOAD || usual <= burstStartSecond()) {
            return usual;
        }
        double hurried = Math.min(usual - burstStartSecond(), (burstEndSecond() - burstStartSecond()) * burst);
        return usual - hurried + hurried / burst;
    }
}
