package io.starling.cluster.consensus;

import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next step towards the wanted voters, and its heir. It lasts for one term, from the first commit on.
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
    private final RaftFile file;
    private final Replication replication;
    private final Consensus.Machine machine;
    private final Map<String, Seat> offers = new TreeMap<>();
    private List<String> wanted;
    /** The last entry of the log when they became the wanted ones. */
    private long wantedIndex;

    Steering(Seat self, RaftFile file, Replication replication, Consensus.Machine machine) {
        this.wanted = Rosters.voterNames(file.roster());
        this.self = self;
        this.file = file;
        this.replication = replication;
        this.machine = machine;
    }

    /** Returns whether that is news. */
    boolean want(List<String> nodes) {
        if (wanted.equals(nodes)) {
            return false;
        }
        wanted = List.copyOf(nodes);
        wantedIndex = file.lastIndex();
        offers.keySet().retainAll(wanted);
        return true;
    }

    List<String> wanted() {
        return wanted;
    }

    /** Whether no change of roster is under way. */
    boolean isSettled() {
        return file.roster().getIndex() <= replication.committed();
    }

    /** The voters that are not up to date, and the nodes whose wanted vote or whose removal is not committed. */
    List<String> lagging() {
        Set<String> lagging = new TreeSet<>(wanted);
        lagging.addAll(Rosters.voterNames(file.roster()));
        List<Seat> committedVoters = file.rosterAt(replication.committed()).getVotersList();
        for (Seat voter : committedVoters) {
            lagging.add(voter.getNode());
        }
        for (Seat voter : file.roster().getVotersList()) {
            if (committedVoters.contains(voter) && replication.health(voter) == Health.CURRENT) {
                lagging.remove(voter.getNode());
            }
        }
        return List.copyOf(lagging);
    }

    /** An offer that answers an older roster says nothing of the seat that its node may have taken since. */
    void onOffer(Seat offer, long rosterIndex) {
        if (isWanted(offer) && rosterIndex == file.roster().getIndex()) {
            offers.put(offer.getNode(), offer);
        }
    }

    /** The voter that should lead in place of a leader that is unwanted. */
    Optional<Seat> heir() {
        for (Seat voter : file.roster().getVotersList()) {
            if (!isWanted(self) && isWanted(voter) && mayInherit(voter)) {
                return Optional.of(voter);
            }
        }
        return Optional.empty();
    }

    boolean mayInherit(Seat voter) {
        return isSettled() && !voter.equals(self) && replication.health(voter) == Health.CURRENT;
    }

    /**
     * The roster after the next step, which adds, promotes or removes one seat. Any majority of it overlaps any of the
     * present roster, so the next step waits until this one is committed.
     */
    Optional<Roster.Builder> next() {
        Roster roster = file.roster();
        if (wanted.isEmpty() || !isSettled()) {
            return Optional.empty();
        }
        Seat ready = null;
        for (Seat learner : roster.getLearnersList()) {
            if (!isWanted(learner) || replication.health(learner) == Health.SILENT || !mayPromote(roster, learner)) {
                return Optional.of(without(roster, learner));
            } else if (replication.health(learner) == Health.CURRENT) {
                ready = learner;
            }
        }
        Seat leaving = null;
        for (Seat voter : roster.getVotersList()) {
            if (shouldGo(voter, roster)
                    && majorityRemains(roster, voter)
                    && isWorse(voter, leaving)
                    && isAllowed(roster, without(roster, voter))) {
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
                    && mayPromote(roster, offer)
                    && Rosters.everyone(roster).stream()
                            .noneMatch(seat -> seat.getNode().equals(offer.getNode()))) {
                offers.remove(offer.getNode());
                return Optional.of(roster.toBuilder().addLearners(offer));
            }
        }
        return Optional.empty();
    }

    /** A learner that could not be promoted now would only keep out one that can. */
    private boolean mayPromote(Roster roster, Seat seat) {
        return isAllowed(roster, roster.toBuilder().addVoters(seat));
    }

    private boolean isAllowed(Roster roster, Roster.Builder next) {
        return machine.allowsVoters(Rosters.voterNames(roster), Rosters.voterNames(next.build()));
    }

    private static Roster.Builder without(Roster roster, Seat seat) {
        var rest = Roster.newBuilder();
        roster.getVotersList().stream().filter(voter -> !voter.equals(seat)).forEach(rest::addVoters);
        roster.getLearnersList().stream()
                .filter(learner -> !learner.equals(seat))
                .forEach(rest::addLearners);
        return rest.setOutlived(rest.getVotersCount() == 1 && (roster.getOutlived() || roster.getVotersCount() > 1));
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

    /** Two that are left need each other, so neither may have stopped unnoticed before the change was asked for. */
    private boolean majorityRemains(Roster roster, Seat leaving) {
        long current = roster.getVotersList().stream()
                .filter(voter -> !voter.equals(leaving) && replication.health(voter) == Health.CURRENT)
                .filter(voter ->
                        roster.getVotersCount() != 3 || isWanted(leaving) || replication.hasStored(voter, wantedIndex))
                .count();
        return 2 * current > roster.getVotersCount() - 1;
    }

    private boolean isWanted(Seat seat) {
        return wanted.contains(seat.getNode());
    }
}
