package io.starling.cluster.cuts;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** Snapshot time as a node can tell it, which is too early by the way that the news has come. Any thread may use it. */
public final class ClusterClock {
    private volatile boolean known;

    /** Snapshot time less this node's monotonic time. */
    private volatile long offsetMicros;

    private long toldNanos;

    /** News that was long on its way, or waited out a pause of this node, must not set the clock back. */
    public synchronized void onTold(long time, long nowNanos) {
        if (time != 0) {
            long told = time - NANOSECONDS.toMicros(nowNanos);
            long least = offsetMicros - (long) (NANOSECONDS.toMicros(nowNanos - toldNanos) * Snapshots.MOST_SLEW);
            offsetMicros = known ? Math.max(told, least) : told;
            toldNanos = nowNanos;
            known = true;
        }
    }

    /** 0 until it has been told. */
    public long micros(long nanos) {
        return known ? offsetMicros + NANOSECONDS.toMicros(nanos) : 0;
    }
}
