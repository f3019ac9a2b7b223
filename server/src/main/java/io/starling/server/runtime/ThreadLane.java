package io.starling.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Runs jobs in turn, and has a thread only while it has had work lately. Its actor awaits the jobs, which bounds the queue. */
final class ThreadLane implements Executor {
    private static final long IDLE_SECONDS = 30;

    private final ThreadPoolExecutor pool;
    private volatile @Nullable Thread worker;
    private final AtomicLong begun = new AtomicLong();

    ThreadLane(String name) {
        pool = new ThreadPoolExecutor(
                1,
                1,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(name, true));
        pool.allowCoreThreadTimeOut(true);
    }

    @Override
    public void execute(Runnable job) {
        pool.execute(() -> {
            begun.incrementAndGet();
            worker = Thread.currentThread();
            job.run();
            worker = null;
        });
    }

    long jobsBegun() {
        return begun.get();
    }

    /** The thread, while it is in a job. */
    @Nullable
    Thread worker() {
        return worker;
    }
}
