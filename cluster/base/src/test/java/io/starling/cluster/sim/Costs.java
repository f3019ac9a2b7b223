package io.starling.cluster.sim;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Envelope;

/** What work costs in a world whose steps take time. All times are those of one core at the usual speed. */
public interface Costs {
    /** A thread does bulk work in slices between its other tasks, and nothing waits for it. */
    record Work(long nanos, long bulkNanos) {
        public static final Work NONE = new Work(0, 0);
    }

    /** The work that a message makes at its two ends, and its size on the network. */
    record Price(Work sender, Work receiver, long bytes) {}

    Price of(Address from, Address to, Envelope message);

    /** What a thread pays to wake after it has slept for so long. */
    long wakeNanos(long sleptNanos);

    /** What a machine's network thread pays to send or receive this much. */
    long networkNanos(long packets, long bytes);

    /** How many times slower code is that has run for only so long. */
    double slowness(long ranNanos);
}
