package io.starling.client.internal.watches;

import io.starling.client.internal.watches.KeptQuery.ShownResult;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads into the processor's cache what a group of results is about to need. A result's members lie behind a chain of
 * objects, and each link is a cache miss. One tight loop for each link lets the group's misses overlap.
 */
final class Prefetcher {
    /** Kept so that the compiler cannot drop the reads that make it. */
    long sum;

    /** A lost gateway, or a moment of lateness, concerns many thousands of queries at once. */
    void forEach(List<KeptQuery> queries, Consumer<KeptQuery> action) {
        for (int from = 0; from < queries.size(); from += Frame.GROUP) {
            int to = Math.min(queries.size(), from + Frame.GROUP);
            long read = 0;
            for (int at = from; at < to; at++) {
                read += queries.get(at).shownVersion;
            }
            for (int at = from; at < to; at++) {
                read += queries.get(at).registration.number + queries.get(at).shown.exactAt;
            }
            for (int at = from; at < to; at++) {
                read += queries.get(at).shown.listener.getClass().getModifiers();
            }
            sum += read;
            for (int at = from; at < to; at++) {
                action.accept(queries.get(at));
            }
        }
    }

    /** Returns the result that each change in the frame's present group is to. One that was dropped is null. */
    @Nullable
    ShownResult[] fetch(Frame frame, @Nullable ShownResult[] byNumber) {
        int count = frame.changes.size();
        // New each time: under G1, a store into an old array waits for all the reads before it.
        @Nullable ShownResult[] results = new ShownResult[count];
        long read = 0;
        for (int index = 0; index < count; index++) {
            int number = frame.numbers[index];
            results[index] = number >= 0 && number < byNumber.length ? byNumber[number] : null;
        }
        // An object may straddle two cache lines. The JVM puts a superclass's fields first.
        for (ShownResult result : results) {
            read += result == null ? 0 : result.exactAt + result.size();
        }
        for (ShownResult result : results) {
            read += result == null ? 0 : result.listener.getClass().getModifiers();
        }
        sum += read;
        frame.changes.prefetch(results);
        return results;
    }
}
