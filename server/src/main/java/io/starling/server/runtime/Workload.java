package io.starling.server.runtime;

import io.starling.cluster.env.RecentShare;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/** How much an actor or a loop works. Only the thread that does the work may use it, but for {@link #workedNanos}. */
final class Workload {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Share busy = new Share(TimeUnit.MILLISECONDS.toNanos(700));
    private final Share cpu = new Share(TimeUnit.SECONDS.toNanos(3));

    private volatile long workedNanos;
    private boolean working;
    private long beganNanos;

    /** A thread's CPU time takes a system call to read, so it is followed only once it has been asked for. */
    private boolean countsCpu;

    private long usedNanos;
    private long beganAtCpuNanos;

    /** Does nothing if work has begun already. */
    void begin() {
        if (!working) {
            working = true;
            beganNanos = System.nanoTime();
            beganAtCpuNanos = countsCpu ? THREADS.getCurrentThreadCpuTime() : 0;
        }
    }

    /** Returns the time. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes at a time.
    long end() {
        long now = System.nanoTime();
        working = false;
        workedNanos += now - beganNanos;
        usedNanos += countsCpu ? THREADS.getCurrentThreadCpuTime() - beganAtCpuNanos : 0;
        return now;
    }

    long workedNanos() {
        return workedNanos;
    }

    /** By the wall clock, not by CPU time: a thread that waits for a disk or a core has no time to spare either. */
    float busy() {
        long now = System.nanoTime();
        return busy.with(workedNanos + (working ? now - beganNanos : 0), now);
    }

    /** As a share of one core. */
    float cpu() {
        long threadNanos = THREADS.getCurrentThreadCpuTime();
        beganAtCpuNanos = countsCpu ? beganAtCpuNanos : threadNanos;
        countsCpu = true;
        return cpu.with(usedNanos + (working ? threadNanos - beganAtCpuNanos : 0), System.nanoTime());
    }

    private static final class Share {
        private final RecentShare recent;
        private long seenNanos;
        private long sampledNanos = System.nanoTime();

        Share(long memoryNanos) {
            recent = new RecentShare(memoryNanos);
        }

        float with(long totalNanos, long nowNanos) {
            long elapsedNanos = nowNanos - sampledNanos;
            if (elapsedNanos > 0) {
                recent.add(Math.min(1, (double) (totalNanos - seenNanos) / elapsedNanos), elapsedNanos);
                seenNanos = totalNanos;
                sampledNanos = nowNanos;
            }
            return recent.get();
        }
    }
}
