package io.starling.client.internal.writes;

import io.starling.client.internal.transport.Loop;

/** What a write is told that is given up unsent. The client sees only a backlog, so a cause that a gateway has named comes first. */
final class BacklogCause {
    private static final String OVERLOADED = "The cluster is overloaded, and had no room for the write in time";
    private static final String FULL_DISKS = "Writes wait for room on the disk";

    /** A gateway holds a write for 3 s before it says why. */
    private static final long KEPT_NANOS = 10_000 * Loop.MILLI;

    private String named = "";
    private long namedNanos;

    void onReason(String reason, long nowNanos) {
        if (reason.startsWith(FULL_DISKS)) {
            named = reason;
            namedNanos = nowNanos;
        }
    }

    String at(long nowNanos) {
        return named.isEmpty() || nowNanos - namedNanos > KEPT_NANOS ? OVERLOADED : named;
    }
}
