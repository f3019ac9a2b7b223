package io.starling.bench.oracle;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.locks.LockSupport;

/** Keeps an oracle checking while a load runs, on few threads, so that its memory stays bounded. */
public final class BackgroundCheck implements AutoCloseable {
    /** The bench's checking starts this late, so that it takes no CPU from a short run. */
    public static final int LAG_SECONDS = 90;

    private static final int OBJECTS_PER_THREAD = 3_000_000;

    private final ForkJoinPool pool;
    private final ForkJoinTask<?> task;
    private volatile boolean closed;

    /** A run that is shorter than the lag is not disturbed at all. */
    public BackgroundCheck(Oracle oracle, int objects, int lagSeconds) {
        pool = new ForkJoinPool(1 + objects / OBJECTS_PER_THREAD);
        task = pool.submit(() -> {
            while (!closed) {
                oracle.checkOlderThan(lagSeconds);
                LockSupport.parkNanos(200_000_000);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        task.join();
        pool.shutdown();
    }
}
