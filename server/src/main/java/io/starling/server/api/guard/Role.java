package io.starling.server.api.guard;

/** What a token allows. An administrator can export and restore everything, so that role includes the others. */
public enum Role {
    READ,
    WRITE,
    ADMIN
}
