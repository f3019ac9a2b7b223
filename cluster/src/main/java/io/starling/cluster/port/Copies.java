package io.starling.cluster.port;

import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;

/**
 * Which writes of a request may also have been sent to another node, unknown to their caller. This node cannot say of those
 * that they never apply.
 */
public enum Copies {
    /** The caller has said that there is no other copy. */
    NONE,

    /** Nobody has said anything. A mark's caller acts on a refusal, by claiming another object, so it gets the doubt. */
    MARKS,

    /** A proxy is on the way. */
    ALL;

    /** What may be told of this node's result for a fence or forwarder. Those get the doubt as marks do. */
    public FenceResult allowFor(FenceResult own) {
        return this != NONE && own.getOutcome() == Outcome.REFUSED
                ? own.toBuilder().setOutcome(Outcome.UNKNOWN).build()
                : own;
    }
}
