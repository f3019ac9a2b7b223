package io.starling.cluster.manager.roles;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Links;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.roles.Spread.Fitness;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.state.Span;
import io.starling.cluster.wire.NodeRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the Raft group's voters, and who should lead it in place of a node that rests. */
public final class Voters {
    private static final int FEW = 3;
    /** Five outlive the loss of two, and restart with one missing. */
    private static final int MANY = 5;

    private final Configuration configuration;
    private final String self;
    private final Predicate<NodeRecord> flaps;

    public Voters(Configuration configuration, String self, Predicate<NodeRecord> flaps) {
        this.configuration = configuration;
        this.self = self;
        this.flaps = flaps;
    }

    /** Only a wanted voter may succeed, since any other would hand the lead straight back. */
    public Optional<String> successor(Links links, List<String> voters, List<String> wanted, List<String> lagging) {
        NodeRecord own = configuration.member(self);
        if (own == null || Spread.isFit(own)) {
            return Optional.empty();
        }
        // One with a bad link would remove the node at its other end.
        // One that was slow when it led may well be so again.
        // One that has just restarted runs slow code, and is busy taking up its work.
        return configuration.membersAmong(voters).stream()
                .filter(Spread::isFit)
                .sorted(Comparator.comparing((NodeRecord voter) -> links.hasBad(Configuration.name(voter)))
                        .thenComparingLong(NodeRecord::getLeadDelayNanos)
                        .thenComparingLong(NodeRecord::getAdmission))
                .map(Configuration::name)
                .filter(voter -> wanted.contains(voter) && !lagging.contains(voter))
                .findFirst();
    }

    /** Whether the leader should keep its seat and the lead for now, since a better successor has yet to get its vote. */
    public boolean awaitsBetter(String successor, Links links, List<String> wanted) {
        return links.hasBad(successor)
                && !wanted.contains(self)
                && configuration.membersAmong(wanted).stream()
                        .anyMatch(node -> Spread.isFit(node) && !links.hasBad(Configuration.name(node)));
    }

    /**
     * A voter that reaches another one, to which the leader's own link has gone bad. That one would else be removed. A
     * leader that it has never answered keeps the lead, so a node that no leader can reach makes it move only once.
     */
    public Optional<String> betterConnected(Roll roll, Links links, List<String> wanted, List<String> lagging) {
        List<String> cutOff = wanted.stream()
                .filter(voter -> links.bad().contains(Links.Link.between(self, voter)))
                .filter(voter ->
                        roll.heardFrom(voter).filter(Contact::hasAnswered).isPresent())
                .toList();
        return configuration.membersAmong(cutOff.isEmpty() ? List.of() : wanted).stream()
                .filter(Spread::isFit)
                .map(Configuration::name)
                .filter(voter -> !voter.equals(self) && !lagging.contains(voter))
                .filter(voter -> roll.of(voter)
                        .filter(contact -> contact.beat().getSeekersList().containsAll(cutOff))
                        .isPresent())
                .findFirst();
    }

    public List<String> wanted(Situation situation) {
        List<String> voters = situation.voters();
        // Any voter may come to lead, and a leader that shares its cores with other duties makes every cut late.
        Comparator<NodeRecord> preference = Spread.LARGEST
                .thenComparing(node -> Relays.isCentral(node, configuration))
                .thenComparing(Spread.among(voters))
                .thenComparing(Spread.among(List.of(self)));
        // A node with no seat gets none while it is silent or about to restart.
        List<NodeRecord> candidates = configuration.members().stream()
                .filter(Voters::isWilling)
                .filter(node -> voters.contains(Configuration.name(node))
                        || (node.getHealth() != NodeRecord.Health.SILENT && node.getDrain() == NodeRecord.Drain.NONE))
                .toList();
        Function<NodeRecord, Fitness> fitness = node -> isAbsent(Configuration.name(node))
                ? Fitness.ABSENT
                : node.getMayVote() ? Fitness.of(node, voters).restingIf(flaps.test(node)) : Fitness.DRAINING_HOLDER;
        List<NodeRecord> fit = candidates.stream()
                .filter(node -> fitness.apply(node) == Fitness.FIT)
                .toList();
        List<NodeRecord> picked = Spread.pick(
                fit, MANY, fitness, situation.kept(voters), preference, limits(MANY, configuration.places()::binds));
        if (picked.size() == MANY) {
            return sortedNames(picked);
        }
        // An absent voter keeps its seat if the members alone cannot spread the votes over the known places.
        List<NodeRecord> withAbsent =
                Stream.concat(candidates.stream(), awaitedAmong(voters)).toList();
        // A slow voter delays no commit, and without it the others would outlive less.
        List<String> wanted = spread(candidates, configuration.places()::binds, fitness, preference)
                .or(() -> spread(withAbsent, configuration.places()::binds, fitness, preference))
                .or(() -> spread(withStopping(withAbsent), configuration.places()::binds, fitness, preference))
                .or(() -> spread(candidates, span -> span.bindsFor(candidates.stream()), fitness, preference))
                .orElseGet(() -> withLost(Spread.pick(able(voters), FEW, fitness, List.of(), preference), voters));
        return configuration.places().keepsVotesSpread(voters, wanted)
                ? wanted
                : voters.stream().sorted().toList();
    }

    /** The last node of a place takes that place's seat even as it stops, or the others could not give up theirs. */
    private List<NodeRecord> withStopping(List<NodeRecord> nodes) {
        Stream<NodeRecord> stopping = configuration.members().stream()
                .filter(node -> isWilling(node) && node.getHealth() != NodeRecord.Health.SILENT);
        return Stream.concat(nodes.stream(), stopping).distinct().toList();
    }

    /** Five of these nodes, or else three, that are within the limits that bind. */
    private static Optional<List<String>> spread(
            List<NodeRecord> nodes,
            Predicate<Span> binds,
            Function<NodeRecord, Fitness> fitness,
            Comparator<NodeRecord> preference) {
        for (int seats : List.of(MANY, FEW)) {
            List<NodeRecord> picked = Spread.pick(nodes, seats, fitness, List.of(), preference, limits(seats, binds));
            if (picked.size() == seats) {
                return Optional.of(sortedNames(picked));
            }
        }
        return Optional.empty();
    }

    private static List<String> sortedNames(List<NodeRecord> nodes) {
        return Spread.names(nodes).stream().sorted().toList();
    }

    private Stream<NodeRecord> awaitedAmong(List<String> voters) {
        return Stream.of(Place.values())
                .flatMap(configuration.places()::awaited)
                .distinct()
                .filter(configuration.places().among(voters)::contains)
                .filter(node -> isAbsent(Configuration.name(node)));
    }

    private boolean isAbsent(String node) {
        return configuration.member(node) == null;
    }

    private List<String> withLost(List<NodeRecord> picked, List<String> voters) {
        Set<String> wanted = new TreeSet<>(Spread.names(picked));
        // A lost voter that nobody can replace keeps its seat, for when it returns. But the others cannot restart
        // without it, so a drain must not bring that about.
        boolean shrinking = configuration.members().stream().anyMatch(node -> node.getMayVote() && !isWilling(node));
        int seats = shrinking ? Spread.LEAST_HOLDERS : FEW;
        for (String voter : voters) {
            if (isAbsent(voter)
                    && wanted.size() < (configuration.places().isDrained(voter) ? Spread.LEAST_HOLDERS : seats)) {
                wanted.add(voter);
            }
        }
        return List.copyOf(wanted);
    }

    private static boolean isWilling(NodeRecord node) {
        return node.getMayVote() && node.getDrain() != NodeRecord.Drain.FULL;
    }

    private List<NodeRecord> able(List<String> voters) {
        return Spread.willingOrElse(
                configuration.members().stream().filter(Voters::isWilling).toList(),
                configuration.members().stream()
                        .filter(node -> node.getMayVote() || voters.contains(Configuration.name(node)))
                        .toList());
    }

    /** The loss of a machine or zone must leave a majority, wherever there are enough of them for that. */
    private static Spread.Limits limits(int seats, Predicate<Span> binds) {
        return new Spread.Limits(
                binds.test(Span.VOTING_MACHINES) ? seats / 2 : seats,
                binds.test(Span.VOTING_ZONES) ? seats / 2 : seats);
    }
}
