package io.starling.cluster.consensus;

import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.RaftIdentity;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Standing;

/**
 * Recognises a second history. Seeds can start one by founding again on empty disks, and a node that once was the whole
 * cluster by leading alone from a disk of that time. Neither can be seen until the two sides meet.
 */
final class Forks {
    private Forks() {}

    /** Whether the sender is of a grown group that this node founded before the one in which it is now alone. */
    static boolean foundedTwice(String self, Claim own, Standing heard) {
        return isAlone(self, own.getRoster())
                && isAlone(self, heard.getFounders())
                && !isAlone(self, heard.getClaim().getRoster());
    }

    /**
     * Whether the sender leads a group that the same seeds founded before this node's. All seeds were empty at each
     * founding, so one that still has its folder from this founding has had no part in a later one. A stray node of a
     * group that no longer runs is no reason to stop. Nor is a group that rests on its founders' seats: it cannot have
     * run while those were empty, so it is only back on old folders.
     */
    static boolean foundedAgain(RaftIdentity own, Standing heard) {
        return isFounder(own)
                && heard.hasSettled()
                && !Rosters.isMajority(
                        heard.getFounders().getVotersList(), heard.getSettled().getRoster())
                && Rosters.voterNames(own.getFounders()).equals(Rosters.voterNames(heard.getFounders()));
    }

    /** A folder may come back after the seeds have founded another group, and that one is then the second. */
    static boolean foundedEarlier(RaftIdentity own, Standing heard) {
        return own.getFounders().getFoundedMicros() < heard.getFounders().getFoundedMicros();
    }

    static boolean isFounder(RaftIdentity own) {
        return own.getFounder()
                || own.getFounders().getVotersList().stream().anyMatch(seat -> seat.getId() == own.getSeat());
    }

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

    static boolean isAlone(String node, Roster roster) {
        return roster.getVotersCount() == 1 && roster.getVoters(0).getNode().equals(node);
    }
}
