package io.starling.cluster.region;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.RecentShare;
import io.starling.index.results.PartialSink;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The threads that may work on a host's regions. Only the host's own does, unless there is enough to wake others for. */
final class Crew {
    /** A helper costs a wake-up and starts on cold caches, so each thread must have this much work at least. */
    private static final long NANOS_PER_THREAD = TimeUnit.MICROSECONDS.toNanos(1500);

    /** A host that is busier than this takes a helper for less, too. */
    private static final double PRESSED = 0.7;

    private static final long CPU_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** It may touch nothing but its region and its sink. */
    interface Task {
        void run(HostedRegion region, PartialSink sink);
    }

    private final Env env;
    private final int ownThreads;
    private final Hand[] hands;
    private final RecentShare helpersCpu = new RecentShare(CPU_MEMORY_NANOS);
    private long helpedNanos;
    private long countedNanos;

    /** What one thread has done in a shift. */
    private static final class Hand {
        final RecordedResults results = new RecordedResults();
        long workedNanos;
    }

    /** Helpers idle between the shifts. So to do the work of so many threads, a shift may need twice as many. */
    Crew(Env env, int threads) {
        this.env = env;
        ownThreads = threads;
        hands = new Hand[Math.max(threads, Math.min(2 * threads, env.cores()))];
        for (int thread = 0; thread < hands.length; thread++) {
            hands[thread] = new Hand();
        }
        countedNanos = env.nanos();
    }

    int size() {
        return ownThreads;
    }

    /** The results go to the sink on the host's own thread, each region's in their order. */
    Shift newShift(PartialSink sink, Task task) {
        return new Shift(sink, task);
    }

    /** The share of a core that each of its threads has lately used, on average. */
    float meanCpu() {
        long spanNanos = env.nanos() - countedNanos;
        if (spanNanos > 0) {
            helpersCpu.add((double) helpedNanos / spanNanos, spanNanos);
            countedNanos += spanNanos;
            helpedNanos = 0;
        }
        return (env.cpu() + helpersCpu.get()) / ownThreads;
    }

    /** One kind of work that comes again and again. How long it took the last times says how many threads it needs. */
    final class Shift implements Env.Job {
        /** So that no long one is left to start last. */
        private static final Comparator<HostedRegion> BUSIEST_FIRST =
                Comparator.comparingDouble(region -> -region.meter.busy());

        private final List<HostedRegion> regions = new ArrayList<>();
        private final PartialSink sink;
        private final Task task;
        private long recentNanos;

        private Shift(PartialSink sink, Task task) {
            this.sink = sink;
            this.task = task;
        }

        void add(HostedRegion region) {
            regions.add(region);
        }

        int size() {
            return regions.size();
        }

        boolean hasIdleThread() {
            return regions.size() < ownThreads;
        }

        int threads() {
            long shares = recentNanos / NANOS_PER_THREAD + (env.busy() > PRESSED ? 1 : 0);
            return (int) Math.min(Math.min(hands.length, regions.size()), Math.max(1, shares));
        }

        /** Runs the task for the regions that have been added, and forgets them. */
        void run() {
            if (!regions.isEmpty()) {
                long workedNanos = threads() == 1 ? runAlone() : runTogether(threads());
                recentNanos = Math.max(workedNanos, (recentNanos + workedNanos) / 2);
                regions.clear();
            }
        }

        @Override
        public void run(int number, int thread) {
            long beganNanos = env.nanos();
            task.run(regions.get(number), hands[thread].results);
            hands[thread].workedNanos += env.nanos() - beganNanos;
        }

        private long runAlone() {
            long beganNanos = env.nanos();
            for (int i = 0; i < regions.size(); i++) {
                task.run(regions.get(i), sink);
            }
            return env.nanos() - beganNanos;
        }

        private long runTogether(int threads) {
            regions.sort(BUSIEST_FIRST);
            env.inParallel(regions.size(), threads, this);
            long workedNanos = 0;
            for (int thread = 0; thread < threads; thread++) {
                Hand hand = hands[thread];
                hand.results.moveTo(sink);
                workedNanos += hand.workedNanos;
                helpedNanos += thread == 0 ? 0 : hand.workedNanos;
                hand.workedNanos = 0;
            }
            return workedNanos;
        }
    }
}
