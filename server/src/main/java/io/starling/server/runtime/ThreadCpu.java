package io.starling.server.runtime;

import io.starling.cluster.env.RecentShare;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/** The recent CPU time of the one thread that asks for it. */
final class ThreadCpu {
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final RecentShare share = new RecentShare(MEMORY_NANOS);
    private long sampledNanos = System.nanoTime();
    private long usedNanos;

    /** As a share of one core. */
    float share() {
        long elapsedNanos = System.nanoTime() - sampledNanos;
        if (elapsedNanos > 0) {
            long moreNanos = Math.max(0, threads.getCurrentThreadCpuTime() - usedNanos);
            share.add((double) moreNanos / elapsedNanos, elapsedNanos);
            usedNanos += moreNanos;
            sampledNanos += elapsedNanos;
        }
        return share.get();
    }
}
