package io.starling.server.runtime;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a thread that has stopped making progress, which the other threads of its node would hide from the cluster.
 *
 * <p>It counts its own looks and reads no clock. So a process that was frozen or collecting, for however long, has
 * missed one look.
 */
public final class Watchdog {
    static final Duration PERIOD = Duration.ofSeconds(4);

    private static final int LOOKS_AT_LOOP = 4;

    /** A disk may be very slow and still be of use. */
    private static final int LOOKS_AT_LANE = 30;

    /** Far more than the longest job needs, which is to read a full node's disk at its start. */
    private static final long MOST_JOB_CPU_NANOS = Duration.ofMinutes(30).toNanos();

    private final List<Watch> watches = new CopyOnWriteArrayList<>();
    private final BiConsumer<String, Throwable> onStuck;

    /** {@code onStuck} is given the thread's name, and a failure with that thread's stack. */
    Watchdog(BiConsumer<String, Throwable> onStuck) {
        this.onStuck = onStuck;
    }

    /** An event loop is stuck if it does not get to a task that it was given. */
    public void watchLoop(Executor loop) {
        var probe = new Probe(loop);
        probe.send();
        watches.add(new Watch(() -> probe.thread, probe::send, LOOKS_AT_LOOP));
    }

    /** @param thread the actor's own, and null while it is on a loop, which is watched already */
    void watchActor(Executor actor, Supplier<@Nullable Thread> thread) {
        watches.add(new Watch(thread, new Probe(actor)::send, LOOKS_AT_LOOP));
    }

    /** A lane's job may take minutes. It is stuck if it uses no CPU at all, as when a disk never answers, or if it spins. */
    void watchLane(ThreadLane lane) {
        watchLane(lane, thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()));
    }

    /** @param cpuNanos is negative if it cannot tell */
    void watchLane(ThreadLane lane, ToLongFunction<Thread> cpuNanos) {
        watches.add(new Watch(lane::worker, new LaneProgress(lane, cpuNanos), LOOKS_AT_LANE));
    }

    /** To be called once in each {@link #PERIOD}, by a thread that does nothing else. */
    void look() {
        for (Watch watch : watches) {
            long progress = watch.progress.getAsLong();
            watch.idleLooks = progress == watch.seen ? watch.idleLooks + 1 : 0;
            watch.seen = progress;
            Thread thread = watch.thread.get();
            if (watch.idleLooks >= watch.mostLooks && thread != null) {
                var failure = new IllegalStateException("it has been stuck for "
                        + PERIOD.multipliedBy(watch.idleLooks).toSeconds() + " s, at the place below");
                failure.setStackTrace(thread.getStackTrace());
                onStuck.accept("thread " + thread.getName(), failure);
            }
        }
    }

    private static final class Watch {
        final Supplier<@Nullable Thread> thread;

        /** A number that changes for as long as all is well. */
        final LongSupplier progress;

        final int mostLooks;
        long seen = -1;
        int idleLooks;

        Watch(Supplier<@Nullable Thread> thread, LongSupplier progress, int mostLooks) {
            this.thread = thread;
            this.progress = progress;
            this.mostLooks = mostLooks;
        }
    }

    /** The CPU time of a lane's thread, up to the most that one job may take. */
    private static final class LaneProgress implements LongSupplier {
        private final ThreadLane lane;
        private final ToLongFunction<Thread> cpuNanos;
        private long job;
        private long jobStartNanos;

        LaneProgress(ThreadLane lane, ToLongFunction<Thread> cpuNanos) {
            this.lane = lane;
            this.cpuNanos = cpuNanos;
        }

        @Override
        public long getAsLong() {
            Thread thread = lane.worker();
            long usedNanos = thread == null ? -1 : cpuNanos.applyAsLong(thread);
            if (usedNanos < 0) {
                return System.nanoTime();
            } else if (job != lane.jobsBegun()) {
                job = lane.jobsBegun();
                jobStartNanos = usedNanos;
            }
            return Math.min(usedNanos, jobStartNanos + MOST_JOB_CPU_NANOS);
        }
    }

    private static final class Probe {
        private final Executor loop;
        private volatile @Nullable Thread thread;
        private volatile long answered;
        private long sent;

        Probe(Executor loop) {
            this.loop = loop;
        }

        /** Gives the loop a task unless one still waits, and returns how many it has run. */
        long send() {
            long before = answered;
            if (before == sent) {
                long number = ++sent;
                try {
                    loop.execute(() -> {
                        thread = Thread.currentThread();
                        answered = number;
                    });
                } catch (RejectedExecutionException e) {
                    answered = number; // The node is stopping.
                }
            }
            return before;
        }
    }
}
