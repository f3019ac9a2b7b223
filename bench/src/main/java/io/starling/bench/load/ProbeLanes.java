package io.starling.bench.load;

import io.starling.bench.load.FreshnessProbes.Probe;
import io.starling.client.StreamProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the unfinished freshness probes with the client thread that feeds their query. That thread looks at them right
 * after each progress, so the times are exact and no other thread takes its lock.
 *
 * <p>When results are far behind, probes pile up, and looking at all of them would keep the client from catching up. So
 * the oldest become strays, which another thread looks at in turn. Their times can only come out too long.
 */
final class ProbeLanes {
    private static final int MOST_IN_LANE = 1500;
    private static final int STRAYS_PER_CALL = 200;

    /** A probe that fits in no queue counts as late for ever. */
    private static final int MOST_STRAYS = 100_000;

    final LongAdder results = new LongAdder();
    final LongAdder changes = new LongAdder();

    /** Of all results together. */
    final LongAdder members = new LongAdder();

    private final ThreadLocal<Lane> ofThread = ThreadLocal.withInitial(Lane::new);
    private final BlockingQueue<Probe> strays = new ArrayBlockingQueue<>(MOST_STRAYS);
    private final AtomicInteger unfinished = new AtomicInteger();

    /** The probes of one thread. */
    static final class Lane {
        private final BlockingQueue<Probe> arrivals = new ArrayBlockingQueue<>(MOST_IN_LANE);
        private final List<Probe> probes = new ArrayList<>();
        private final List<Runnable> deferred = new ArrayList<>();

        // What results have brought since the last progress.
        int changes;
        int memberGrowth;

        /** Puts off a listener's bookkeeping until the frame's end, where its time is not taken for the library's. */
        void defer(Runnable bookkeeping) {
            deferred.add(bookkeeping);
        }
    }

    Lane ofThisThread() {
        return ofThread.get();
    }

    /** The lane is null for a query that has had no result yet. */
    void add(Probe probe, @Nullable Lane lane) {
        unfinished.incrementAndGet();
        if (lane == null || !lane.arrivals.offer(probe)) {
            addStray(probe);
        }
    }

    void observeOwn(StreamProgress progress) {
        Lane lane = ofThread.get();
        lane.arrivals.drainTo(lane.probes);
        lane.probes.removeIf(this::finishes);
        List<Probe> oldest = lane.probes.subList(0, Math.max(0, lane.probes.size() - MOST_IN_LANE));
        oldest.forEach(this::addStray);
        oldest.clear();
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
        List<Probe> next = new ArrayList<>();
        strays.drainTo(next, STRAYS_PER_CALL);
        next.removeIf(this::finishes);
        next.forEach(this::addStray);
    }

    boolean isSettled() {
        return unfinished.get() == 0;
    }

    private void addStray(Probe probe) {
        if (!strays.offer(probe)) {
            unfinished.decrementAndGet();
        }
    }

    private boolean finishes(Probe probe) {
        boolean finished = probe.observe();
        if (finished) {
            unfinished.decrementAndGet();
        }
        return finished;
    }
}
