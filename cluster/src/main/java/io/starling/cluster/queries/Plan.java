package io.starling.cluster.queries;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One way to answer a standing query: parts in regions that hold each place of its footprint exactly once. A query that
 * moves begins its plan again. New objects would live for seconds, which is the age that costs the collector most.
 */
final class Plan {
    final StandingQuery query;
    final Part[] parts;
    /** Copied from the query, which publishing a change then need not touch. */
    final WatchStream stream;

    final int number;

    int k;
    long madeNanos;

    /** Only a nearest query with several parts keeps members. */
    @Nullable
    NearestMerge merge;

    /** For a nearest query: every object within this distance is in one of the parts' regions. */
    double reachMeters;

    /** While the k-th distance lies between these, the plan needs no thought. */
    double leastMeters;

    double mostMeters;

    int heldPieces;

    /** The subscriber has had this plan's reset. */
    boolean published;

    /** The subscriber's result is this plan's, whole, and not listed as stale. */
    boolean current;

    /** The last change that the subscriber had was marked {@code more}. */
    boolean inPieces;

    /** Some of its changes wait in {@link LargeResults}. */
    boolean paced;
    /** The whole result is among those, and later changes only keep it current. */
    boolean gathered;
    /** It is to take over from a plan with the same members, without a word to the subscriber. */
    boolean quiet;

    boolean touched;
    boolean ended;

    Plan(StandingQuery query, List<Route> routes) {
        this.query = query;
        stream = query.stream;
        number = query.number;
        parts = new Part[routes.size()];
        Arrays.setAll(parts, index -> new Part(this, routes.get(index), index));
    }

    /** Whether every part that has begun stands at the frontier. */
    boolean aligned(long frontier) {
        for (Part part : parts) {
            if (part.begun && part.route.link.applied != frontier) {
                return false;
            }
        }
        return true;
    }

    boolean complete() {
        for (Part part : parts) {
            if (!part.complete) {
                return false;
            }
        }
        return true;
    }

    /** As of the last entries that took no shortcut. */
    long members() {
        long members = 0;
        for (Part part : parts) {
            members += part.count;
        }
        return members;
    }

    /** There is one route for each part. */
    void begin(List<Route> routes, long nowNanos) {
        k = query.search.k();
        madeNanos = nowNanos;
        reachMeters = query.reachMeters;
        leastMeters = Double.POSITIVE_INFINITY;
        mostMeters = 0;
        published = false;
        current = false;
        inPieces = false;
        Plan active = query.active;
        quiet = k == 0 && active != null && (active.current || active.inPieces);
        ended = false;
        for (Part part : parts) {
            part.begin(routes.get(part.index));
        }
    }
}
