package io.starling.bench.load;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Watches for one thread of this process that has no time to spare, which the sum of all would hide. */
final class BusiestThread {
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private Long2LongMap nanosById = read();

    /** The most CPU time that one thread has taken since the last call. */
    long takeNanos() {
        Long2LongMap before = nanosById;
        nanosById = read();
        return nanosById.long2LongEntrySet().stream()
                .mapToLong(thread -> thread.getLongValue() - before.get(thread.getLongKey()))
                .max()
                .orElse(0);
    }

    private Long2LongMap read() {
        Long2LongMap nanos = new Long2LongOpenHashMap();
        for (long id : threads.getAllThreadIds()) {
            nanos.put(id, threads.getThreadCpuTime(id));
        }
        return nanos;
    }
}
