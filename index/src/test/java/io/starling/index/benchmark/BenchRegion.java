package io.starling.index.benchmark;

import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.index.RegionIndex;
import io.starling.index.results.PartialSink;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Footprint;
import io.starling.model.geo.Polygons;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;

/** One region of {@link IndexBenchmark}. It queues a snapshot's work, so that only the index's own time is counted. */
final class BenchRegion implements PartialSink {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long BUDGET_NANOS = 3_000_000;

    final Box box;
    final RegionIndex index;

    long putNanos;
    long settleNanos;
    long longestNanos;
    long starts;
    long changes;
    long bytes;

    /** The snapshot whose results the subscribers of new areas have, if any. */
    long startFrom;

    private final List<ObjectState> reports = new ArrayList<>();
    private int queuedReports;
    private final IntArrayList removals = new IntArrayList();
    private final List<Part> starting = new ArrayList<>();
    private final List<Part> ending = new ArrayList<>();

    /** The parts without a complete result, which are the only ones whose results are read. */
    private final List<Part> unanswered = new ArrayList<>();

    private final List<Part> paused = new ArrayList<>();
    private long firstUnansweredTag;

    /** One query's share in one region. */
    static final class Part {
        final BenchRegion region;
        boolean complete;
        int count;
        double lastMeters;

        private Query query;
        private Polygons piece;
        private double reachMeters;
        private boolean moves;
        private int handle = -1;

        Part(BenchRegion region) {
            this.region = region;
        }

        /** Returns the part that takes this one's place. */
        Part move(Query next) {
            Part moved = region.watch(next, null, Double.POSITIVE_INFINITY, false);
            if (handle < 0) {
                end();
            } else {
                moved.handle = handle;
                complete = true;
            }
            return moved;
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

    Part watch(Query query, Footprint footprint, double reachMeters, boolean moves) {
        Part part = new Part(this);
        part.query = query;
        part.piece = footprint instanceof Footprint.Area area ? area.polygons().piece(box, area.aheadSeconds()) : null;
        part.reachMeters = reachMeters;
        part.moves = moves;
        starting.add(part);
        return part;
    }

    void settle(long snapshot) {
        warmQueues();
        long start = cpuNanos();
        for (int i = 0; i < removals.size(); i++) {
            index.remove(removals.getInt(i));
        }
        for (int i = 0; i < queuedReports; i++) {
            index.put(reports.get(i));
        }
        index.objects();
        long applied = cpuNanos();
        starting.forEach(this::start);
        index.settle(snapshot, BUDGET_NANOS, this);
        ending.forEach(part -> index.unwatch(part.handle));
        long end = cpuNanos();
        longestNanos = Math.max(longestNanos, end - start);
        while (index.gathering() || !paused.isEmpty()) {
            long before = end;
            paused.forEach(part -> index.gatherMore(part.handle));
            paused.clear();
            index.settle(snapshot, BUDGET_NANOS, this);
            end = cpuNanos();
            longestNanos = Math.max(longestNanos, end - before);
        }
        putNanos += applied - start;
        settleNanos += end - applied;
        starts += starting.size();
        if (queuedReports > 20_000) {
            reports.clear();
        }
        queuedReports = 0;
        removals.clear();
        starting.forEach(part -> part.piece = null);
        starting.clear();
        ending.clear();
        firstUnansweredTag += unanswered.size();
        unanswered.clear();
    }

    void resetCounts() {
        putNanos = 0;
        settleNanos = 0;
        longestNanos = 0;
        starts = 0;
        changes = 0;
        bytes = 0;
    }

    @Override
    public void partial(
            long tag, int count, double lastMeters, boolean complete, byte[] change, int offset, int length) {
        changes++;
        bytes += length;
        if (tag >= firstUnansweredTag) {
            Part part = unanswered.get((int) (tag - firstUnansweredTag));
            part.complete = complete;
            part.count = count;
            part.lastMeters = lastMeters;
        }
    }

    @Override
    public void pieceEnded(long tag) {
        Part part = unanswered.get((int) (tag - firstUnansweredTag));
        if (!ending.contains(part)) {
            paused.add(part);
        }
    }

    private void start(Part part) {
        long tag = firstUnansweredTag + unanswered.size();
        unanswered.add(part);
        if (part.handle >= 0) {
            Nearest to = part.query.getNearest();
            index.move(part.handle, Degrees.toE7(to.getLon()), Degrees.toE7(to.getLat()), part.reachMeters, tag);
        } else if (part.piece != null) {
            part.handle = index.watch(part.query, part.piece, part.moves, tag);
            index.startFrom(part.handle, startFrom);
        } else {
            part.handle = index.watch(part.query, part.reachMeters, part.moves, tag);
        }
    }

    /** A host has just decoded what it gives to the index. */
    private void warmQueues() {
        long sum = 0;
        for (int i = 0; i < queuedReports; i++) {
            sum += reports.get(i).key + reports.get(i).expires + reports.get(i).idLength;
        }
        for (Part part : starting) {
            sum += part.query.getFilter().getSerializedSize()
                    + part.query.getNearest().getK();
        }
        for (Part part : ending) {
            sum += part.handle;
        }
        bytes += sum == 1 ? 1 : 0;
    }

    private static long cpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }
}
