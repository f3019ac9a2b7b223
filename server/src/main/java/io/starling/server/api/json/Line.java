package io.starling.server.api.json;

import io.starling.api.v1.FenceOp;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.Write;
import org.jspecify.annotations.Nullable;

/** One line of a request or a trace. {@code atMs} is its {@code at}, or NaN without one. */
public sealed interface Line {
    /** An update, a removal or a mark, whose values have yet to be checked. */
    record Writing(Write write, double atMs) implements Line {}

    /**
     * A watch, an unwatch or a ping, whose values have yet to be checked. A ping's token may be 0.
     *
     * @param changes whether later results should hold only what changed
     * @param versioned whether the caller gave a version
     */
    record Watching(WatchOp op, boolean changes, boolean versioned, double atMs) implements Line {}

    /** A put or a delete of a fence, whose values have yet to be checked. */
    record Fencing(FenceOp op) implements Line {}

    /**
     * A line that cannot be read, with as much as can be told of what it meant.
     *
     * @param query the name of its standing query, or of its fence
     * @param noRoom whether the node lacked the memory for it, so that it may be good and can be sent again
     */
    record Bad(
            @Nullable String id,
            @Nullable String query,
            @Nullable Long version,
            String error,
            boolean noRoom) implements Line {
        public Bad(@Nullable String id, @Nullable String query, @Nullable Long version, String error) {
            this(id, query, version, error, false);
        }

        public Bad(String error) {
            this(null, null, null, error);
        }
    }
}
