package io.starling.bench.load;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** The CPU time of the client library: its threads and the calls into it, less the bench's callbacks from it. */
final class LibraryCpu {
    private static final String THREAD_PREFIX = "starling-client-";

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final LongAdder correctionNanos = new LongAdder();

    void call(Runnable intoLibrary) {
        correctionNanos.add(nanosOf(intoLibrary));
    }

    void callBack(Runnable benchWork) {
        correctionNanos.add(-nanosOf(benchWork));
    }

    long totalNanos() {
        // Looked up each time, since the library starts a thread only when it first needs it.
        return correctionNanos.sum()
                + Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
                        .filter(thread ->
                                thread != null && thread.getThreadName().startsWith(THREAD_PREFIX))
                        .mapToLong(thread -> Math.max(0, threads.getThreadCpuTime(thread.getThreadId())))
                        .sum();
    }

    private long nanosOf(Runnable work) {
        long before = threads.getCurrentThreadCpuTime();
        work.run();
        return threads.getCurrentThreadCpuTime() - before;
    }
}
