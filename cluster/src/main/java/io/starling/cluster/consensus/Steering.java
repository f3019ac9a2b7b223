package io.starling.cluster.consensus;

import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.RosterChange.Mode;
import io.starling.cluster.wire.Seat;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Chooses a leader's next step towards the wanted voters. It lasts for one term. */
final class Steering {
    private static final int MAX_LEARNERS = 2;

    /** How a member keeps up with the leader, from best to worst. */
    enum Health {
        CURRENT,
        CATCHING_UP,
        SILENT
    }

    record Step(Mode mode, Seat seat) {}

    private final Seat self;
    private final Function<Seat, Health> health;
    private final Map<String, Seat> offers = new TreeMap<>();
    private List<String> wanted;

    Steering(Seat self, List<String> wanted, Function<Seat, Health> health) {
        this.wanted = wanted;
        this.self = self;
        this.health = health;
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
        if (wanted.contains(self.getNode())) {
            return Optional.empty();
        }
        return roster.getVotersList().stream()
                .filter(voter -> isWanted(voter) && health.apply(voter) == Health.CURRENT)
                .findFirst();
    }

    Optional<Step> next(Roster roster) {
        if (wanted.isEmpty()) {
            return Optional.empty();
        }
        List<Seat> everyone = Rosters.everyone(roster);
        offers.values().removeIf(offer -> Rosters.madeFrom(roster, offer).isPresent());
        Seat ready = null;
        for (Seat learner : roster.getLearnersList()) {
            if (!isWanted(learner) || health.apply(learner) == Health.SILENT) {
                return Optional.of(new Step(Mode.REMOVE, learner));
            } else if (health.apply(learner) == Health.CURRENT) {
                ready = learner;
            }
        }
        Optional<Seat> leaving = roster.getVotersList().stream()
                .filter(voter -> shouldGo(voter, roster) && majorityRemains(roster, voter))
                .max(Comparator.comparing(health));
        if (leaving.isPresent()) {
            return Optional.of(new Step(Mode.REMOVE, leaving.get()));
        }
        if (ready != null) {
            return Optional.of(new Step(Mode.PROMOTE, ready));
        }
        return offers.values().stream()
                .filter(offer -> roster.getLearnersCount() < MAX_LEARNERS)
                .filter(offer ->
                        everyone.stream().noneMatch(seat -> seat.getNode().equals(offer.getNode())))
                .findFirst()
                .map(offer -> new Step(Mode.ADD_LEARNER, offer));
    }

    /**
     * A voter goes only after its replacement has been promoted, even a silent one: it may come back, and the two that
     * would be left without it could not outlive a bad disk. A seat that its node has lost is that bad disk already.
     */
    private boolean shouldGo(Seat voter, Roster roster) {
        if (voter.equals(self)) {
            return false;
        } else if (isWanted(voter)) {
            return health.apply(voter) != Health.CURRENT && offers.containsKey(voter.getNode());
        }
        return roster.getVotersCount() > wanted.size();
    }

    private boolean majorityRemains(Roster roster, Seat leaving) {
        long current = roster.getVotersList().stream()
                .filter(voter -> !voter.equals(leaving) && health.apply(voter) == Health.CURRENT)
                .count();
        return 2 * current > roster.getVotersCount() - 1;
    }

    private boolean isWanted(Seat seat) {
        return wanted.contains(seat.getNode());
    }
}
