package io.starling.server.api.guard;

/** What a token allows. An administrator can export and restore everything, so that role includes the others. */
public enum Role {
    /** Every token has it, since any client finds the other gateways in the status. */
    STATUS,
    READ,
    WRITE,
    ADMIN,
    /** Sees the status and the metrics of the whole cluster, with all its spaces. */
    MONITOR,
    /** An administrator whose token names no space. It may choose any, and manages the spaces and the nodes. */
    OPERATOR
}
