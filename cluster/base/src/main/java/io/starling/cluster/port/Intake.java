package io.starling.cluster.port;

/** The sockets and queues through which writes come to {@link WritePort#write}. */
public interface Intake {
    /**
     * A time, by {@link WritePort#nanos}, before which every live write that reached this machine has been handed over or
     * is bound to be refused. It never goes back. Any thread may ask, and never waits.
     *
     * <p>A thread that sleeps cannot vouch for its sockets, so asking also wakes those. On a quiet gateway the answer is
     * therefore about as old as the question before it.
     */
    long handedNanos();

    /** How far that is kept back for writes that may be on their way from a node that stands by. This node is no slower for it. */
    default long allowanceNanos() {
        return 0;
    }

    /** Nothing that is handed over from now on leaves the gateway before this time, so it need not be hurried. */
    default void expectBeat(long nanos) {}

    /** Whether it has any connection. Any thread may ask. */
    default boolean hasCallers() {
        return false;
    }

    /** Runs the task, which must not wait, whenever it has got further connections. */
    default void whenCalled(Runnable task) {}
}
