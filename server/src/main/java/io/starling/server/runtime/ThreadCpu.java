package io.starling.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/** The recent CPU time of the one thread that asks for it. */
final class ThreadCpu {
    private static final double MEMORY_NANOS = (double) TimeUnit.SECONDS.toNanos(3);

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private long sampledNanos = System.nanoTime();
    private long usedNanos;
    private double share;

    /** As a share of one core. */
    float share() {
        long elapsedNanos = System.nanoTime() - sampledNanos;
        if (elapsedNanos > 0) {
            long moreNanos = Math.max(0, threads.getCurrentThreadCpuTime() - usedNanos);
            double latest = (double) moreNanos / elapsedNanos;
            share = latest + (share - latest) * Math.exp(-elapsedNanos / MEMORY_NANOS);
            usedNanos += moreNanos;
            sampledNanos += elapsedNanos;
        }
        return (float) share;
    }
}
