package io.starling.client;

import io.starling.api.ChangeList;
import io.starling.api.Members;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads into the processor's cache what a group of queries is about to need. A result's members lie behind a chain of
 * objects, and each link is a cache miss. One tight loop for each link lets the group's misses overlap.
 */
final class Prefetcher {
    /** Kept so that the compiler cannot drop the reads that make it. */
    long sum;

    private final int[] indexes = new int[Frame.GROUP];
    private final StandingQuery[] queries = new StandingQuery[Frame.GROUP];

    /** A change has no registration if its query was dropped. */
    void fetchForChanges(@Nullable Registration[] registrations, ChangeList changes) {
        long read = 0;
        int count = 0;
        // An object may straddle two cache lines. Its longs come first and its references last.
        for (int index = 0; index < changes.size(); index++) {
            Registration registration = registrations[index];
            if (registration != null) {
                read += registration.sentVersion;
                indexes[count] = index;
                queries[count++] = registration.query;
            }
        }
        for (int at = 0; at < count; at++) {
            read += queries[at].shownVersion;
        }
        for (int at = 0; at < count; at++) {
            read += members(at).size() + listenerOf(queries[at]);
        }
        for (int at = 0; at < count; at++) {
            read += members(at).fetchArrays();
        }
        for (int at = 0; at < count; at++) {
            read += members(at).fetchKeys(changes, indexes[at]);
        }
        for (int at = 0; at < count; at++) {
            read += members(at).fetchSlots(changes, indexes[at]);
        }
        sum += read;
    }

    void fetchForStaleMarks(List<StandingQuery> group) {
        long read = 0;
        for (StandingQuery query : group) {
            read += query.shownVersion;
        }
        for (StandingQuery query : group) {
            read += (query.source == null || query.source.excepted ? 0 : 1) + listenerOf(query);
        }
        sum += read;
    }

    private Members members(int at) {
        return queries[at].members;
    }

    private static int listenerOf(StandingQuery query) {
        return query.listener.getClass().getModifiers();
    }
}
