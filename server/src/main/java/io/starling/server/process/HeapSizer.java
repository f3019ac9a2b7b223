package io.starling.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Makes G1's heap follow the node's data: well ahead of it while it grows, and close to it once it is steady. No fixed
 * flags do both. A tight heap marks without a break while it grows, and a roomy one keeps every page that it ever used.
 *
 * <p>G1 resizes its heap at the end of a marking, to a share of free space that may be changed at run time. So this sets
 * that share, and asks for the markings.
 */
final class HeapSizer {
    private static final long LEAST_SLACK_BYTES = 64 << 20;
    private static final long MOST_YOUNG_BYTES = 512 << 20;

    /** The heap has room for so many seconds of the latest growth, and shrinks no sooner after a marking. */
    private static final int SECONDS_AHEAD = 8;

    private final long youngBytes;
    private final long firstHeapBytes;

    private long lastOldBytes;
    /** The least since the last marking. The collections that follow one bring the old objects down to the data. */
    private long leastOldBytes;

    private int secondsSinceMarking;

    HeapSizer(long youngBytes, long firstHeapBytes) {
        this.youngBytes = youngBytes;
        this.firstHeapBytes = firstHeapBytes;
    }

    /** Does nothing unless the JVM runs G1, with flags that make a requested collection a concurrent one. */
    static void start() {
        var flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals("G1 Old Gen")
                    && Boolean.parseBoolean(
                            flags.getVMOption("ExplicitGCInvokesConcurrent").getValue())) {
                var sizer = new HeapSizer(
                        Math.min(
                                MOST_YOUNG_BYTES,
                                Long.parseLong(flags.getVMOption("MaxNewSize").getValue())),
                        Runtime.getRuntime().totalMemory());
                Runnable look = () -> {
                    long oldBytes = pool.getUsage().getUsed();
                    sizer.review(oldBytes, Runtime.getRuntime().totalMemory())
                            .ifPresent(heapBytes -> mark(flags, (int) (100 - 100 * oldBytes / heapBytes)));
                };
                var unused = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("heap", true))
                        .scheduleWithFixedDelay(look, 1, 1, TimeUnit.SECONDS);
            }
        }
    }

    /** To be called once a second. If a marking is due, returns the size that the heap should have after it. */
    OptionalLong review(long oldBytes, long heapBytes) {
        long growthBytes = Math.max(0, oldBytes - lastOldBytes);
        lastOldBytes = oldBytes;
        leastOldBytes = Math.min(leastOldBytes, oldBytes);
        secondsSinceMarking++;
        // One leap, as when a table doubles, is no reason for more than twice the room.
        long slackBytes = Math.max(LEAST_SLACK_BYTES, oldBytes / 8) + Math.min(SECONDS_AHEAD * growthBytes, oldBytes);
        long wantedBytes = oldBytes + youngBytes + slackBytes;
        // A heap at its limit stays tight, and is not marked again for next to nothing.
        boolean tight =
                heapBytes < oldBytes + youngBytes + growthBytes && oldBytes - leastOldBytes > LEAST_SLACK_BYTES / 2;
        boolean roomy =
                heapBytes > Math.max(firstHeapBytes, wantedBytes) + slackBytes && secondsSinceMarking > SECONDS_AHEAD;
        if (!tight && !roomy) {
            return OptionalLong.empty();
        }
        leastOldBytes = oldBytes;
        secondsSinceMarking = 0;
        return OptionalLong.of(wantedBytes);
    }

    private static void mark(HotSpotDiagnosticMXBean flags, int freePercent) {
        // With few old objects, the young ones of the moment would count for too much.
        String percent = Integer.toString(Math.min(75, freePercent));
        flags.setVMOption("MinHeapFreeRatio", "0"); // It must never exceed the other.
        flags.setVMOption("MaxHeapFreeRatio", percent);
        flags.setVMOption("MinHeapFreeRatio", percent);
        System.gc();
    }
}
