package io.starling.client;

import io.starling.api.ChangeList;
import io.starling.api.Members;
import io.starling.api.MembersPrefetcher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads into the processor's cache what a group of queries is about to need. A result's members lie behind a chain of
 * objects, and each link is a cache miss. One tight loop for each link lets the group's misses overlap.
 */
final class Prefetcher {
    /** Kept so that the compiler cannot drop the reads that make it. */
    long sum;

    private final MembersPrefetcher membersPrefetcher = new MembersPrefetcher(Frame.GROUP);
    private final Members nobody = new Members();

    /** A change has no registration if its query was dropped. */
    void fetchForChanges(@Nullable Registration[] registrations, ChangeList changes) {
        int count = changes.size();
        @Nullable StandingQuery[] queries = new StandingQuery[count];
        Members[] members = new Members[count];
        long read = 0;
        // An object may straddle two cache lines. The JVM puts its first int first, and its last reference last.
        for (int index = 0; index < count; index++) {
            Registration registration = registrations[index];
            read += registration == null ? 0 : registration.position;
            queries[index] = registration == null ? null : registration.query;
        }
        for (int index = 0; index < count; index++) {
            StandingQuery query = queries[index];
            read += query == null ? 0 : query.untoldAt;
            members[index] = query == null ? nobody : query.members;
        }
        for (int index = 0; index < count; index++) {
            StandingQuery query = queries[index];
            read += query == null ? 0 : listenerOf(query);
        }
        sum += read;
        membersPrefetcher.fetch(members, changes);
    }

    void fetchForStaleMarks(List<StandingQuery> group) {
        long read = 0;
        for (StandingQuery query : group) {
            read += query.shownVersion;
        }
        for (StandingQuery query : group) {
            Registration source = query.source();
            read += (source == null || source.excepted ? 0 : 1) + listenerOf(query);
        }
        sum += read;
    }

    private static int listenerOf(StandingQuery query) {
        return query.listener.getClass().getModifiers();
    }
}
