package io.starling.cluster.env;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * After how long a silence each part takes another node to be gone. The cheaper a wrong guess is, the sooner it is made. Those that
 * keep results fresh all come before the {@linkplain Freshness promise} runs out.
 */
public final class Silences {
    /** A region host reads a shard from another copy. */
    public static final long FEED_NANOS = MILLISECONDS.toNanos(60);

    /** A voter stands for election, at the earliest. */
    public static final long ELECTION_NANOS = MILLISECONDS.toNanos(100);

    /** The cuts stop waiting for a node's word. By then it has turned to the witnesses, if it lives. */
    public static final long WORD_NANOS = MILLISECONDS.toNanos(180);

    /** The leader seals a gateway's log. The retries of its writes must still have time to apply. */
    public static final long SEAL_NANOS = MILLISECONDS.toNanos(280);

    /** A gateway gives a region host up. It is longer than a network pauses. */
    public static final long HOST_NANOS = MILLISECONDS.toNanos(400);

    /** A node that stands by hangs up on the callers that it has passed to a gateway, before their streams are too old. */
    public static final long PASSAGE_NANOS = MILLISECONDS.toNanos(420);

    /** The manager calls a member silent. */
    public static final long MEMBER_NANOS = MILLISECONDS.toNanos(600);

    /** A gateway without a majority refuses. It outlasts an election, and keeps the promise of a refusal within a second. */
    public static final long LEASE_NANOS = MILLISECONDS.toNanos(850);

    /** A node that no leader polls seeks another. */
    public static final long LEADER_NANOS = MILLISECONDS.toNanos(1_200);

    static {
        Freshness.checkRising(
                FEED_NANOS,
                ELECTION_NANOS,
                WORD_NANOS,
                SEAL_NANOS,
                HOST_NANOS,
                PASSAGE_NANOS,
                Freshness.PROMISED_NANOS,
                MEMBER_NANOS,
                LEASE_NANOS,
                LEADER_NANOS);
        Freshness.checkRising(SEAL_NANOS, Freshness.GRACE_NANOS);
    }

    private Silences() {}
}
