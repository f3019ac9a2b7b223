package io.starling.cluster.port;

import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;

/**
 * Whether a request may also have been sent to another node, unknown to its caller. This node then cannot say that its
 * writes never apply.
 */
public enum Copies {
    /** The caller has said that there is no other copy. */
    NONE,

    /** A proxy is on the way, or may be. */
    ALL;

    /** What may be told of this node's result for a fence or forwarder. */
    public FenceResult allowFor(FenceResult own) {
        return this != NONE && own.getOutcome() == Outcome.REFUSED
                ? own.toBuilder().setOutcome(Outcome.UNKNOWN).build()
                : own;
    }
}
