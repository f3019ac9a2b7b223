package io.starling.server.api;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.env.Platform;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Real threads and disks under a clock that stands still while any of them is behind. On the real clock, a node
 * rightly refuses its callers after a second's stall of the machine, and a test cannot rule such a stall out.
 */
final class PatientPlatform implements Platform, AutoCloseable {
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private record Timer(long dueNanos, long order, Runnable fire) {}

    private final Platform real;
    private final long startMicros = System.currentTimeMillis() * 1000;
    private final PriorityBlockingQueue<Timer> timers = new PriorityBlockingQueue<>(
            16, Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::order));
    private final AtomicLong scheduled = new AtomicLong();

    /** Tasks and jobs that have not ended yet, and a roll call of every actor at each step. */
    private final AtomicInteger unfinished = new AtomicInteger();

    private volatile long nowNanos;
    private volatile boolean closed;

    PatientPlatform(Platform real) {
        this.real = real;
        var clock = new Thread(this::keepTime, "patient-clock");
        clock.setDaemon(true);
        clock.start();
    }

    @Override
    public <A extends Actor> A spawn(int slot, Function<Env, A> constructor) {
        return real.spawn(slot, realEnv -> {
            var env = new PatientEnv(realEnv);
            env.repeat(STEP_NANOS, () -> {});
            return constructor.apply(env);
        });
    }

    @Override
    public List<String> unreachable() {
        return real.unreachable();
    }

    @Override
    public Usage usage() {
        return real.usage();
    }

    @Override
    public int cores() {
        return real.cores();
    }

    @Override
    public NodeRoom room() {
        return real.room();
    }

    @Override
    public Disk mapFolder() {
        return real.mapFolder();
    }

    @Override
    public long heapBytes() {
        return real.heapBytes();
    }

    @Override
    public void close() {
        closed = true;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes the time.
    private void keepTime() {
        for (; !closed; LockSupport.parkNanos(STEP_NANOS)) {
            if (unfinished.get() == 0) {
                nowNanos += STEP_NANOS;
                while (!timers.isEmpty() && timers.element().dueNanos() <= nowNanos) {
                    timers.remove().fire().run();
                }
            }
        }
    }

    private Runnable awaited(Runnable task) {
        unfinished.incrementAndGet();
        return () -> {
            task.run();
            unfinished.decrementAndGet();
        };
    }

    private final class PatientEnv extends ForwardingEnv {
        PatientEnv(Env env) {
            super(env);
        }

        @Override
        public long nanos() {
            return nowNanos;
        }

        @Override
        public long wallMicros() {
            return startMicros + nowNanos / 1000;
        }

        @Override
        public void execute(Runnable task) {
            super.execute(awaited(task));
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            timers.add(new Timer(nowNanos + Math.max(1, delayNanos), scheduled.incrementAndGet(), () -> execute(task)));
        }

        @Override
        public Lane newLane(String name) {
            Lane lane = super.newLane(name);
            return (job, then) -> lane.submit(job, awaited(then));
        }

        @Override
        public float busy() {
            return 0;
        }
    }
}
