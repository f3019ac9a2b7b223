package io.starling.cluster.port;

/**
 * Why a node wants no callers.
 *
 * @param reason the cause in words, for the caller
 * @param sinceNanos since when the node has been unready without a break, on the clock of {@link WritePort#nanos}
 */
public record Unready(Cause cause, String reason, long sinceNanos) {
    /** Where several hold, the first is given. */
    public enum Cause {
        /** It is about to stop. It still answers the callers that it has. */
        DRAINING,
        /** It is no gateway for now. */
        STANDING_BY,
        /** It has yet to hear from a leader. */
        JOINING,
        /** No node can serve, although the cluster has a majority. */
        OUTAGE,
        NO_MAJORITY,
        /** It hears the leader, but reaches too few of the others or is far behind them. */
        CUT_OFF
    }
}
