package io.starling.cluster.env;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * An actor's work whose size callers choose. A turn does one slice of it, and a rest as long follows, so writes and signs of life
 * wait for a slice at most, and have half the thread whatever callers ask. Spaces take turns, and each one's jobs go in order.
 *
 * <p>Work is counted in the nanoseconds that it should take, so the simulation slices it as a real node does.
 */
public final class Sidework {
    public static final long SLICE_NANOS = MILLISECONDS.toNanos(1);

    /** So that jobs which do nothing fill a slice too. */
    private static final long LEAST_NANOS = 2_000;

    /** Work that can stop and go on. */
    public interface Job {
        /** Also true once nobody waits for it any more, and it is then dropped. */
        boolean isOver();

        /** Works for about so long at most, but gets further. Returns what that should have taken. */
        long work(long mostNanos);
    }

    private final Env env;
    private final Timer timer;

    /** The space whose turn it is comes first. */
    private final Map<Integer, ArrayDeque<Job>> lines = new LinkedHashMap<>();

    private long restedNanos;

    public Sidework(Env env) {
        this.env = env;
        timer = new Timer(env, this::slice);
        restedNanos = env.nanos();
    }

    /** The job begins in a later turn. Whoever adds jobs bounds their number. */
    public void add(int space, Job job) {
        lines.computeIfAbsent(space, unused -> new ArrayDeque<>()).add(job);
        timer.setBy(restedNanos);
    }

    /** The same for a short task that should take so long. */
    public void add(int space, long nanos, Runnable task) {
        add(space, new Job() {
            private boolean done;

            @Override
            public boolean isOver() {
                return done;
            }

            @Override
            public long work(long mostNanos) {
                done = true;
                task.run();
                return nanos;
            }
        });
    }

    private void slice() {
        long beganNanos = env.nanos();
        long spentNanos = 0;
        while (spentNanos < SLICE_NANOS && !lines.isEmpty()) {
            int space = lines.keySet().iterator().next();
            ArrayDeque<Job> line = lines.values().iterator().next();
            Job job = line.element();
            spentNanos += Math.max(LEAST_NANOS, job.isOver() ? 0 : job.work(SLICE_NANOS - spentNanos));
            if (job.isOver()) {
                line.remove();
            }
            lines.remove(space);
            if (!line.isEmpty()) {
                lines.put(space, line);
            }
        }
        long nowNanos = env.nanos();
        // A pause of the process is no work, and should not be followed by another.
        restedNanos = nowNanos + Math.max(spentNanos, Math.min(nowNanos - beganNanos, 10 * spentNanos));
        if (lines.isEmpty()) {
            timer.cancel();
        } else {
            timer.setAt(restedNanos);
        }
    }
}
