package io.starling.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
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

    private static final long MOST_RESERVE_BYTES = 3L << 30;

    /** Just under one of G1's regions, so that each array gets a whole one, and is never copied. */
    private static final int BALLAST_BYTES = (4 << 20) - 64;

    /** The heap has room for so many seconds of the latest growth, and shrinks no sooner after a marking. */
    private static final int SECONDS_AHEAD = 8;

    private final long youngBytes;
    private final long leastHeapBytes;

    private long lastOldBytes;
    /** The least since the last marking. The collections that follow one bring the old objects down to the data. */
    private long leastOldBytes;

    private long markedOldBytes;
    private long markedHeapBytes;
    private int secondsSinceMarking;

    HeapSizer(long youngBytes, long leastHeapBytes) {
        this.youngBytes = youngBytes;
        this.leastHeapBytes = leastHeapBytes;
    }

    /**
     * Does nothing unless the JVM runs G1, with flags that make a requested collection a concurrent one.
     *
     * @param ownMachine whether memory that the node leaves alone would be of use to nobody
     */
    static void start(boolean ownMachine) {
        var flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals("G1 Old Gen")
                    && Boolean.parseBoolean(
                            flags.getVMOption("ExplicitGCInvokesConcurrent").getValue())) {
                Runtime heap = Runtime.getRuntime();
                long reserveBytes = ownMachine ? Math.min(MOST_RESERVE_BYTES, heap.maxMemory() / 4) : 0;
                var sizer = new HeapSizer(
                        Math.min(
                                MOST_YOUNG_BYTES,
                                Long.parseLong(flags.getVMOption("MaxNewSize").getValue())),
                        Math.max(reserveBytes, heap.totalMemory()));
                var thread = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("heap", true));
                if (ownMachine) {
                    thread.execute(() -> touch(flags, reserveBytes));
                }
                Runnable look = () -> {
                    long oldBytes = pool.getUsage().getUsed();
                    sizer.review(oldBytes, heap.totalMemory()).ifPresent(bytes -> resize(flags, oldBytes, bytes));
                };
                var unused = thread.scheduleWithFixedDelay(look, 1, 1, TimeUnit.SECONDS);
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
        // The share is in whole percent, so a heap may stay nearly as it is. It is then left alone.
        boolean roomy = heapBytes > Math.max(leastHeapBytes, wantedBytes) + slackBytes / 2
                && secondsSinceMarking > SECONDS_AHEAD
                && (Math.abs(heapBytes - markedHeapBytes) > LEAST_SLACK_BYTES / 2 || oldBytes < markedOldBytes / 2);
        // What has grown may be garbage, which would stay for good in a heap that happens to fit it.
        boolean grown = oldBytes - leastOldBytes > slackBytes
                && heapBytes > leastHeapBytes
                && secondsSinceMarking > SECONDS_AHEAD;
        if (!tight && !roomy && !grown) {
            return OptionalLong.empty();
        }
        // What has gathered slowly is most likely garbage. To grow for that would take a second marking to undo.
        boolean stays = !roomy
                && secondsSinceMarking > SECONDS_AHEAD
                && growthBytes < LEAST_SLACK_BYTES / 3
                && heapBytes > leastOldBytes + youngBytes + slackBytes / 4;
        leastOldBytes = oldBytes;
        markedOldBytes = oldBytes;
        markedHeapBytes = heapBytes;
        secondsSinceMarking = 0;
        return OptionalLong.of(stays ? heapBytes : Math.max(leastHeapBytes, wantedBytes));
    }

    /**
     * The first use of a page can take a virtual machine far longer than filling it. It would fall in a pause, just when
     * a fault makes backlogs grow. The JVM's own flag for this would touch each later growth in a pause too.
     */
    private static void touch(HotSpotDiagnosticMXBean flags, long bytes) {
        List<SoftReference<byte[]>> ballast = new ArrayList<>();
        for (long touched = 0; touched < bytes; touched += BALLAST_BYTES) {
            // A heap that did not grow ahead would be collected for nearly every array, while the node is still cold.
            flags.setVMOption("MinHeapFreeRatio", Long.toString(Math.min(50, 100 - 100 * touched / bytes)));
            ballast.add(new SoftReference<>(new byte[BALLAST_BYTES]));
        }
        flags.setVMOption("MinHeapFreeRatio", "0");
        ballast.forEach(SoftReference::clear);
        System.gc();
    }

    /** The shares are in force for this marking only, so that no other changes the size. */
    private static void resize(HotSpotDiagnosticMXBean flags, long oldBytes, long heapBytes) {
        if (heapBytes == Runtime.getRuntime().totalMemory()) {
            System.gc();
            return;
        }
        long freePercent = 100 - 100 * oldBytes / heapBytes;
        flags.setVMOption("MinHeapFreeRatio", "0"); // It must never exceed the other.
        flags.setVMOption("MaxHeapFreeRatio", Long.toString(freePercent));
        // With few old objects, the young ones of the moment would count for too much.
        flags.setVMOption("MinHeapFreeRatio", Long.toString(Math.min(75, freePercent)));
        System.gc();
        flags.setVMOption("MinHeapFreeRatio", "0");
        flags.setVMOption("MaxHeapFreeRatio", "100");
    }
}
