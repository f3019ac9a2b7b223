package io.starling.cluster.consensus;

import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Questions about rosters and claims. */
final class Rosters {
    /**
     * The low bits of a new seat's id are the leader's choice, and the others the node's. Messages repeat, and the
     * library cannot add an id that it has once removed, so one offer must be able to yield several ids.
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
        return Stream.concat(roster.getVotersList().stream(), roster.getLearnersList().stream())
                .toList();
    }

    static List<String> voterNames(Roster roster) {
        return roster.getVotersList().stream().map(Seat::getNode).toList();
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
