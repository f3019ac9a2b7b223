package io.starling.client.internal.writes;

import io.starling.client.internal.transport.Loop;

/**
 * The cluster's time as replies have told it, plus what has passed here since. Each attempt at a write is stamped with it,
 * so that a node can tell how long that was on its way, as in a balancer.
 */
public final class ClusterClock {
    private boolean known;
    private long aheadMillis;

    /** The node read its clock at some moment between the request and now. It says 0 if it has none. */
    public synchronized void onReply(long toldMillis, long askedNanos, long nowNanos) {
        if (toldMillis != 0) {
            long least = toldMillis - nowNanos / Loop.MILLI;
            long most = toldMillis - askedNanos / Loop.MILLI;
            aheadMillis = known ? Math.min(Math.max(aheadMillis, least), most) : least;
            known = true;
        }
    }

    /** While the time is not known this is 0, which asks for it. */
    public synchronized long millisAt(long nowNanos) {
        return known ? nowNanos / Loop.MILLI + aheadMillis : 0;
    }
}
