package io.starling.client;

import java.time.Duration;
import java.util.List;

/**
 * How one watch thread has fared over about the last quarter of a second.
 *
 * @param queries how many standing queries it keeps
 * @param busy the share of the time that it spent on results and listeners
 * @param inListeners the share of the time that it spent in listeners. While they take turns, the sum over all threads cannot
 *     pass 1, and results are late when it comes near that
 */
public record WatchMetrics(int queries, double busy, double inListeners, List<Stream> streams) {
    /**
     * One of its streams.
     *
     * @param id as in {@link StandingQuery#streamId}
     * @param lag how long its results take to show a write, with any wait in this process. They are stale from 500 ms on
     */
    public record Stream(int id, String gateway, int queries, Duration lag) {}
}
