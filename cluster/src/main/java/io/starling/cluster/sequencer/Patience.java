package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How timers stretch in a cluster that is large, or whose hosts are fed seldom because they share few cores.
 *
 * @param feedMicros the time between feeds, or 0 for every cut
 */
record Patience(int members, long feedMicros) {
    private static final long LEAST_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);
    private static final long TIMEOUT_NANOS_PER_MEMBER = MICROSECONDS.toNanos(600);
    private static final int HEARTBEATS = 5;
    private static final int TIMEOUT_FEEDS = 10;
    private static final int FEW = 16;
    private static final int CROWD = 32;
    private static final int MEMBERS_PER_EXTRA_PERIOD = 400;
    private static final long FEED_MICROS_PER_EXTRA_PERIOD = 50_000;

    /** Whether the hosts queue for a few cores, so that their lateness and measured time say little about them. */
    boolean crowded() {
        return feedMicros != 0;
    }

    /** Whether a change that every member must hear of is felt by the queries. */
    boolean isLarge() {
        return members > CROWD;
    }

    /** How much longer than most members a gateway, a ledger node or a relay may be silent, since others wait for it. */
    long centralTimeoutNanos() {
        return crowded() ? timeoutNanos() : LEAST_TIMEOUT_NANOS;
    }

    /** The silence after which a member is removed. */
    long timeoutNanos() {
        return LEAST_TIMEOUT_NANOS
                + TIMEOUT_NANOS_PER_MEMBER * members
                + TIMEOUT_FEEDS * MICROSECONDS.toNanos(queueMicros());
    }

    long heartbeatNanos() {
        return timeoutNanos() / HEARTBEATS;
    }

    /** A relay has little to report, but its silence must be told from a pause as soon as a gateway's. */
    long relayHeartbeatNanos() {
        return centralTimeoutNanos() / HEARTBEATS;
    }

    /** How many times their usual time the routine timers take. */
    int periods() {
        return 1 + extraPeriods();
    }

    /** How many periods longer than usual the hosts' routine timers run. */
    int extraPeriods() {
        return (int) Math.max(members / MEMBERS_PER_EXTRA_PERIOD, queueMicros() / FEED_MICROS_PER_EXTRA_PERIOD);
    }

    /** How long a node may wait for a core. A crowd needs all of the time between feeds, and a few nodes none of it. */
    private long queueMicros() {
        return feedMicros * Math.max(0, Math.min(CROWD, members) - FEW) / (CROWD - FEW);
    }
}
