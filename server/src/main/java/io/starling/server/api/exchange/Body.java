package io.starling.server.api.exchange;

import io.starling.cluster.port.Arrival;
import io.starling.server.api.guard.Budget;
import java.io.IOException;
import java.util.Optional;

/** Takes a request's body, on its exchange's lane. */
public interface Body {
    /** Says how the next chunk or the end came, if the body holds writes. */
    default void arriving(Arrival arrival) {}

    void chunk(byte[] bytes) throws IOException;

    void end() throws IOException;

    /** Comes in place of the rest of a body of writes. It answers those that it has taken, and then gives this reason. */
    default void stop(String reason) {}

    /** The start of a line of live writes whose rest has not come. */
    default byte[] begunLine() {
        return new byte[0];
    }

    /** Why a body of writes wants to be stopped, or empty. */
    default Optional<String> deadEnd() {
        return Optional.empty();
    }

    /** What it has taken and must still work through. With little of that, it runs on the event loop. */
    long begunBytes();

    /** Since when it has held the start of a line whose rest has not come, or {@link Budget#NOT_WAITING}. */
    default long begunNanos() {
        return Budget.NOT_WAITING;
    }

    /** No more has arrived for now, or something else has happened that the body may have waited for. */
    default void lull() throws IOException {}

    /** While this is false the body gets nothing, and soon the socket is not read. */
    default boolean hungry() {
        return true;
    }
}
