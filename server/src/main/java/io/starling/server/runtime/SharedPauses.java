package io.starling.server.runtime;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes all nodes collect their garbage at the same moments. Every result waits for every ledger node, so pauses in turn
 * add up, and pauses that overlap count once. The nodes agree through their wall clocks, and only the gain rests on those.
 */
public final class SharedPauses {
    /** Filling the young generation is at least this quick. */
    private static final long FILLED_BYTES_PER_MICRO = 4_000;

    private final YoungCollections collections = new YoungCollections();
    private final MemoryPoolMXBean eden;
    private final long youngBytes;
    private final long regionBytes;
    private final PauseTimes times;

    private SharedPauses(MemoryPoolMXBean eden) {
        this.eden = eden;
        youngBytes = flag("MaxNewSize");
        regionBytes = flag("G1HeapRegionSize");
        times = new PauseTimes(youngBytes);
    }

    /** Does nothing unless the JVM runs G1, with a young generation of a fixed size that each collection empties. */
    public static void start() {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals("G1 Eden Space")
                    && flag("NewSize") == flag("MaxNewSize")
                    && flag("MaxTenuringThreshold") == 0) {
                new DefaultThreadFactory("pauses", true)
                        .newThread(new SharedPauses(pool)::run)
                        .start();
            }
        }
    }

    private void run() {
        while (!Thread.interrupted()) {
            long beganNanos = System.nanoTime();
            long takenBefore = takenBytes();
            long leadMicros = youngBytes / FILLED_BYTES_PER_MICRO;
            long wallMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
            long momentMicros = times.momentAfter(wallMicros + 2 * leadMicros);
            long momentNanos = System.nanoTime() + MICROSECONDS.toNanos(momentMicros - wallMicros);
            sleepUntil(momentNanos - MICROSECONDS.toNanos(leadMicros));
            times.onGarbage(takenBytes() - takenBefore, NANOSECONDS.toMicros(System.nanoTime() - beganNanos));
            if (times.isDue(momentMicros, usedBytes() + times.bytesIn(leadMicros))) {
                collectAt(momentNanos);
            }
        }
    }

    /** It fills all but the last regions ahead of time, so that the pause comes as soon however much was free. */
    private void collectAt(long momentNanos) {
        for (long before = collections.count(); collections.count() == before; ) {
            long leftMicros = NANOSECONDS.toMicros(momentNanos - System.nanoTime());
            if (leftMicros > 0 && usedBytes() + times.bytesIn(leftMicros) + 2 * regionBytes > youngBytes) {
                sleepUntil(momentNanos);
            } else {
                collections.addFiller();
            }
        }
    }

    /** A collection that came early counts as if it had found the young generation full. */
    private long takenBytes() {
        return collections.count() * youngBytes + usedBytes();
    }

    /** G1 counts whole regions. */
    private long usedBytes() {
        return eden.getUsage().getUsed();
    }

    private static void sleepUntil(long nanos) {
        while (nanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(nanos - System.nanoTime());
        }
    }

    private static long flag(String name) {
        return Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue());
    }
}
