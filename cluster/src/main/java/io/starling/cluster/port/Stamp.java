package io.starling.cluster.port;

/**
 * What a sender says of one attempt, on the clock that the cluster's replies give. Either time is 0 if it was not given.
 *
 * @param deadlineMs when the sender gives the attempt up
 */
public record Stamp(long sentMs, long deadlineMs) {
    public static final Stamp NONE = new Stamp(0, 0);
}
