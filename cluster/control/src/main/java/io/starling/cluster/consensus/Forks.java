package io.starling.cluster.consensus;

import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Standing;

/**
 * Recognises a second history, which a node that once was the only voter starts by leading from a disk of that time. It
 * cannot be seen until the two sides meet.
 */
final class Forks {
    private Forks() {}

    /**
     * Whether a sole voter runs on an old disk. Only its own log can change its roster, so none can be newer, but for one
     * that a lost partner left uncommitted in an earlier term.
     */
    static boolean isOutgrown(Roster own, Standing heard) {
        return heard.getClaim().getRoster().getIndex() > own.getIndex()
                && heard.getClaim().getTerm() >= own.getTerm();
    }

    /** Whether the sender leads from an old disk. In one history, what is committed later never has an older roster. */
    static boolean leadsFromOldDisk(Standing heard, Claim committed) {
        return heard.hasSettled()
                && !Rosters.behind(heard.getSettled(), committed)
                && heard.getSettled().getRoster().getIndex()
                        < committed.getRoster().getIndex();
    }
}
