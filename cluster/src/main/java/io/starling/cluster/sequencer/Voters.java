package io.starling.cluster.sequencer;

import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.sequencer.Spread.Will;
import io.starling.cluster.wire.NodeRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Chooses the Raft group's voters, and moves its leadership off a node that is resting. */
final class Voters {
    private static final int FEW = 3;

    /** Five outlive the loss of two, and restart with one missing. */
    private static final int MANY = 5;

    private final ClusterState state;
    private final Roster roster;
    private final Consensus consensus;
    private final String self;

    Voters(ClusterState state, Roster roster, Consensus consensus, String self) {
        this.state = state;
        this.roster = roster;
        this.consensus = consensus;
        this.self = self;
    }

    void steer(Newcomers newcomers, long nowNanos) {
        List<String> voters = consensus.voters();
        NodeRecord own = state.members().get(self);
        Optional<String> successor = voters.stream()
                .map(state.members()::get)
                .filter(voter -> voter != null && !state.isResting(voter))
                .min(Comparator.<NodeRecord, Boolean>comparing(voter -> newcomers.includes(voter.getPeer()))
                        .thenComparingLong(voter -> roster.silentNanos(Spread.name(voter), nowNanos)))
                .map(Spread::name);
        if (own != null && state.isResting(own) && successor.isPresent()) {
            consensus.handOver(successor.get());
        } else {
            consensus.steerTo(wanted(voters, nowNanos));
        }
    }

    List<String> wanted(List<String> voters, long nowNanos) {
        List<NodeRecord> able = new ArrayList<>();
        state.members().values().stream().filter(NodeRecord::getMayVote).forEach(able::add);
        List<String> absent =
                voters.stream().filter(voter -> !state.hasMember(voter)).toList();
        absent.forEach(voter -> roster.expectedBack(voter, nowNanos).ifPresent(able::add));
        Function<NodeRecord, Will> will = node -> Will.of(node, voters, state);
        boolean choosy = state.members().size() >= Spread.MEMBERS_TO_BE_CHOOSY;
        Set<String> keepers = state.keepers();
        Comparator<NodeRecord> preference = Comparator.<NodeRecord>comparingInt(node -> choosy ? -size(node) : 0)
                // A leader that shares its machine with a ledger makes every cut late.
                .thenComparing(node -> choosy && keepers.contains(Spread.name(node)))
                .thenComparing(node -> !voters.contains(Spread.name(node)))
                .thenComparing(node -> !Spread.name(node).equals(self))
                .thenComparing(Gateways::serves);
        List<NodeRecord> picked = Spread.pick(
                able.stream().filter(node -> will.apply(node) == Will.WILLING).toList(), MANY, preference);
        if (picked.size() < MANY || (Spread.isShort(picked) && Spread.machines(able) > 1)) {
            picked = Spread.pick(able, FEW, will, preference);
        }
        Set<String> wanted = new TreeSet<>(Spread.names(picked));
        // A voter that nobody can replace keeps its seat, for when it returns.
        for (String voter : absent) {
            if (wanted.size() < FEW) {
                wanted.add(voter);
            }
        }
        return List.copyOf(wanted);
    }

    /** Any voter may come to lead, and hear from every node. One without regions has been set aside for such work. */
    private static int size(NodeRecord node) {
        return node.getHosts() == 0 ? Integer.MAX_VALUE : node.getHosts();
    }
}
