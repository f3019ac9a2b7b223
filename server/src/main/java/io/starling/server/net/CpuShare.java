package io.starling.server.net;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/** The share of a core that one thread has lately used. */
public final class CpuShare {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private volatile long sampledNanos;
    private volatile double share;
    private long usedNanos;

    public CpuShare(long nowNanos) {
        sampledNanos = nowNanos;
    }

    /** The thread itself calls it whenever it wakes. */
    public void sample(long nowNanos) {
        if (nowNanos - sampledNanos >= PERIOD_NANOS) {
            long used = THREADS.getCurrentThreadCpuTime();
            share = (double) (used - usedNanos) / (nowNanos - sampledNanos);
            usedNanos = used;
            sampledNanos = nowNanos;
        }
    }

    /** Any thread may ask. One that has not sampled for long is asleep. */
    public double recent(long nowNanos) {
        return nowNanos - sampledNanos < 4 * PERIOD_NANOS ? share : 0;
    }
}
