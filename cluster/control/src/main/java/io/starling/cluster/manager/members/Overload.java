package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.wire.CutNews;

/**
 * The one verdict on whether most nodes are late. Nobody is demoted for lateness meanwhile, and so no lead is handed over: the
 * others have no time for its work, and to move that is more work.
 */
public final class Overload {
    /** Nodes catch up one after another when an overload has ended. */
    private static final long CATCH_UP_NANOS = SECONDS.toNanos(2);

    /** A leader whose messages take this long can make all others late by itself. */
    private static final long HOLDING_UP_NANOS = MILLISECONDS.toNanos(25);

    private long lateNanos;
    private boolean holds;
    private boolean leaderHoldsUp;

    Overload(long nowNanos) {
        lateNanos = nowNanos - CATCH_UP_NANOS;
    }

    /** Most hosts are behind with their regions, or most gateways with their writes. */
    public void onMostLate(long nanos) {
        lateNanos = nanos - lateNanos > 0 ? nanos : lateNanos;
    }

    /** @param leaderIsLate whether its messages take far longer than those of the other voters */
    void survey(CutNews news, boolean leaderIsLate, long nowNanos) {
        if (news.hasOverloadedNanos()) {
            onMostLate(news.getOverloadedNanos());
        }
        holds = nowNanos - lateNanos < CATCH_UP_NANOS;
        leaderHoldsUp = leaderIsLate && news.getDelayNanos() >= HOLDING_UP_NANOS;
    }

    /** As of the last survey. */
    boolean holds() {
        return holds;
    }

    /** It does not if the others may only be waiting for it. */
    boolean excusesLeader() {
        return holds && !leaderHoldsUp;
    }
}
