package io.starling.server.api.exchange;

import io.starling.server.api.guard.Workers;

/**
 * Counts one body's bad lines, which are cheap to send and slow to read. Only a few bodies with many are read at a time,
 * or their threads would starve the node's others. The rest are refused, since their callers may be gone before a turn came.
 */
public final class BadLines {
    private static final int BETWEEN_LOOKS = 256;
    private static final int MANY_ONE_IN = 10;

    private final Workers workers;
    private long lines;
    private long bad;
    private boolean hasTurn;

    public BadLines(Workers workers) {
        this.workers = workers;
    }

    /** Throws a {@link Refusal} if the body needs a turn, and none is free. */
    public void count(boolean isBad) {
        lines++;
        if (isBad && ++bad % BETWEEN_LOOKS == 0 && MANY_ONE_IN * bad > lines && !hasTurn) {
            hasTurn = workers.turnsForBadLines.tryAcquire();
            if (!hasTurn) {
                throw Refusal.unavailable("this node is at its limit of " + Workers.BAD_BODIES
                        + " bodies with many invalid lines; send a few lines to see their errors");
            }
            Workers.endTurn(); // A chunk of them takes too long for an ordinary turn.
        }
    }

    /** Call it whenever reading pauses. */
    public void endTurn() {
        if (hasTurn) {
            hasTurn = false;
            workers.turnsForBadLines.release();
        }
    }
}
