package io.starling.server.api.guard;

/** What a token allows. An administrator can export and restore everything, so that role includes the others. */
public enum Role {
    /** Every token has it, since any client finds the other gateways in the status. */
    STATUS,
    READ,
    WRITE,
    ADMIN
}
