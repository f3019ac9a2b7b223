package io.starling.client.internal.watches;

import io.starling.api.Members;
import io.starling.client.WatchListener;

/**
 * What a standing query shows, with all else that a change to it touches, so that one cache miss brings it all. It is
 * written on the watcher's thread under its result lock, which other threads take to read.
 */
final class ShownResult extends Members {
    final KeptQuery query;
    final WatchListener listener;

    /** The snapshot of the newest result. While nothing feeds the query, also what progress had said of it. */
    long exactAt;

    /** Whether what its stream says applies to the members as they are. */
    boolean fed;

    // Only for the watcher's thread.
    boolean untold;
    boolean toldStale;

    /** Whether the listener, last told "stale", has had a result that was fresh when the call began. */
    boolean sawFresh;

    volatile boolean closed;

    ShownResult(KeptQuery query, WatchListener listener) {
        this.query = query;
        this.listener = listener;
    }
}
