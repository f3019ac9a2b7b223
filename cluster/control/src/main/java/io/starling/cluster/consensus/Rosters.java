package io.starling.cluster.consensus;

import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Questions about rosters and claims. */
final class Rosters {
    /**
     * The low bits of a new seat's id are the leader's choice, and the others the node's. Messages repeat, and late
     * news of a removal must not cost a node the seat that it has since been given, so one offer yields several ids.
     */
    private static final long LEADERS_BITS = (1L << 24) - 1;

    private Rosters() {}

    static Seat seatFor(String node, long offer, long random) {
        return seat(node, (offer & ~LEADERS_BITS) | (random & LEADERS_BITS) | 1);
    }

    /** The seat that was made from this offer. */
    static Optional<Seat> madeFrom(Roster roster, Seat offer) {
        return everyone(roster).stream()
                .filter(seat -> seat.getNode().equals(offer.getNode()))
                .filter(seat -> ((seat.getId() ^ offer.getId()) & ~LEADERS_BITS) == 0)
                .findFirst();
    }

    static Seat seat(String node, long id) {
        return Seat.newBuilder().setNode(node).setId(id).build();
    }

    static boolean seats(Roster roster, Seat seat) {
        return roster.getVotersList().contains(seat) || roster.getLearnersList().contains(seat);
    }

    static List<Seat> everyone(Roster roster) {
        List<Seat> seats = new ArrayList<>(roster.getVotersList());
        seats.addAll(roster.getLearnersList());
        return seats;
    }

    static List<String> voterNames(Roster roster) {
        return roster.getVotersList().stream().map(Seat::getNode).toList();
    }

    static boolean isMajority(List<Seat> seats, Roster roster) {
        int count = 0;
        for (Seat voter : roster.getVotersList()) {
            count += seats.contains(voter) ? 1 : 0;
        }
        return 2 * count > roster.getVotersCount();
    }

    /** Whether a log that ends with this entry is older than the claim, by Raft's rule for elections. */
    static boolean behind(int term, long index, Claim claim) {
        return term != claim.getTerm() ? term < claim.getTerm() : index < claim.getIndex();
    }

    static boolean behind(Claim one, Claim other) {
        return behind(one.getTerm(), one.getIndex(), other);
    }

    static Claim newer(Claim one, Claim other) {
        return behind(one, other) ? other : one;
    }
}
