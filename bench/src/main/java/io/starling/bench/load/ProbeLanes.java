package io.starling.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the unfinished freshness probes with the client thread that feeds their query. That thread looks at them right
 * after each frame, so the times are exact and no other thread takes its lock.
 */
final class ProbeLanes {
    /** A probe that does not fit counts as late for ever. */
    private static final int MOST_QUEUED = 200_000;

    /** So many pile up only when the cluster is far behind. Looking at them after every frame would add to the delay. */
    private static final int BACKLOG = 2000;

    private static final long REST_NANOS_PER_PROBE = 4000;

    private final ThreadLocal<Lane> ofThread = ThreadLocal.withInitial(Lane::new);
    private final Lane strays = new Lane();
    private final AtomicInteger unfinished = new AtomicInteger();

    /** The probes of one thread. */
    static final class Lane {
        private final BlockingQueue<FreshnessProbes.Probe> arrivals = new ArrayBlockingQueue<>(MOST_QUEUED);
        private final List<FreshnessProbes.Probe> probes = new ArrayList<>();
        private long observedNanos;
    }

    Lane ofThisThread() {
        return ofThread.get();
    }

    /** The lane is null for a query that has had no result yet. */
    void add(FreshnessProbes.Probe probe, @Nullable Lane lane) {
        if ((lane == null ? strays : lane).arrivals.offer(probe)) {
            unfinished.incrementAndGet();
        }
    }

    void observeOwn() {
        observe(ofThread.get());
    }

    /** Call often, and always from the same thread. */
    void observeStrays() {
        observe(strays);
    }

    boolean isSettled() {
        return unfinished.get() == 0;
    }

    private void observe(Lane lane) {
        long now = System.nanoTime();
        if (lane.probes.size() > BACKLOG && now - lane.observedNanos < lane.probes.size() * REST_NANOS_PER_PROBE) {
            return;
        }
        lane.observedNanos = now;
        lane.arrivals.drainTo(lane.probes);
        int before = lane.probes.size();
        lane.probes.removeIf(FreshnessProbes.Probe::observe);
        unfinished.addAndGet(lane.probes.size() - before);
    }
}
