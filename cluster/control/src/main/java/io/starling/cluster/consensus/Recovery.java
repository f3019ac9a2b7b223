package io.starling.cluster.consensus;

import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.Farewell;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Standing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * A restarted member's comparison of logs. Its disk may have been rolled back, so it may have forgotten votes and
 * acknowledgements. It stays out of Raft until it has heard from enough voters that every quorum includes two of
 * them, itself counted. One bad disk can then hide nothing, and a voter that answers with an empty disk is that one.
 * Fewer are enough if they show that the disk is as its {@link Leaving} left it.
 *
 * <p>The comparison goes on beside Raft for as long as it may lower the member's {@link Floor}.
 */
final class Recovery {
    private final String self;
    private final Farewell farewell;
    private final Map<String, Standing> answers = new TreeMap<>();
    private final Map<String, Claim> claims = new TreeMap<>();
    private final Map<String, List<String>> maybeRemoved = new TreeMap<>();
    private int term;
    /** The term that probes ask for, or 0. */
    private int fence;

    private Floor floor = Floor.NONE;

    Recovery(String self, Claim own, List<String> ownMaybeRemoved, int term, Farewell farewell) {
        this.self = self;
        this.farewell = farewell;
        claims.put(self, own);
        maybeRemoved.put(self, ownMaybeRemoved);
        this.term = term;
    }

    /** Takes a standing from the same group, or from a node that knows of none. */
    void onStanding(String from, Standing standing, boolean answersProbe) {
        term = Math.max(term, standing.getTerm());
        if (answersProbe || !Rosters.behind(standing.getClaim(), claims.getOrDefault(from, standing.getClaim()))) {
            maybeRemoved.put(from, standing.getMaybeRemovedList());
        }
        if (answersProbe) {
            answers.put(from, standing);
            // A claim that shrinks shows the one bad disk. To keep waiting for what it lost would stall for ever.
            claims.put(from, standing.getClaim());
        } else {
            claims.merge(from, standing.getClaim(), Rosters::newer);
        }
    }

    Claim newest() {
        // An empty log is no newer than none, but its roster still says who must answer.
        return claims.values().stream()
                .filter(claim -> claim.getRoster().getVotersCount() > 0)
                .reduce(Rosters::newer)
                .orElse(Claim.getDefaultInstance());
    }

    /** The member may have followed a leader of any term up to this. */
    int term() {
        return term;
    }

    /** Asks every node whose answer may count. */
    void probe(Local local, Standing.Builder standing) {
        Set<String> asked = new TreeSet<>(local.seeds);
        Rosters.everyone(newest().getRoster()).forEach(seat -> asked.add(seat.getNode()));
        asked.addAll(mayStillBeThird());
        local.send(asked, standing.setProbe(local.env.incarnation()).setFence(fence));
    }

    boolean heardFromAll(List<String> nodes) {
        return answered(nodes, 0) == nodes.size();
    }

    /** Returns the member's floor, if enough voters have answered. It may raise a fence. */
    Optional<Floor> conclude() {
        if (isFirstLifeSinceFarewell()) {
            floor = new Floor(newest(), Math.max(term, farewell.getSpentTerm()));
            return Optional.of(lowerFloor());
        }
        List<String> voters = Rosters.voterNames(newest().getRoster());
        int needed = Consensus.neededForRestart(voters.size());
        int heard = answered(voters, 0);
        if (voters.isEmpty()
                || heard < needed
                || !heardFromAll(mayBeThird(newest().getRoster()))
                || !heardFromAll(mayStillBeThird())) {
            return Optional.empty();
        }
        if (heard < voters.size() && !leaderAnswered(Standing::getLeads)) {
            // An unheard leader may still count a forgotten acknowledgement towards a commit. Once the voters who
            // answer have left its term, it can commit nothing that their answers do not show.
            fence = fence == 0 ? term + 1 : fence;
            if (answered(voters, fence) < needed) {
                return Optional.empty();
            }
        }
        // An unheard candidate may hold a forgotten vote. It canvassed first, so it is one term ahead at most.
        floor = new Floor(newest(), term + 1);
        return Optional.of(lowerFloor());
    }

    /** After a change of voters, another life might have needed none of those that gave the receipts. */
    private boolean isFirstLifeSinceFarewell() {
        return farewell.getReceiptsCount() > 0
                && farewell.getLog().getRoster().equals(newest().getRoster())
                && farewell.getReceiptsMap().entrySet().stream()
                        .allMatch(given -> given.getValue()
                                == answers.getOrDefault(given.getKey(), Standing.getDefaultInstance())
                                        .getReceipt()
                                        .getPrevious());
    }

    /** Either of two voters can promote a learner and commit with that one, while the other knows nothing of it. */
    private static List<String> mayBeThird(Roster roster) {
        return roster.getVotersCount() == 2
                ? roster.getLearnersList().stream().map(Seat::getNode).toList()
                : List.of();
    }

    /** A removal that only one of the two has may have been overruled, by the other and the voter that it removes. */
    private List<String> mayStillBeThird() {
        Roster roster = newest().getRoster();
        List<String> holders = Rosters.voterNames(roster).stream()
                .filter(voter -> claims.containsKey(voter)
                        && claims.get(voter).getRoster().equals(roster))
                .toList();
        return holders.size() == 1 ? maybeRemoved.getOrDefault(holders.get(0), List.of()) : List.of();
    }

    /** Returns the floor as later answers have left it. */
    Floor lowerFloor() {
        Claim newest = newest();
        boolean noCandidate =
                heardFromAll(Rosters.voterNames(newest.getRoster())) && leaderAnswered(Standing::hasSettled);
        floor = new Floor(
                Rosters.behind(newest, floor.log()) ? newest : floor.log(),
                noCandidate ? Math.min(term, floor.spentTerm()) : floor.spentTerm());
        return floor;
    }

    private boolean leaderAnswered(Predicate<Standing> leads) {
        return answers.values().stream().anyMatch(answer -> leads.test(answer) && answer.getTerm() == term);
    }

    private int answered(List<String> voters, int leastTerm) {
        int count = 0;
        for (String voter : voters) {
            Standing answer = answers.get(voter);
            if (voter.equals(self) || (answer != null && (answer.getSeat() == 0 || answer.getTerm() >= leastTerm))) {
                count++;
            }
        }
        return count;
    }
}
