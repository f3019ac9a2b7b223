package io.starling.cluster.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/** Fails a run whose simulated clock stands still, as it does in a turn that never ends. */
public final class Watchdog {
    private static final long LOOK_MILLIS = 50;

    private Watchdog() {}

    /**
     * Does the run on a thread of its own. A failure has the stack at which that thread was stuck.
     *
     * @param patience is CPU time, so that a busy machine fails no run
     */
    public static <T> T watch(World world, Duration patience, Callable<T> run) {
        var task = new FutureTask<>(run);
        var thread = new Thread(task, "world");
        thread.setDaemon(true);
        thread.start();
        long seenNanos = -1;
        long seenCpuNanos = 0;
        while (true) {
            try {
                return task.get(LOOK_MILLIS, MILLISECONDS);
            } catch (TimeoutException running) {
                long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
                if (world.nanos() != seenNanos) {
                    seenNanos = world.nanos();
                    seenCpuNanos = cpuNanos;
                } else if (cpuNanos - seenCpuNanos > patience.toNanos()) {
                    throw abandon(thread, seenNanos);
                }
            } catch (ExecutionException failed) {
                if (failed.getCause() instanceof Error error) {
                    throw error;
                }
                throw new AssertionError(failed.getCause().toString(), failed.getCause());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new AssertionError("Interrupted", e);
            }
        }
    }

    @SuppressWarnings({"deprecation", "removal"}) // Nothing else ends a loop, and the world that it spoils is dropped.
    private static AssertionError abandon(Thread thread, long atNanos) {
        StackTraceElement[] stack = thread.getStackTrace();
        var failure = new AssertionError(
                "A turn at " + atNanos / 1_000_000 + " ms never ends" + (stack.length > 0 ? ", in " + stack[0] : ""));
        failure.setStackTrace(stack);
        try {
            thread.stop();
        } catch (UnsupportedOperationException newerJava) {
            failure.addSuppressed(newerJava);
        }
        return failure;
    }
}
