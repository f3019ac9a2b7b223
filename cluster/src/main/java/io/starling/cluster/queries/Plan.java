package io.starling.cluster.queries;

import org.jspecify.annotations.Nullable;

/** One way to answer a standing query: parts in regions that hold each place of its footprint exactly once. */
final class Plan {
    final StandingQuery query;
    final Part[] parts;
    final long madeNanos;

    /** Copied from the query, which publishing a change then need not touch. */
    final WatchStream stream;

    final int number;
    final int k;

    /** Only a nearest query with several parts keeps members. */
    @Nullable
    NearestMerge merge;

    /** For a nearest query: every object within this distance is in one of the parts' regions. */
    double reachMeters;

    /** While the k-th distance lies between these, the plan needs no thought. */
    double leastMeters = Double.POSITIVE_INFINITY;

    double mostMeters;

    int heldPieces;

    /** The subscriber has had this plan's reset. */
    boolean published;

    /** The subscriber's result is this plan's, whole, and not listed as stale. */
    boolean current;

    boolean touched;
    boolean ended;

    Plan(StandingQuery query, int parts, double reachMeters, long madeNanos) {
        this.query = query;
        this.parts = new Part[parts];
        this.reachMeters = reachMeters;
        this.madeNanos = madeNanos;
        stream = query.stream;
        number = query.number;
        k = query.search.k();
    }
}
