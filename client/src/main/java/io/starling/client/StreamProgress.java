package io.starling.client;

import java.util.List;

/**
 * The state of all the standing queries that one stream feeds, for monitoring without work per query.
 *
 * @param streamId as in {@link StandingQuery#streamId}; never used twice by one client
 * @param snapshot through which the stream's queries are exact, other than those in {@code except}
 * @param stale whether all are stale, by the gateway's word or the client's own clock
 * @param queries how many it feeds; 0 in the last report of a stream that has ended
 * @param results how many changes to results it has brought since its last report
 * @param except the queries that are stale in any case
 */
public record StreamProgress(
        int streamId,
        String gateway,
        long snapshot,
        boolean stale,
        int queries,
        int results,
        List<StandingQuery> except) {}
