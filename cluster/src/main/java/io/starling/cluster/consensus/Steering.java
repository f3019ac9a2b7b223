package io.starling.cluster.consensus;

import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next step towards the wanted voters. It lasts for one term.
 *
 * <p>While there is no step to take it runs no lambda, since linking one holds up a new leader for milliseconds.
 */
final class Steering {
    private static final int MAX_LEARNERS = 2;

    /** How a member keeps up with the leader, from best to worst. */
    enum Health {
        CURRENT,
        CATCHING_UP,
        SILENT
    }

    private final Seat self;
    private final Replication replication;
    private final Map<String, Seat> offers = new TreeMap<>();
    private List<String> wanted;

    Steering(Seat self, List<String> wanted, Replication replication) {
        this.wanted = wanted;
        this.self = self;
        this.replication = replication;
    }

    /** Returns whether that is news. */
    boolean want(List<String> nodes) {
        if (wanted.equals(nodes)) {
            return false;
        }
        wanted = List.copyOf(nodes);
        offers.keySet().retainAll(wanted);
        return true;
    }

    List<String> wanted() {
        return wanted;
    }

    /** A node that had no seat when it heard of the present roster offers to take this one. */
    void onOffer(Seat offer) {
        if (wanted.contains(offer.getNode())) {
            offers.put(offer.getNode(), offer);
        }
    }

    /** The voter to which an unwanted leader can hand over. */
    Optional<Seat> successor(Roster roster) {
        for (Seat voter : roster.getVotersList()) {
            if (!isWanted(self) && isWanted(voter) && replication.health(voter) == Health.CURRENT) {
                return Optional.of(voter);
            }
        }
        return Optional.empty();
    }

    /** The roster after the next step, which adds, promotes or removes one seat. */
    Optional<Roster.Builder> next(Roster roster) {
        if (wanted.isEmpty()) {
            return Optional.empty();
        }
        Seat ready = null;
        for (Seat learner : roster.getLearnersList()) {
            if (!isWanted(learner) || replication.health(learner) == Health.SILENT) {
                return Optional.of(without(roster, learner));
            } else if (replication.health(learner) == Health.CURRENT) {
                ready = learner;
            }
        }
        Seat leaving = null;
        for (Seat voter : roster.getVotersList()) {
            if (shouldGo(voter, roster) && majorityRemains(roster, voter) && isWorse(voter, leaving)) {
                leaving = voter;
            }
        }
        if (leaving != null) {
            return Optional.of(without(roster, leaving));
        } else if (ready != null) {
            return Optional.of(without(roster, ready).addVoters(ready));
        }
        for (Seat offer : offers.values()) {
            if (roster.getLearnersCount() < MAX_LEARNERS
                    && Rosters.everyone(roster).stream()
                            .noneMatch(seat -> seat.getNode().equals(offer.getNode()))) {
                offers.remove(offer.getNode());
                return Optional.of(roster.toBuilder().addLearners(offer));
            }
        }
        return Optional.empty();
    }

    private static Roster.Builder without(Roster roster, Seat seat) {
        var rest = Roster.newBuilder();
        roster.getVotersList().stream().filter(voter -> !voter.equals(seat)).forEach(rest::addVoters);
        roster.getLearnersList().stream()
                .filter(learner -> !learner.equals(seat))
                .forEach(rest::addLearners);
        return rest;
    }

    private boolean isWorse(Seat seat, @Nullable Seat other) {
        return other == null || replication.health(seat).compareTo(replication.health(other)) > 0;
    }

    /**
     * A voter goes only after its replacement has been promoted, even a silent one: it may come back, and the two that
     * would be left without it could not outlive a bad disk. A seat that its node has lost is that bad disk already.
     */
    private boolean shouldGo(Seat voter, Roster roster) {
        if (voter.equals(self)) {
            return false;
        } else if (isWanted(voter)) {
            return replication.health(voter) != Health.CURRENT && offers.containsKey(voter.getNode());
        }
        return roster.getVotersCount() > wanted.size();
    }

    private boolean majorityRemains(Roster roster, Seat leaving) {
        long current = roster.getVotersList().stream()
                .filter(voter -> !voter.equals(leaving) && replication.health(voter) == Health.CURRENT)
                .count();
        return 2 * current > roster.getVotersCount() - 1;
    }

    private boolean isWanted(Seat seat) {
        return wanted.contains(seat.getNode());
    }
}
