package io.starling.cluster.env;

/**
 * Says how many threads should share a piece of an actor's work. A helper costs a wake-up, so a calm actor gives each much to do.
 * The nearer its thread comes to half busy, the less it takes to get one.
 */
final class Helpers {
    private static final double CALM_NANOS_EACH = 1_500_000;
    private static final double LEAST_NANOS_EACH = 200_000;
    private static final double CALM = 0.35;
    private static final double HALF = 0.5;

    private Helpers() {}

    static int threadsFor(long workNanos, float busy, int cores) {
        double nanosEach = Math.max(LEAST_NANOS_EACH, CALM_NANOS_EACH * Math.min(1, (HALF - busy) / (HALF - CALM)));
        return (int) Math.max(1, Math.min(cores, (double) workNanos / nanosEach));
    }
}
