package io.starling.server.api.intake;

import java.util.OptionalLong;

/** A place in which live writes may wait from one turn of a loop to the next. */
public interface Backlog {
    /**
     * Called on the loop after each poll that has shown all its sockets, once those have been read.
     *
     * @param polledNanos when that poll began
     * @return the earliest arrival of what still waits here, or empty if the loop need not ask again
     */
    OptionalLong waitingSince(long polledNanos);
}
