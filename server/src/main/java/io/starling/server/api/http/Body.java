package io.starling.server.api.http;

import java.io.IOException;

/** Takes a request's body, on its exchange's lane. */
interface Body {
    void chunk(byte[] bytes) throws IOException;

    void end() throws IOException;

    /** No more has arrived for now, or something else has happened that the body may have waited for. */
    default void lull() throws IOException {}

    /** While this is false the body gets nothing, and soon the socket is not read. */
    default boolean hungry() {
        return true;
    }
}
