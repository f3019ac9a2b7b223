package io.starling.index.matching;

import io.starling.index.store.Prefetch;
import java.util.Arrays;

/** For each ticket that covers bear: where its query's row is, and its newest hit. */
public final class Tickets {
    /** The row of a ticket that has been cancelled. */
    public static final int NO_ROW = 0;

    static final int IDLE = -1;

    private int[] words = {};

    /** Takes the hits for a ticket, from now until it is {@link #cancel}led. */
    public void accept(int ticket, int row) {
        if (ticket >= limit()) {
            words = Arrays.copyOf(words, 2 * (ticket + ticket / 2 + 2));
        }
        words[2 * ticket] = row;
        words[2 * ticket + 1] = IDLE;
    }

    /** A ticket that is not idle is never woken. */
    public void cancel(int ticket) {
        words[2 * ticket] = NO_ROW;
        words[2 * ticket + 1] = Hits.END;
    }

    public int row(int ticket) {
        return words[2 * ticket];
    }

    /** Brings it into the cache, if this many hits would meet a good part of its lines anyway. */
    public void fetchFor(int hits) {
        if (words.length <= 3 * Prefetch.INTS_PER_LINE * hits) {
            Prefetch.all(words, words.length);
        }
    }

    int limit() {
        return words.length / 2;
    }

    int newest(int ticket) {
        return words[2 * ticket + 1];
    }

    int swapNewest(int ticket, int hit) {
        int before = newest(ticket);
        words[2 * ticket + 1] = hit;
        return before;
    }
}
