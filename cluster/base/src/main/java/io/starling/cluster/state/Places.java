package io.starling.cluster.state;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.starling.cluster.wire.Absence;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The machines and zones that the cluster knows, and the two rules that keep repair from giving them up: none of three
 * gets most votes, and a shard that has been spread never commits in one. A place is known while it has a member or is
 * awaited.
 */
public final class Places {
    private final Map<String, NodeRecord> nodes = new HashMap<>();
    private final Set<Span> binding = EnumSet.noneOf(Span.class);
    private final List<Absence> absences;

    Places(Map<String, NodeRecord> members, List<Absence> absences) {
        absences.forEach(absence -> nodes.put(Configuration.name(absence.getNode()), absence.getNode()));
        nodes.putAll(members);
        this.absences = absences;
        for (Span span : Span.values()) {
            if (span.bindsFor(Stream.concat(members.values().stream(), awaited(span.place)))) {
                binding.add(span);
            }
        }
    }

    /** Whether enough places are known for the rule to hold. */
    public boolean binds(Span span) {
        return binding.contains(span);
    }

    /** The nodes that were last in the machines, or zones, that the cluster waits for. */
    public Stream<NodeRecord> awaited(Place place) {
        return place.awaitedAmong(absences);
    }

    /** Those of these nodes that are members, or are absent and remembered. */
    public List<NodeRecord> among(Collection<String> names) {
        return names.stream().map(nodes::get).filter(Objects::nonNull).toList();
    }

    /** Whether an operator has drained the node for good, be it a member or absent. */
    public boolean isDrained(String name) {
        NodeRecord node = nodes.get(name);
        return node != null && node.getDrain() == NodeRecord.Drain.FULL;
    }

    /** Whether the node is absent, and an operator has said that its disk is lost. */
    public boolean hasLostDisk(String name) {
        return absences.stream()
                .anyMatch(absence -> absence.getNode().equals(nodes.get(name)) && absence.getDiskLost());
    }

    /** Whether this change of voters gives no machine or zone, of three that are known, a majority that it had not. */
    public boolean keepsVotesSpread(List<String> voters, List<String> next) {
        for (Span span : List.of(Span.VOTING_MACHINES, Span.VOTING_ZONES)) {
            Optional<String> ruler = withMajority(span.place, next);
            if (binds(span) && ruler.isPresent() && !ruler.equals(withMajority(span.place, voters))) {
                return false;
            }
        }
        return true;
    }

    private Optional<String> withMajority(Place place, List<String> voters) {
        return among(voters).stream().collect(groupingBy(place::of, counting())).entrySet().stream()
                .filter(votes -> votes.getValue() > Math.max(1, voters.size() / 2))
                .map(Map.Entry::getKey)
                .findAny();
    }

    /**
     * How far apart the two copies must be that commit for this shard. It takes two machines once it has had whole copies
     * on two, and two zones once it has had them in three. Only a drain that leaves fewer ends that.
     */
    public Apart apart(Shard shard) {
        List<NodeRecord> whole = among(Configuration.wholeCopies(shard));
        return new Apart(
                binds(Span.KEEPING_MACHINES) && (shard.getTwoMachines() || Place.MACHINE.spanOf(whole) >= 2),
                binds(Span.KEEPING_ZONES) && (shard.getTwoZones() || Place.ZONE.spanOf(whole) == Place.ENOUGH));
    }

    /** What two copies must not share, to commit together. */
    public record Apart(boolean machines, boolean zones) {
        public boolean holdsFor(NodeRecord one, NodeRecord other) {
            return !Configuration.name(one).equals(Configuration.name(other))
                    && !(machines && one.getMachine().equals(other.getMachine()))
                    && !(zones && one.getZone().equals(other.getZone()));
        }

        public boolean holdsForTwoOf(List<NodeRecord> copies) {
            return copies.stream().anyMatch(one -> copies.stream().anyMatch(other -> holdsFor(one, other)));
        }
    }
}
