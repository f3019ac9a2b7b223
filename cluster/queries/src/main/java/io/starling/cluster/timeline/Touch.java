package io.starling.cluster.timeline;

import io.starling.model.geo.Effort;
import org.jspecify.annotations.Nullable;

/**
 * What the spots in one query's extent add up to. It is filled again for each query.
 *
 * <p>Wide queries among very many spots would fill the thread just when the cluster is in trouble. So its searches have a budget. One
 * that {@linkplain #isSpent spends} it breaks off, and shows nothing.
 */
public final class Touch {
    /** What its searches may take at once, while the node's sockets may be waiting. A step is a look at a part of a tree. */
    public static final long STEPS = 1_000_000;

    /** Each query brings so many more, which is enough for an ordinary one. */
    public static final long STEPS_PER_QUERY = 200;

    private static final int NANOS_PER_STEP = 20;

    /** It earns its budget anew in this time. */
    private static final double EARNING_NANOS = 4e8;

    /** Null if there is none. Of those that are overdue, it may be any. */
    public @Nullable Spot oldest;

    /** None counts from this snapshot on. */
    public long until;

    /** A spot from before this time makes a result stale, so none is looked for that is still older. */
    long overdueNanos;

    /** Only spots that count for this snapshot or a later one are added. */
    long from;

    /** That of the tests on areas, which counts beside the steps. */
    final Effort effort = new Effort();

    private long steps;
    private long mostSteps;

    public Touch(long budget) {
        mostSteps = budget;
    }

    public boolean isSpent() {
        return used() > mostSteps;
    }

    public void spend(long more) {
        steps += more;
    }

    /** Adds so many steps and what this time has earned, up to the full budget. */
    public void earn(long budget, long nanos, long more) {
        mostSteps = Math.min(used() + budget, mostSteps + more + (long) (budget * Math.min(1, nanos / EARNING_NANOS)));
    }

    private long used() {
        return steps + effort.nanos() / NANOS_PER_STEP;
    }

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
