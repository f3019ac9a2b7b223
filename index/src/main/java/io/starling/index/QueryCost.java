package io.starling.index;

/**
 * What one query costs its region. Both figures are estimates, from counting.
 *
 * @param nanosPerSecond the thread's time that it has taken over about the last second of snapshot time
 */
public record QueryCost(int handle, long tag, long nanosPerSecond, long bytes) {}
