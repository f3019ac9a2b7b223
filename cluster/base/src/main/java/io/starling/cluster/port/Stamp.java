package io.starling.cluster.port;

import java.util.concurrent.TimeUnit;

/**
 * What a sender says of one attempt, on the clock that the cluster's replies give. Either time is 0 if it was not given.
 *
 * @param deadlineMs when the sender gives the attempt up
 */
public record Stamp(long sentMs, long deadlineMs) {
    public static final Stamp NONE = new Stamp(0, 0);

    /** Its sender stamps its attempts, but no reply has told it the time yet. */
    public static final Stamp UNTIMED = new Stamp(-1, 0);

    /** Whether its sender has given it up at this age. An age of 0 is not known. */
    public boolean isGivenUp(long ageNanos) {
        return deadlineMs > 0 && ageNanos > Math.max(0, TimeUnit.MILLISECONDS.toNanos(deadlineMs - sentMs));
    }
}
