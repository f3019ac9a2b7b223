package io.starling.bench.load;

import io.starling.client.StreamProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the unfinished freshness probes with the client thread that feeds their query. That thread looks at a probe
 * right after a progress on its query's stream, so the times are exact and no other thread takes its lock.
 *
 * <p>Each probe has a fixed number of such looks, so late results cost the library's threads no more than it allows.
 * After them it is a stray. Another thread looks at those in turn, at a fixed rate. A time is taken at the look that
 * finds the result, so it can only come out too long.
 */
final class ProbeLanes {
    static final int LOOKS_IN_LANE = 24;

    /** A query may have left a stream that has fallen silent. So after this long, any stream's progress will do. */
    private static final long PATIENCE_NANOS = 15_000_000;

    /** The library may retire a thread. So a lane that has had no progress for this long loses its probes. */
    private static final long SILENCE_NANOS = 100_000_000;

    private static final int MOST_ARRIVALS = 1500;
    private static final int STRAYS_PER_CALL = 200;

    /** A probe that fits in no queue counts as late for ever. */
    private static final int MOST_STRAYS = 100_000;

    final LongAdder results = new LongAdder();
    final LongAdder changes = new LongAdder();

    /** Of all results together. */
    final LongAdder members = new LongAdder();

    private final ThreadLocal<Lane> ofThread = ThreadLocal.withInitial(Lane::new);
    private final Map<Integer, Lane> ofStream = new ConcurrentHashMap<>();
    private final BlockingQueue<Pending> strays = new ArrayBlockingQueue<>(MOST_STRAYS);
    private final AtomicInteger unfinished = new AtomicInteger();

    /** What the lanes need of a probe. */
    abstract static class Pending {
        private int looks;
        private int stream;
        private long lookedNanos;

        /** Looks at the query again, and returns whether the probe is finished. */
        abstract boolean observe();

        /** As {@link StreamProgress#streamId}, for its query. */
        abstract int streamId();
    }

    /** The probes of one thread. */
    static final class Lane {
        private final BlockingQueue<Pending> arrivals = new ArrayBlockingQueue<>(MOST_ARRIVALS);

        /** Guarded by itself. */
        private final List<Pending> probes = new ArrayList<>();

        private final List<Runnable> deferred = new ArrayList<>();

        private final Thread thread = Thread.currentThread();

        private volatile long heardNanos;

        // What results have brought since the last progress.
        int changes;
        int memberGrowth;

        /** The library may pass a query to another of its threads. */
        boolean isOfThisThread() {
            return thread == Thread.currentThread();
        }

        /** Puts off a listener's bookkeeping until the frame's end, where its time is not taken for the library's. */
        void defer(Runnable bookkeeping) {
            deferred.add(bookkeeping);
        }
    }

    Lane ofThisThread() {
        return ofThread.get();
    }

    /** The lane is null for a query that has had no result yet. */
    void add(Pending probe, @Nullable Lane lane) {
        unfinished.incrementAndGet();
        pass(probe, lane);
    }

    private void pass(Pending probe, @Nullable Lane lane) {
        if (lane == null || !lane.arrivals.offer(probe)) {
            addStray(probe);
        }
    }

    void observeOwn(StreamProgress progress, long nowNanos) {
        Lane lane = ofThread.get();
        lane.heardNanos = nowNanos;
        ofStream.putIfAbsent(progress.streamId(), lane);
        synchronized (lane.probes) {
            lane.arrivals.drainTo(lane.probes);
            lane.probes.removeIf(probe -> leavesLane(probe, lane, progress.streamId(), nowNanos));
        }
        lane.deferred.forEach(Runnable::run);
        lane.deferred.clear();
        results.add(progress.results());
        changes.add(lane.changes);
        members.add(lane.memberGrowth);
        lane.changes = 0;
        lane.memberGrowth = 0;
    }

    /** Call every few milliseconds. */
    void observeStrays() {
        List<Pending> next = new ArrayList<>();
        for (Lane lane : ofStream.values()) {
            if (System.nanoTime() - lane.heardNanos >= SILENCE_NANOS) {
                synchronized (lane.probes) {
                    lane.arrivals.drainTo(lane.probes);
                    lane.probes.forEach(this::addStray);
                    lane.probes.clear();
                }
            }
        }
        strays.drainTo(next, STRAYS_PER_CALL);
        next.removeIf(this::finishes);
        next.forEach(this::addStray);
    }

    boolean isSettled() {
        return unfinished.get() == 0;
    }

    private boolean leavesLane(Pending probe, Lane lane, int stream, long nowNanos) {
        if (probe.looks > 0 && probe.stream != stream && nowNanos - probe.lookedNanos < PATIENCE_NANOS) {
            return false;
        }
        if (finishes(probe)) {
            return true;
        }
        if (++probe.looks == LOOKS_IN_LANE) {
            addStray(probe);
            return true;
        }
        probe.stream = probe.streamId();
        probe.lookedNanos = nowNanos;
        Lane feeder = ofStream.getOrDefault(probe.stream, lane);
        if (feeder != lane) {
            pass(probe, feeder);
        }
        return feeder != lane;
    }

    private void addStray(Pending probe) {
        if (!strays.offer(probe)) {
            unfinished.decrementAndGet();
        }
    }

    private boolean finishes(Pending probe) {
        boolean finished = probe.observe();
        if (finished) {
            unfinished.decrementAndGet();
        }
        return finished;
    }
}
