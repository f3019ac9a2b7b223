package io.starling.cluster.env;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.starling.model.Invariant;
import io.starling.model.Limits;
import java.util.Comparator;
import java.util.List;

/**
 * Shares out the time within which a result has a live write, or is stale. Each limit is an age of that write, and leaves the stages
 * after it their part of the promise.
 */
public final class Freshness {
    /** A write that takes longer to reach a node is late, and so is a source whose watermark is older. */
    public static final long PROMISED_NANOS = MILLISECONDS.toNanos(500);

    /** A gateway marks a result stale. The rest is for the wait until the next progress. */
    public static final long STALE_NANOS = PROMISED_NANOS - MILLISECONDS.toNanos(70);

    /** A retry has this long to apply. The rest is for its node's word to get into a cut. */
    public static final long GRACE_NANOS = STALE_NANOS - MILLISECONDS.toNanos(30);

    /** A stream stops waiting for its late queries, so that the others' next progress is still fresh. */
    public static final long AWAITED_NANOS = STALE_NANOS - MILLISECONDS.toNanos(60);

    /** A failed write goes into its node's list, so that the gateways know where its object is before it is overdue. */
    public static final long LISTED_NANOS = MILLISECONDS.toNanos(150);

    /** A result waits this long at most for the lists to reach its snapshot. */
    public static final long LIST_WAIT_NANOS = MILLISECONDS.toNanos(100);

    /** Senders keep no more writes unanswered than take this long. */
    public static final long CREDIT_NANOS = PROMISED_NANOS / 2;

    /** A write may wait this long for one stage of a gateway, or at a node that stands by. */
    public static final long STAGE_NANOS = MILLISECONDS.toNanos(Limits.STANDBY_WAIT_MS);

    /** A sender who has not tried again for 10 s has given the write up. A later ticket takes over without a gap. */
    public static final long LAPSE_NANOS = SECONDS.toNanos(10) + PROMISED_NANOS;

    static {
        checkRising(STAGE_NANOS, CREDIT_NANOS, AWAITED_NANOS, GRACE_NANOS, STALE_NANOS, PROMISED_NANOS, LAPSE_NANOS);
    }

    private Freshness() {}

    static void checkRising(long... nanos) {
        List<Long> limits = Longs.asList(nanos);
        Invariant.check(
                Comparators.isInStrictOrder(limits, Comparator.naturalOrder()),
                "These limits must rise: %s ms",
                limits.stream().map(NANOSECONDS::toMillis).toList());
    }
}
