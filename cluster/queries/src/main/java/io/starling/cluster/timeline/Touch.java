package io.starling.cluster.timeline;

import org.jspecify.annotations.Nullable;

/** What the spots in one query's extent add up to. It is filled again for each query. */
public final class Touch {
    /** Null if there is none. */
    public @Nullable Spot oldest;

    /** None counts from this snapshot on. */
    public long until;

    /** Only spots that count for this snapshot or a later one are added. */
    long from;

    void add(Spot spot) {
        oldest = oldest == null || spot.triedNanos - oldest.triedNanos < 0 ? spot : oldest;
        until = Math.max(until, spot.until);
    }

    /** Whether a spot that is no older than this could add anything. */
    boolean mayGainBy(long triedNanos) {
        return oldest == null || until != Spot.OPEN || triedNanos - oldest.triedNanos < 0;
    }
}
