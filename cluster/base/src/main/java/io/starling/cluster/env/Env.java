package io.starling.cluster.env;

import io.starling.cluster.wire.Envelope;
import java.util.random.RandomGenerator;

/** One actor's window on the world. Only {@link #execute}, {@link #nanos} and {@link #inParallel} may be called from other threads. */
public interface Env {
    Address self();

    /** Differs for each run of the node's process, and is never 0. */
    long incarnation();

    /** Monotonic, with an arbitrary origin. */
    long nanos();

    /** Microseconds since 1970 by this machine's clock, which may be wrong and may jump. */
    long wallMicros();

    RandomGenerator random();

    /**
     * Sends without blocking. Messages of one precedence from one actor to another arrive in order and once at most. None
     * is lost without a call of {@link Actor#onLoss}, unless the slot has no actor. They may be very late, or reach a
     * later incarnation. Whoever can send much asks {@link #hasRoom} first, since a huge backlog is given up.
     *
     * <p>The message's bytes have been copied when this returns, so its fields may wrap arrays that the caller reuses.
     *
     * <p>What is for another node's ledger, gateway or host leaves in one write for each node, just before {@link
     * Actor#onIdle} and just after it. So work that should not delay a message belongs in a later turn.
     */
    void send(Address to, Envelope message, Traffic traffic);

    default void send(Address to, Envelope message) {
        send(to, message, Traffic.LIVE);
    }

    /** Gives another actor of this node a message for its next turn, without waking it. It must wrap no array that is used again. */
    default void leave(int slot, Envelope message) {
        send(new Address(self().node(), slot), message);
    }

    /**
     * The bytes of this precedence that this actor has sent there, and that have yet to leave. They wait for the turn to
     * end, for a slow link, for a paused process, or for a receiver that has too much unread mail.
     */
    long backlog(Address to, Traffic traffic);

    /** Whether the backlog is small enough for one more message of any size. If not, {@link Actor#onRoom} will follow. */
    boolean hasRoom(Address to, Traffic traffic);

    /**
     * The nanoseconds since any of this node's actors had bytes from that node, if live messages queue on this node's
     * links. Else it is {@link Long#MAX_VALUE}.
     */
    long silenceOnFullLink(String node);

    /**
     * Says that the actor is done with the byte fields of a message, the very object that it received. They are views of
     * one array, which may now be overwritten. Its other fields stay valid. A message that is never recycled is left to
     * the collector, and recycling one twice does nothing.
     */
    void recycle(Envelope message);

    /** Runs the task on the actor's thread, soon and in the order of the calls. */
    void execute(Runnable task);

    void schedule(long delayNanos, Runnable task);

    /** Says that a scheduled task has become needless, which may spare a wake-up. It may still run: see {@link Timer}. */
    default void unschedule(Runnable task) {}

    /** Runs the task again and again, with this delay before each run. */
    default void repeat(long periodNanos, Runnable task) {
        schedule(periodNanos, () -> {
            task.run();
            repeat(periodNanos, task);
        });
    }

    /** The share of the last second or so that the actor worked, with those that have to share its thread. */
    float busy();

    /** The share of a core that they used in the last few seconds. Unlike {@link #busy} it counts no waits. */
    default float cpu() {
        return busy();
    }

    /** The most threads that {@link #inParallel} may ever use. */
    default int cores() {
        return 1;
    }

    /** How many of those it should use now, given the node's other actors. To ask counts as being at work. */
    default int ownCores() {
        return cores();
    }

    /** How many threads should share work that would take one about so long. */
    default int threadsFor(long workNanos) {
        return cores() == 1 ? 1 : Helpers.threadsFor(workNanos, busy(), ownCores());
    }

    /**
     * Runs the jobs numbered from 0, on up to so many threads at once, and returns when all are done. The caller's
     * thread is number 0. Jobs must not use this {@code Env}, nor anything that another job changes.
     */
    default void inParallel(int jobs, int threads, Job job) {
        for (int number = 0; number < jobs; number++) {
            job.run(number, number % threads);
        }
    }

    /** The actor's own folder. */
    Disk disk();

    Notes notes();

    /** Returns a new lane, for blocking disk work that must not hold up the actor. */
    Lane newLane(String name);

    /** Returns a lane for long computations, whose jobs use no disk. */
    default Lane newAside(String name) {
        return newLane(name);
    }

    Meters meters();

    /** The same for all the node's actors. */
    NodeRoom room();

    /** The same for all the node's actors. It has risen to the level of a message before that is delivered. */
    default Level level() {
        return Level.unstored();
    }

    /** The same for all the node's actors. */
    default RoadMaps maps() {
        return new RoadMaps();
    }

    interface Job {
        void run(int number, int thread);
    }

    /** Runs jobs one after another, off the actor's thread. */
    interface Lane {
        /** For a caller that may block. */
        Lane AT_ONCE = (job, then) -> {
            job.run();
            then.run();
        };

        /** Runs {@code job}, and after it {@code then} on the actor's thread. A job that throws stops the node. */
        void submit(Runnable job, Runnable then);
    }
}
