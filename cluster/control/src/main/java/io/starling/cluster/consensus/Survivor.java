package io.starling.cluster.consensus;

import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;

/**
 * Finds out whether one of two voters may go on alone, since the other's node has lost its seat. No election could ever
 * end, and yet this log has all that the two committed, unless it is {@linkplain Freshness an old one}.
 *
 * <p>The lost seat may also have committed with a <i>witness</i>: a learner that it promoted, or a voter of the roster
 * before, if this one may never have been committed. Those are asked only once the loss is known, so that their answers
 * cover all that the lost seat did. One that is ahead can be elected in the usual way.
 *
 * <p>It lasts for one term and one roster, while no leader is heard.
 */
final class Survivor {
    private final RaftFile file;
    private final Roster roster;
    private final int term;
    private final Seat partner;
    private final long partnerProbe;
    private final long witnessProbe;
    private final List<Seat> witnesses = new ArrayList<>();

    private boolean partnerLost;
    private int newestTerm;

    /** @param committed an index that is known to be committed, and no older than the snapshot */
    Survivor(RaftFile file, Seat self, long committed, RandomGenerator random) {
        this.file = file;
        roster = file.roster();
        term = file.term();
        partner = roster.getVoters(roster.getVoters(0).equals(self) ? 1 : 0);
        partnerProbe = random.nextLong() | 1;
        witnessProbe = random.nextLong() | 1;
        witnesses.addAll(roster.getLearnersList());
        if (roster.getIndex() > committed) {
            witnesses.addAll(file.rosterAt(roster.getIndex() - 1).getVotersList());
        }
        witnesses.removeAll(roster.getVotersList());
    }

    static boolean isOneOfTwo(Seat self, Roster roster) {
        return roster.getVotersCount() == 2 && roster.getVotersList().contains(self);
    }

    boolean isCurrent() {
        return file.term() == term && file.roster().equals(roster);
    }

    /** The nodes that have yet to answer {@link #probe}. */
    List<String> awaited() {
        return partnerLost ? witnesses.stream().map(Seat::getNode).toList() : List.of(partner.getNode());
    }

    long probe() {
        return partnerLost ? witnessProbe : partnerProbe;
    }

    /** Takes a standing from the same group, or from a node that knows of none. */
    void onStanding(String from, Standing heard) {
        if (heard.getEcho() != probe() || Rosters.behind(file.last(), heard.getClaim())) {
            return;
        }
        newestTerm = Math.max(newestTerm, heard.getTerm());
        if (partnerLost) {
            // A former voter with neither its seat nor news of its removal is a second bad disk, and proves nothing.
            // A learner may never have taken its seat.
            witnesses.removeIf(seat -> seat.getNode().equals(from)
                    && (seat.getId() == heard.getSeat()
                            || heard.getClaim().getIndex() > 0
                            || roster.getLearnersList().contains(seat)));
        } else {
            partnerLost = from.equals(partner.getNode()) && heard.getSeat() != partner.getId();
        }
    }

    /** Once this voter may go on alone: the newest term that the others were in. */
    OptionalInt verdict() {
        return partnerLost && witnesses.isEmpty() ? OptionalInt.of(newestTerm) : OptionalInt.empty();
    }
}
