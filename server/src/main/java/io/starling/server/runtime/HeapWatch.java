package io.starling.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.starling.cluster.env.NodeRoom;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import javax.management.NotificationEmitter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the heap for the node's room. Old objects may be garbage, so too many count only after a collection. */
public final class HeapWatch {
    private static final Logger LOG = LoggerFactory.getLogger(HeapWatch.class);

    private static final long PERIOD_MILLIS = 200;
    private static final long FILLED_BYTES_PER_MILLI = 500_000;
    private static final double SHARE_OF_OLD = 0.85;

    /** Above what data alone may take. */
    private static final double LEAST_SHARE = 0.65;

    /** What a burst takes between two readings, in buffers and in the copies of arrays that grow, however small the heap. */
    private static final long LEAST_SPARE_BYTES = 24 << 20;

    /** Of the limit. Garbage that took the rest of it would keep work out. */
    private static final double TRUSTED_SHARE = 0.9;

    private static final long REST_NANOS = SECONDS.toNanos(2);

    private static final long REST_WHILE_FULL_NANOS = SECONDS.toNanos(10);

    private static final int REST_PER_COLLECTION = 20;

    /** Of the limit. A young collection that frees less has found the end of the old garbage. */
    private static final double LEAST_FREED_SHARE = 0.005;

    private static final Set<String> FULL_COLLECTORS = Set.of("G1 Old Generation", "MarkSweepCompact");

    private final NodeRoom room;
    private final LongSupplier oldBytes;
    private final Runnable collect;
    private final Runnable collectYoung;
    private final LongSupplier nanos;
    private long restedNanos;

    HeapWatch(NodeRoom room, LongSupplier oldBytes, Runnable collect, Runnable collectYoung, LongSupplier nanos) {
        this.room = room;
        this.oldBytes = oldBytes;
        this.collect = collect;
        this.collectYoung = collectYoung;
        this.nanos = nanos;
        restedNanos = nanos.getAsLong();
    }

    /** A room for this JVM's heap. Until it is {@link #start}ed, it knows only of its charges. */
    static NodeRoom newRoom() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long youngBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxNewSize")
                .getValue());
        return new NodeRoom(limitBytes(heapBytes, youngBytes));
    }

    static long limitBytes(long heapBytes, long youngBytes) {
        long oldBytes = heapBytes - youngBytes;
        long mostBytes = Math.min((long) (SHARE_OF_OLD * oldBytes), oldBytes - LEAST_SPARE_BYTES);
        return Math.max((long) (LEAST_SHARE * heapBytes), mostBytes);
    }

    /** Returns its thread. */
    public static ExecutorService start(NodeRoom room) {
        // Only the pools of young objects have no threshold.
        List<MemoryPoolMXBean> old = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .toList();
        LongSupplier oldBytes =
                () -> old.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
        var watch = new HeapWatch(room, oldBytes, System::gc, new YoungCollections()::bringOnNext, System::nanoTime);
        var thread = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("room", true));
        thread.execute(() -> watch.keepLooking(thread));
        followFullCollections(room, old, thread);
        return thread;
    }

    /** A heap that fills while this thread rests or waits for a marking gets a full collection, which leaves no garbage. */
    private static void followFullCollections(NodeRoom room, List<MemoryPoolMXBean> old, ExecutorService whileRunning) {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (FULL_COLLECTORS.contains(collector.getName()) && collector instanceof NotificationEmitter emitter) {
                emitter.addNotificationListener(
                        (notification, unused) -> room.onMeasured(old.stream()
                                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                                .sum()),
                        notification -> !whileRunning.isShutdown(),
                        null);
            }
        }
    }

    /** A heap that no burst could fill sooner is looked at less often, which spares an idle node wake-ups. */
    private void keepLooking(ScheduledExecutorService thread) {
        look();
        long fillMillis = (room.limitBytes() - room.usedBytes()) / FILLED_BYTES_PER_MILLI;
        var unused = thread.schedule(
                () -> keepLooking(thread),
                Math.max(PERIOD_MILLIS, Math.min(5 * PERIOD_MILLIS, fillMillis)),
                MILLISECONDS);
    }

    void look() {
        long bytes = oldBytes.getAsLong();
        long beganNanos = nanos.getAsLong();
        long trustedBytes = (long) (TRUSTED_SHARE * room.limitBytes());
        if (bytes <= Math.max(trustedBytes, room.usedBytes())) {
            room.onMeasured(bytes);
        } else if (beganNanos - restedNanos >= 0) {
            room.onMeasured(collectDownTo(trustedBytes));
            long now = nanos.getAsLong();
            long restNanos = room.usedBytes() > trustedBytes ? REST_WHILE_FULL_NANOS : REST_NANOS;
            restedNanos = now + Math.max(restNanos, REST_PER_COLLECTION * (now - beganNanos));
            if (room.isShort()) {
                LOG.warn(
                        "The heap holds {} MiB, and should keep to {}. The node sheds its largest work. Give it more heap.",
                        room.usedBytes() >> 20,
                        room.limitBytes() >> 20);
            }
        }
    }

    /**
     * Returns what is left. G1 only marks when it is asked to collect, and frees old garbage with the young collections
     * that follow, from the second on. A quiet node has none, and the next marking would call them off.
     */
    private long collectDownTo(long enoughBytes) {
        collect.run();
        long bytes = oldBytes.getAsLong();
        for (int done = 0; bytes > enoughBytes; done++) {
            long before = bytes;
            collectYoung.run();
            bytes = oldBytes.getAsLong();
            if (done > 0 && before - bytes <= LEAST_FREED_SHARE * room.limitBytes()) {
                break;
            }
        }
        return bytes;
    }
}
