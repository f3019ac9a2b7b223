package io.starling.server.api.watch;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Stands between a reader's tokens, which may be any numbers in any order, and the gateway's, which rise from 1. */
final class Pings {
    /** To forget a ping only makes the pong older, which is safe. */
    private static final int MOST_UNANSWERED = 1024;

    private final ArrayDeque<Long> unanswered = new ArrayDeque<>();
    private long newest;
    private @Nullable Long pong;

    /** Returns the token for the gateway. */
    synchronized long ping(long token) {
        if (unanswered.size() == MOST_UNANSWERED) {
            unanswered.remove();
        }
        unanswered.add(token);
        return ++newest;
    }

    /** Returns the reader's token for the gateway's pong, or null until there is one. */
    synchronized @Nullable Long pong(long gatewayPong) {
        while (!unanswered.isEmpty() && newest - unanswered.size() < gatewayPong) {
            pong = unanswered.remove();
        }
        return pong;
    }
}
