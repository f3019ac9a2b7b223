package io.starling.cluster.consensus;

import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.Standing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A restarted member's comparison of logs. Its disk may have been rolled back, so it may have forgotten votes and
 * acknowledgements. It stays out of Raft until it has heard from enough voters that every quorum includes two of
 * them, itself counted. One bad disk can then hide nothing, and a voter that answers with an empty disk is that one.
 */
final class Recovery {
    /** Well above any term that a candidate can have reached without the voters who answered hearing of it. */
    private static final int FENCE_MARGIN = 100;

    private final String self;
    private final Map<String, Standing> answers = new TreeMap<>();
    private final Map<String, Claim> claims = new TreeMap<>();
    private int term;
    private int fence;

    Recovery(String self, Claim own, int term) {
        this.self = self;
        claims.put(self, own);
        this.term = term;
    }

    /** Takes a standing from the same group, or from a node that knows of none. */
    void onStanding(String from, Standing standing, boolean answersProbe) {
        term = Math.max(term, standing.getTerm());
        if (answersProbe) {
            answers.put(from, standing);
            // A claim that shrinks shows the one bad disk. To keep waiting for what it lost would stall for ever.
            claims.put(from, standing.getClaim());
        } else {
            claims.merge(from, standing.getClaim(), Rosters::newer);
        }
    }

    /** The member must not help to elect a log that is older than this. */
    Claim newest() {
        // An empty log is no newer than none, but its roster still says who must answer.
        return claims.values().stream()
                .filter(claim -> claim.getRoster().getVotersCount() > 0)
                .reduce(Rosters::newer)
                .orElse(Claim.getDefaultInstance());
    }

    /** The member may have voted in any term up to this. */
    int term() {
        return term;
    }

    /** The term that probes should ask for, or 0. */
    int fence() {
        return fence;
    }

    boolean heardFromAll(List<String> nodes) {
        return answered(nodes, 0) == nodes.size();
    }

    /** Returns whether the comparison is complete. It may raise a fence. */
    boolean conclude() {
        List<String> voters = Rosters.voterNames(newest().getRoster());
        int count = voters.size();
        if (count == 0) {
            return false;
        }
        int heard = answered(voters, 0);
        int majority = count / 2 + 1;
        boolean leaderAnswered = answers.values().stream().anyMatch(a -> a.getLeads() && a.getTerm() == term);
        if (heard == count || (leaderAnswered && heard >= count - majority + 2)) {
            return true;
        }
        // MicroRaft commits with half of an even number of voters.
        int needed = count - (count + 1) / 2 + 2;
        if (heard < needed) {
            return false;
        }
        // An unheard leader may still count a forgotten acknowledgement towards a commit. Once the voters who answer
        // have left its term, it can commit nothing that their answers do not show.
        if (fence == 0) {
            fence = term + FENCE_MARGIN;
        }
        return answered(voters, fence) >= needed;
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
