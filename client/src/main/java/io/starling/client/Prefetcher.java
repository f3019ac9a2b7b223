package io.starling.client;

import io.starling.api.Members;
import org.jspecify.annotations.Nullable;

/**
 * Reads into the processor's cache what a group of results is about to need. A result's members lie behind a chain of
 * objects, and each link is a cache miss. One tight loop for each link lets the group's misses overlap.
 */
final class Prefetcher {
    /** Kept so that the compiler cannot drop the reads that make it. */
    long sum;

    private final Members nobody = new Members();

    /** Returns the query of each result in the frame's present group. One that was dropped is null. */
    @Nullable
    StandingQuery[] fetch(Frame frame, @Nullable StandingQuery[] byNumber) {
        int count = frame.changes.size();
        // New each time: under G1, a store into an old array waits for all the reads before it.
        @Nullable StandingQuery[] queries = new StandingQuery[count];
        Members[] members = new Members[count];
        long read = 0;
        for (int index = 0; index < count; index++) {
            int number = frame.numbers[index];
            queries[index] = number >= 0 && number < byNumber.length ? byNumber[number] : null;
        }
        // An object may straddle two cache lines. The JVM puts an int first, and references last.
        for (int index = 0; index < count; index++) {
            StandingQuery query = queries[index];
            read += query == null ? 0 : query.exactAt;
            members[index] = query == null ? nobody : query.members;
        }
        for (int index = 0; index < count; index++) {
            StandingQuery query = queries[index];
            read += query == null ? 0 : query.listener.getClass().getModifiers();
        }
        sum += read;
        frame.changes.prefetch(members);
        return queries;
    }
}
