package io.starling.server.runtime;

import io.starling.cluster.env.Env;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** {@link Env#inParallel} on the JVM's common pool. */
public final class ForkedJobs {
    private ForkedJobs() {}

    /** The caller's thread takes jobs too, so it never waits for a helper that has yet to wake. */
    public static void inParallel(int jobs, int threads, Env.Job job) {
        var next = new AtomicInteger();
        IntConsumer work = thread -> {
            for (int number = next.getAndIncrement(); number < jobs; number = next.getAndIncrement()) {
                job.run(number, thread);
            }
        };
        List<ForkJoinTask<?>> helpers = new ArrayList<>();
        for (int thread = 1; thread < threads; thread++) {
            int own = thread;
            helpers.add(ForkJoinTask.adapt(() -> work.accept(own)).fork());
        }
        work.accept(0);
        for (int i = helpers.size() - 1; i >= 0; i--) {
            if (!helpers.get(i).tryUnfork()) {
                helpers.get(i).join();
            }
        }
    }
}
