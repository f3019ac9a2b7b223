package io.starling.client;

import io.starling.client.internal.transport.Loop;

/**
 * Hears of one standing query. Calls come one at a time and in order on a watch thread, though not always on the same one. Other
 * queries share it, so they must not block. They may call the client.
 */
@FunctionalInterface
public interface WatchListener {
    /**
     * The query has its first result, or a new one. {@link StandingQuery#result} gives the whole of it.
     *
     * @param changes valid only during this call
     */
    void onResult(StandingQuery query, Changes changes);

    /**
     * The result has become stale, or fresh again. A stale result is announced before {@link #onResult} gives it, even if it is
     * the first. The query then still shows the earlier one.
     */
    default void onStale(StandingQuery query, boolean stale) {}

    /** The cluster rejected the query or the token, or the query's road map was deleted. The query is closed. */
    default void onError(StandingQuery query, StarlingException error) {
        Loop.LOG.log(System.Logger.Level.ERROR, "Standing query " + query.name() + " failed: " + error.getMessage());
    }
}
