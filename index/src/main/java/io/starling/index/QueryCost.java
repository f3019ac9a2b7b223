package io.starling.index;

/**
 * What one query costs its region. Both figures are estimates, from counting.
 *
 * @param nanosPerSecond the thread's time that it has taken over about the last second of snapshot time
 */
public record QueryCost(int handle, long tag, long nanosPerSecond, long bytes) {
    /** A query that takes less is not dear: to end it and start it again would cost more than a short rest saves. */
    public static final long DEAR_NANOS_PER_SECOND = 8_000;
}
