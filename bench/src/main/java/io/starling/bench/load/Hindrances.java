package io.starling.bench.load;

import io.starling.bench.measure.Count;
import io.starling.bench.measure.Span;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Watches for what can hold this process up while cores idle: one full thread, its collector, and the machine's host. */
final class Hindrances {
    private static final Pattern NUMBERING = Pattern.compile("[-#\\s]*\\d+");

    /** In the first line of Linux's file, which counts in hundredths of a second. */
    private static final int STEAL_FIELD = 8;

    private static final long MICROS_PER_TICK = 10_000;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Long2LongMap nanosById = new Long2LongOpenHashMap();
    private long pausedMicros;
    private long stealMicros;

    Hindrances() {
        book(new Span());
    }

    /** Books all since the last call. */
    void book(Span second) {
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            long nanos = thread == null ? -1 : threads.getThreadCpuTime(thread.getThreadId());
            if (thread != null && nanos >= 0) {
                String kind = NUMBERING.matcher(thread.getThreadName()).replaceAll("");
                second.countThread(kind, (nanos - nanosById.put(thread.getThreadId(), nanos)) / 1000);
            }
        }
        long paused = readPausedMicros();
        long steal = readStealMicros();
        second.count(Count.CLIENT_PAUSED_MICROS, paused - pausedMicros);
        second.count(Count.CLIENT_STEAL_MICROS, steal - stealMicros);
        pausedMicros = paused;
        stealMicros = steal;
    }

    /** A concurrent collector lists its cycles apart from its pauses. */
    private static long readPausedMicros() {
        return 1000
                * ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .filter(collector -> !collector.getName().endsWith("Cycles"))
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum();
    }

    private static long readStealMicros() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
            return lines.findFirst()
                    .map(line -> Long.parseLong(line.split("\\s+", -1)[STEAL_FIELD]) * MICROS_PER_TICK)
                    .orElse(0L);
        } catch (IOException notLinux) {
            return 0;
        }
    }
}
