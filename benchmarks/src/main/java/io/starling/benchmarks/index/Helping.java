package io.starling.benchmarks.index;

import io.starling.index.results.Helpers;
import io.starling.index.results.PartialSink;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** Lends a region threads as a pressed host does that has nothing else for them. Its sink must take results from all of them. */
final class Helping implements Helpers {
    private static final long NANOS_PER_THREAD = 500_000;

    /** The CPU time of the other threads. */
    final LongAdder nanos = new LongAdder();

    int mostThreads = 1;

    private final PartialSink sink;

    Helping(PartialSink sink) {
        this.sink = sink;
    }

    @Override
    public int threadsFor(long workNanos) {
        return (int) Math.max(1, Math.min(mostThreads, workNanos / NANOS_PER_THREAD));
    }

    @Override
    public void share(int jobs, int threads, Job job) {
        var next = new AtomicInteger();
        List<ForkJoinTask<?>> others = new ArrayList<>();
        for (int thread = 1; thread < threads; thread++) {
            int own = thread;
            others.add(ForkJoinTask.adapt(() -> nanos.add(work(job, own, next, jobs)))
                    .fork());
        }
        work(job, 0, next, jobs);
        others.forEach(ForkJoinTask::join);
    }

    private long work(Job job, int thread, AtomicInteger next, int jobs) {
        long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int number = next.getAndIncrement(); number < jobs; number = next.getAndIncrement()) {
            job.run(number, thread, sink);
        }
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
    }
}
