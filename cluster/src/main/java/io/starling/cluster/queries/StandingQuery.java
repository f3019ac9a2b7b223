package io.starling.cluster.queries;

import org.jspecify.annotations.Nullable;

/** One name in a stream. A watch that replaces the query changes this object and keeps its number. */
final class StandingQuery {
    final WatchStream stream;
    final int number;

    final Search search;
    long version;
    boolean moves;
    long arrivedNanos;

    /** The subscriber has had a whole result, so progress speaks for the query. */
    boolean answered;

    /** The reach of the next plan, or a negative value to guess one. */
    double reachMeters;

    /** How many plans in a row have found too few members to tell how far to look. */
    int blindPlans;

    /** The plan whose changes the subscriber gets. */
    @Nullable
    Plan active;

    /** The plan that takes over with its first certified result. */
    @Nullable
    Plan next;
    /** A plan that has ended, and may begin again. */
    @Nullable
    Plan spare;

    StandingQuery(WatchStream stream, int number, Search search) {
        this.stream = stream;
        this.number = number;
        this.search = search.copy();
    }

    /** Spreads queries over mirrors. */
    int salt() {
        return stream.id * 1_000_003 + number;
    }
}
