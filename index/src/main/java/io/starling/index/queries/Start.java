package io.starling.index.queries;

import io.starling.index.objects.Past;
import org.jspecify.annotations.Nullable;

/** A query on its way to a first result. */
final class Start {
    enum Outcome {
        /** No desk has had time for it. */
        UNTRIED,
        STARTED,
        /** Its grids are not filled yet, or its tree of roads is not grown. */
        UNFILLED,
        /** It lies over many leaves, and should let others go first. */
        WIDE,
        /** There would be no room to keep its result current. */
        NO_ROOM
    }

    final RegionQuery query;
    final boolean othersWait;

    /** What has changed since the result that an area's subscriber has, if that is known. */
    final @Nullable Past past;

    Outcome outcome = Outcome.UNTRIED;

    Start(RegionQuery query, boolean othersWait, @Nullable Past past) {
        this.query = query;
        this.othersWait = othersWait;
        this.past = past;
    }
}
