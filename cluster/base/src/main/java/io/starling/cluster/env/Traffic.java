package io.starling.cluster.env;

/** Why a message is sent, which decides what it may overtake. */
public enum Traffic {
    /** A small acknowledgement, grant or heartbeat. It waits for nothing. */
    URGENT,
    /** Writes, feeds, results and all else that a client waits for. */
    LIVE,
    /** Live traffic that was sent before, here or elsewhere. It keeps its order with that, and is only counted apart. */
    REPEAT,
    /** It gets what the links of both nodes have to spare, and a trickle if that is nothing. */
    REPAIR;

    /** The traffic in whose queue this waits. */
    public Traffic precedence() {
        return this == REPEAT ? LIVE : this;
    }
}
