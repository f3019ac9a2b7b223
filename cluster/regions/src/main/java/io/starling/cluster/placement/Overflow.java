package io.starling.cluster.placement;

/** How often in a row hosts have had no memory for one box. Each try burdens a host and the ledger, so they grow rarer. */
final class Overflow {
    private static final double MOST_REST_SECONDS = 16;

    /** Longer than a rest and a try together. */
    private static final double MEMORY_SECONDS = 60;

    private long lastRegion;
    private double restSeconds;
    private double quietSeconds = MEMORY_SECONDS;

    void pass(double seconds) {
        quietSeconds += seconds;
    }

    /** It may be told of a region again and again. After the first, another host is tried at once. */
    void onGivenUp(long region) {
        if (region > lastRegion) {
            lastRegion = region;
            restSeconds = isRecent() ? Math.min(MOST_REST_SECONDS, Math.max(1, 2 * restSeconds)) : 0;
            quietSeconds = 0;
        }
    }

    boolean isRecent() {
        return quietSeconds < MEMORY_SECONDS;
    }

    /** Whether the box should get no new copy yet. */
    boolean rests() {
        return quietSeconds < restSeconds;
    }
}
