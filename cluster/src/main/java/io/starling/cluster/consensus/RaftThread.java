package io.starling.cluster.consensus;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.starling.cluster.env.Env;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the library on the actor's thread and clock. Its timeouts are whole seconds, so its time runs 25 times as fast:
 * one of its seconds is 40 ms.
 */
final class RaftThread extends Clock implements RaftNodeExecutor {
    /** What the thread tells its owner. */
    interface Owner {
        void afterStep();

        /** Returns what to run in place of the library's task when the election that has just begun times out. */
        Runnable electionTimeout();

        /** The most that the next election's timeout may be stretched by. */
        long electionJitterNanos();
    }

    static final int SPEED = 25;
    private static final long PRE_VOTE_JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private final Env env;
    private final Owner owner;
    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    private @Nullable RuntimeException failure;
    private long originNanos;
    private long originMillis;
    private int stretch = 1;
    private boolean running;
    private boolean closed;

    RaftThread(Env env, Owner owner) {
        this.env = env;
        this.owner = owner;
        // The library takes time 0 for "long ago".
        this.originNanos = env.nanos() - TimeUnit.MINUTES.toNanos(1);
    }

    /** Runs the step now, or after the one that is running. */
    @Override
    public void execute(Runnable step) {
        steps.add(step);
        if (running) {
            return;
        }
        running = true;
        while (!steps.isEmpty() && !closed) {
            try {
                steps.remove().run();
            } catch (RuntimeException e) {
                throw failure != null ? failure : e;
            }
            if (failure != null) {
                throw failure;
            }
            owner.afterStep();
        }
        running = false;
    }

    @Override
    public void submit(Runnable step) {
        env.execute(() -> execute(step));
    }

    @Override
    public void schedule(Runnable step, long delay, TimeUnit unit) {
        long delayNanos = unit.toNanos(delay) * stretch / SPEED;
        // The library's own jitter shrinks to 4 ms, too little to break a tie.
        if (step instanceof PreVoteTimeoutTask) {
            delayNanos += env.random().nextLong(PRE_VOTE_JITTER_NANOS);
        } else if (step instanceof LeaderElectionTimeoutTask) {
            Runnable timeout = owner.electionTimeout();
            env.schedule(delayNanos + env.random().nextLong(owner.electionJitterNanos()), () -> execute(timeout));
            return;
        }
        env.schedule(delayNanos, () -> execute(step));
    }

    /** Runs our code inside the library, which would log an exception and go on. We stop the node after the step. */
    void guard(Runnable call) {
        if (failure != null) {
            throw failure;
        }
        try {
            call.run();
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        } catch (Error e) {
            failure = new IllegalStateException(e);
            throw failure;
        }
    }

    /** From now on the library's time runs this many times slower than usual. */
    void stretch(int times) {
        if (times != stretch) {
            originMillis = millis();
            originNanos = env.nanos();
            stretch = times;
        }
    }

    void close() {
        closed = true;
    }

    @Override
    public long millis() {
        return originMillis + TimeUnit.NANOSECONDS.toMillis(env.nanos() - originNanos) * SPEED / stretch;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        return this;
    }
}
