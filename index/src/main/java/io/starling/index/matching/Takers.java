package io.starling.index.matching;

import io.starling.index.store.Slack;
import java.util.Arrays;

/** Which query last took each change on one thread, so that none takes a change twice. */
public final class Takers {
    public static final int REPEATED = -1;

    /** By change, that query's ticket above its hit's note. */
    private int[] takers = {};

    private final Slack slack = new Slack();

    /** Comes before the hits of each kind of query. */
    public void begin(int changes) {
        if (slack.isLasting(changes, takers.length) || takers.length <= changes) {
            takers = new int[2 * changes + 1];
        }
        Arrays.fill(takers, 0, changes, Tickets.IDLE);
    }

    /** Returns a hit's change, or {@link #REPEATED} if the query has taken that already. */
    public int take(Hits hits, int hit, int ticket) {
        int change = hits.change(hit);
        if (takers[change] >> Hits.NOTE_BITS == ticket) {
            return REPEATED;
        }
        takers[change] = ticket << Hits.NOTE_BITS | hits.note(hit);
        return change;
    }

    /** Whether the change is known to pass the filter of the query that took it last. */
    public boolean passes(int change) {
        return (takers[change] & Hits.PASSES) != 0;
    }
}
