package io.starling.index;

import io.starling.api.v1.Query;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;

/** One region of {@link IndexBenchmark}. It queues a snapshot's work, so that only the index's own time is counted. */
final class BenchRegion implements PartialSink {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    final Box box;
    final RegionIndex index;

    long putNanos;
    long settleNanos;
    long longestNanos;
    long changes;
    long bytes;

    private final List<ObjectState> reports = new ArrayList<>();
    private int queuedReports;
    private final IntArrayList removals = new IntArrayList();
    private final List<Part> starting = new ArrayList<>();
    private final List<Part> ending = new ArrayList<>();

    /** One query's share in one region. */
    static final class Part {
        final BenchRegion region;
        final Query query;
        final double reachMeters;
        int handle = -1;

        Part(BenchRegion region, Query query, double reachMeters) {
            this.region = region;
            this.query = query;
            this.reachMeters = reachMeters;
        }

        /** A part that has not started yet is answered once. */
        void end() {
            region.ending.add(this);
        }
    }

    BenchRegion(Box box) {
        this.box = box;
        index = new RegionIndex(box);
    }

    /** Queues the report, and returns an instance for the next one. */
    ObjectState put(ObjectState report) {
        if (queuedReports == reports.size()) {
            reports.add(new ObjectState());
        }
        return reports.set(queuedReports++, report);
    }

    void remove(int key) {
        removals.add(key);
    }

    Part watch(Query query, double reachMeters) {
        Part part = new Part(this, query, reachMeters);
        starting.add(part);
        return part;
    }

    void settle(long snapshot) {
        long start = cpuNanos();
        for (int i = 0; i < removals.size(); i++) {
            index.remove(removals.getInt(i));
        }
        for (int i = 0; i < queuedReports; i++) {
            index.put(reports.get(i));
        }
        index.objects();
        long applied = cpuNanos();
        for (Part part : starting) {
            part.handle = index.watch(part.query, part.reachMeters, false, 0);
        }
        index.settle(snapshot, this);
        for (Part part : ending) {
            index.unwatch(part.handle);
        }
        long end = cpuNanos();
        putNanos += applied - start;
        settleNanos += end - applied;
        longestNanos = Math.max(longestNanos, end - start);
        if (queuedReports > 10_000) {
            reports.clear();
        }
        queuedReports = 0;
        removals.clear();
        starting.clear();
        ending.clear();
    }

    void resetCounts() {
        putNanos = 0;
        settleNanos = 0;
        longestNanos = 0;
        changes = 0;
        bytes = 0;
    }

    @Override
    public void partial(
            long tag, int count, double lastMeters, boolean complete, byte[] change, int offset, int length) {
        changes++;
        bytes += length;
    }

    private static long cpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }
}
