package io.starling.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Has G1 mark the old objects whenever they have grown by a third, so that a node's memory follows its data. G1 itself
 * goes by the heap's size: a tight heap marks without a break, and a roomy one fills up with garbage first.
 */
final class OldGeneration {
    private static final long LEAST_GROWTH_BYTES = 96 << 20;
    private static final long PERIOD_SECONDS = 2;

    /** The least that they have taken since the last marking, which the collections after it bring down to the data. */
    private long leastBytes;

    /** Does nothing unless the JVM's flags make such a request a concurrent one. */
    static void follow(ScheduledExecutorService thread) {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals("G1 Old Gen") && marksConcurrently()) {
                var old = new OldGeneration();
                Runnable look = () -> {
                    if (old.isDue(pool.getUsage().getUsed())) {
                        System.gc();
                    }
                };
                var unused = thread.scheduleWithFixedDelay(look, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
            }
        }
    }

    boolean isDue(long usedBytes) {
        boolean due = usedBytes - leastBytes > Math.max(LEAST_GROWTH_BYTES, leastBytes / 3);
        leastBytes = due ? usedBytes : Math.min(leastBytes, usedBytes);
        return due;
    }

    private static boolean marksConcurrently() {
        return Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("ExplicitGCInvokesConcurrent")
                .getValue());
    }
}
