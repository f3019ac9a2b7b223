package io.starling.benchmarks.index;

import com.sun.management.ThreadMXBean;
import io.starling.index.RegionIndex;
import io.starling.index.results.PartialSink;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import io.starling.roads.RoadMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Both twins of one box. It queues a snapshot's work, so that only the index's own time is counted. */
final class Region implements PartialSink {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final long BUDGET_NANOS = 3_000_000;

    final Box box;
    final List<WatchPart> starting = new ArrayList<>();
    final List<WatchPart> ending = new ArrayList<>();

    final Helping helping = new Helping(this);
    final LongAdder changes = new LongAdder();
    final LongAdder bytes = new LongAdder();

    /** That of all queries by road. */
    @Nullable
    RoadMap map;

    Playback.Tap tap = new Playback.Tap() {};

    long spareNanos;
    long putNanos;
    long settleNanos;
    long longestNanos;
    long garbageBytes;
    long rows;
    long starts;

    private RegionIndex active;
    private final RegionIndex spare;
    private final List<ObjectState> queued = new ArrayList<>();
    private int queuedRows;
    private final IntArrayList removals = new IntArrayList();

    /** By removal, how many rows came before it. A backlog may bring an object and take it away in one round. */
    private final IntArrayList rowsBefore = new IntArrayList();

    private final List<WatchPart> paused = new ArrayList<>();

    /** A part's tag is this plus its place among those that are starting. Later results are not read. */
    private long firstTag;

    /** The snapshot whose results the subscribers of new areas have, if any. */
    private long since;

    Region(Box box) {
        this.box = box;
        active = new RegionIndex(box);
        spare = new RegionIndex(box);
    }

    /** Returns a row for the caller to fill in. */
    ObjectState nextRow() {
        if (queuedRows == queued.size()) {
            queued.add(new ObjectState());
        }
        return queued.get(queuedRows++);
    }

    void remove(int key) {
        removals.add(key);
        rowsBefore.add(queuedRows);
    }

    long activeNanos() {
        return putNanos + settleNanos;
    }

    long parts() {
        return active.queries();
    }

    void lose() {
        active = spare;
    }

    void takeOver(long heldSnapshot) {
        since = heldSnapshot;
        resetCounts();
    }

    void settle(long snapshot) {
        tap.onFeed(snapshot, queued.subList(0, queuedRows), removals);
        warmRows();
        long allocated = THREADS.getCurrentThreadAllocatedBytes();
        long began = THREADS.getCurrentThreadCpuTime();
        if (active != spare) {
            applyRows(spare);
            spare.settle(snapshot, BUDGET_NANOS, this);
        }
        long spareDone = THREADS.getCurrentThreadCpuTime();
        applyRows(active);
        long applied = THREADS.getCurrentThreadCpuTime();
        settleNanos += settleQueries(snapshot, spareDone) - applied;
        spareNanos += spareDone - began;
        putNanos += applied - spareDone;
        garbageBytes += THREADS.getCurrentThreadAllocatedBytes() - allocated;
        rows += queuedRows;
        starts += starting.size();
        firstTag += starting.size();
        queuedRows = 0;
        removals.clear();
        rowsBefore.clear();
        starting.clear();
        ending.clear();
    }

    void resetCounts() {
        spareNanos = putNanos = settleNanos = longestNanos = garbageBytes = rows = starts = 0;
        List.of(changes, bytes, helping.nanos).forEach(LongAdder::reset);
    }

    @Override
    public void partial(
            long tag, int count, double lastMeters, boolean complete, byte[] change, int offset, int length) {
        tap.onChange(change, offset, length);
        changes.increment();
        bytes.add(length);
        if (tag >= firstTag) {
            WatchPart part = starting.get((int) (tag - firstTag));
            part.count = count;
            part.lastMeters = lastMeters;
        }
    }

    @Override
    public synchronized void pieceEnded(long tag) {
        if (tag >= firstTag && !ending.contains(starting.get((int) (tag - firstTag)))) {
            paused.add(starting.get((int) (tag - firstTag)));
        }
    }

    private void applyRows(RegionIndex index) {
        int row = 0;
        for (int i = 0; i <= removals.size(); i++) {
            for (int end = i < removals.size() ? rowsBefore.getInt(i) : queuedRows; row < end; row++) {
                index.put(queued.get(row));
            }
            if (i < removals.size()) {
                index.remove(removals.getInt(i));
            }
        }
        index.objects();
    }

    /** Returns the time at which it ended. */
    private long settleQueries(long snapshot, long beganNanos) {
        for (int i = 0; i < starting.size(); i++) {
            starting.get(i).start(active, firstTag + i, since);
        }
        long now = beganNanos;
        do {
            paused.forEach(part -> active.gatherMore(part.handle));
            paused.clear();
            active.settle(snapshot, BUDGET_NANOS, this, helping);
            long before = now;
            now = THREADS.getCurrentThreadCpuTime();
            longestNanos = Math.max(longestNanos, now - before);
        } while (active.gathering() || !paused.isEmpty());
        ending.forEach(part -> active.unwatch(part.handle));
        return THREADS.getCurrentThreadCpuTime();
    }

    /** A host has just received what it gives to the index. */
    private void warmRows() {
        long sum = 0;
        for (int i = 0; i < queuedRows; i++) {
            sum += queued.get(i).key + queued.get(i).expires + queued.get(i).idLength;
        }
        for (WatchPart part : starting) {
            sum += part.handle;
        }
        bytes.add(sum == 1 ? 1 : 0);
    }
}
