package io.starling.cluster.sequencer;

import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.wire.NodeRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Chooses the Raft group's voters, and moves its leadership off a node that is resting. */
final class Voters {
    /** Each voter syncs every cut, so a small cluster makes do with three. */
    private static final int MEMBERS_FOR_FIVE = 7;

    private final ClusterState state;
    private final Roster roster;
    private final Consensus consensus;

    Voters(ClusterState state, Roster roster, Consensus consensus) {
        this.state = state;
        this.roster = roster;
        this.consensus = consensus;
    }

    void steer(String self, long nowNanos) {
        List<String> voters = consensus.voters();
        NodeRecord own = state.members().get(self);
        Optional<String> successor = voters.stream()
                .filter(voter -> state.members().containsKey(voter)
                        && !state.isResting(state.members().get(voter)))
                .min(Comparator.comparingLong(voter -> roster.silentNanos(voter, nowNanos)));
        if (own != null && state.isResting(own) && successor.isPresent()) {
            consensus.handOver(successor.get());
        } else {
            consensus.steerTo(wanted(voters, nowNanos));
        }
    }

    List<String> wanted(List<String> voters, long nowNanos) {
        List<NodeRecord> candidates = new ArrayList<>();
        for (NodeRecord member : state.members().values()) {
            boolean stays = voters.contains(Spread.name(member)) && member.getDrain() != NodeRecord.Drain.FULL;
            if (member.getMayVote() && (stays || !state.isResting(member))) {
                candidates.add(member);
            }
        }
        voters.stream()
                .filter(voter -> !state.members().containsKey(voter))
                .forEach(voter -> roster.expectedBack(voter, nowNanos).ifPresent(candidates::add));
        Comparator<NodeRecord> preference = Comparator.<NodeRecord, Boolean>comparing(
                        node -> !voters.contains(Spread.name(node)))
                .thenComparing(Gateways::serves);
        // With two machines to choose from, the third vote stays where it is rather than move beside another.
        int count = Spread.machines(candidates) == 2 ? 2 : candidates.size() >= MEMBERS_FOR_FIVE ? 5 : 3;
        Set<String> wanted = new TreeSet<>(Spread.names(Spread.pick(candidates, count, preference)));
        // A voter that nobody can replace keeps its seat, for when it returns. An empty seat goes to a resting node
        // rather than to none, since two voters do not survive the loss of one.
        List<String> reserves = new ArrayList<>(voters);
        Set<String> seated = candidates.stream()
                .filter(node -> wanted.contains(Spread.name(node)))
                .map(NodeRecord::getMachine)
                .collect(Collectors.toSet());
        reserves.sort(Comparator.comparing(voter -> state.members().containsKey(voter)
                && seated.contains(state.members().get(voter).getMachine())));
        state.members().values().stream()
                .filter(member -> member.getMayVote() && member.getDrain() != NodeRecord.Drain.FULL)
                .forEach(member -> reserves.add(Spread.name(member)));
        for (String reserve : reserves) {
            if (wanted.size() < 3) {
                wanted.add(reserve);
            }
        }
        return List.copyOf(wanted);
    }
}
