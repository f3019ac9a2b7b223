package io.starling.cluster.timeline;

import org.jspecify.annotations.Nullable;

/** What the spots in one query's extent add up to. It is filled again for each query. */
public final class Touch {
    /** Null if there is none. Of those that are overdue, it may be any. */
    public @Nullable Spot oldest;

    /** None counts from this snapshot on. */
    public long until;

    /** The work of all its searches so far, in looks at a part of a tree. */
    public long steps;

    /** A spot from before this time makes a result stale, so none is looked for that is still older. */
    long overdueNanos;

    /** Only spots that count for this snapshot or a later one are added. */
    long from;

    void add(Spot spot) {
        oldest = oldest == null || spot.triedNanos - oldest.triedNanos < 0 ? spot : oldest;
        until = Math.max(until, spot.until);
    }

    /** Whether a spot that is no older than this could add anything. */
    boolean mayGainBy(long triedNanos) {
        return oldest == null
                || until != Spot.OPEN
                || (triedNanos - oldest.triedNanos < 0 && oldest.triedNanos - overdueNanos >= 0);
    }
}
