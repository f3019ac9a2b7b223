package io.starling.cluster.manager.members;

import static java.util.stream.Collectors.toCollection;

import io.starling.api.v1.DrainRequest;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.state.Span;
import io.starling.cluster.wire.Absence;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.ReconfigurationOrBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Works out which absent nodes the cluster remembers after a change of members.
 *
 * <p>A place is awaited while the members are in fewer places than the cluster has known at once, counted up to three.
 * So the wait ends when the place returns, when one of any other name stands in, or when an operator retires it.
 */
final class Absences {
    /** Machines that come and go under ever new names are remembered up to this many, besides those with duties. */
    private static final int MOST_PLACES = 8;

    private final Configuration configuration;
    private final Collection<String> voters;
    private final Map<String, NodeRecord> nextMembers = new HashMap<>();
    /** Oldest first. */
    private final List<Absence> candidates = new ArrayList<>();

    private Absences(Configuration configuration, ReconfigurationOrBuilder change, Collection<String> voters) {
        this.configuration = configuration;
        this.voters = voters;
        configuration.members().forEach(member -> nextMembers.put(Configuration.name(member), member));
        change.getRemovedList().forEach(nextMembers::remove);
        change.getJoinedList().forEach(member -> nextMembers.put(Configuration.name(member), member));
    }

    /** @param retirement gives the request by which an operator has just given an absent node up, if any */
    static List<Absence> after(
            Configuration configuration,
            ReconfigurationOrBuilder change,
            Collection<String> voters,
            Function<NodeRecord, Optional<DrainRequest>> retirement) {
        return configuration.absences().isEmpty() && change.getRemovedCount() + change.getJoinedCount() == 0
                ? List.of()
                : new Absences(configuration, change, voters).next(retirement);
    }

    private List<Absence> next(Function<NodeRecord, Optional<DrainRequest>> retirement) {
        for (Absence absence : configuration.absences()) {
            candidates.add(retirement
                    .apply(absence.getNode())
                    .map(request -> retire(absence, request))
                    .orElse(absence));
        }
        configuration.members().forEach(member -> candidates.add(awaited(member)));
        Map<Span, Integer> known = new EnumMap<>(Span.class);
        for (Span span : Span.values()) {
            known.put(span, span.of(span.place.awaitedAmong(candidates).filter(node -> !isDrainedNext(node))));
        }
        candidates.removeIf(absence -> isInPlace(absence.getNode()));
        Set<NodeRecord> machines = new HashSet<>();
        Set<NodeRecord> zones = new HashSet<>();
        known.forEach(
                (span, count) -> (span.place == Place.MACHINE ? machines : zones).addAll(awaitedFor(span, count)));
        return candidates.stream()
                .map(absence -> absence.toBuilder()
                        .setMachineAwaited(machines.contains(absence.getNode()))
                        .setZoneAwaited(zones.contains(absence.getNode()))
                        .build())
                .filter(absence ->
                        absence.getMachineAwaited() || absence.getZoneAwaited() || hasDuty(absence.getNode()))
                .toList();
    }

    /** @param known how many places were known before the change, less those that it drains or retires */
    private List<NodeRecord> awaitedFor(Span span, int known) {
        if (known < span.bindsFrom || span.of(nextMembers.values().stream()) >= known) {
            return List.of();
        }
        Set<String> present = span.placesOf(nextMembers.values().stream()).collect(toCollection(HashSet::new));
        Set<String> named = new HashSet<>();
        List<NodeRecord> awaited = new ArrayList<>();
        for (int i = candidates.size() - 1; i >= 0; i--) {
            NodeRecord node = candidates.get(i).getNode();
            String place = span.place.of(node);
            // A second machine and its successor must not add up to three.
            boolean replaced = !span.place.isAwaited(candidates.get(i)) && known < Place.ENOUGH;
            // A node that is given its first zone has not moved.
            boolean hasGotAName = place.isEmpty() && nextMembers.containsKey(Configuration.name(node));
            if (span.counts(node) && !hasGotAName && !present.contains(place) && !replaced) {
                if ((named.add(place) && named.size() <= MOST_PLACES) || hasDuty(node)) {
                    awaited.add(node);
                }
            }
        }
        return awaited;
    }

    private boolean isDrainedNext(NodeRecord node) {
        return isInPlace(node)
                && nextMembers.getOrDefault(Configuration.name(node), node).getDrain() == NodeRecord.Drain.FULL;
    }

    /** A node that returns elsewhere leaves its old place absent. */
    private boolean isInPlace(NodeRecord node) {
        NodeRecord next = nextMembers.get(Configuration.name(node));
        return next != null
                && next.getMachine().equals(node.getMachine())
                && next.getZone().equals(node.getZone());
    }

    private boolean hasDuty(NodeRecord node) {
        String name = Configuration.name(node);
        return !nextMembers.containsKey(name)
                && (voters.contains(name) || configuration.keepers().contains(name));
    }

    private static Absence retire(Absence absence, DrainRequest request) {
        return Absence.newBuilder()
                .setNode(absence.getNode().toBuilder().setDrain(NodeRecord.Drain.FULL))
                .setDiskLost(absence.getDiskLost() || request.getDiskLost())
                .build();
    }

    private static Absence awaited(NodeRecord node) {
        return Absence.newBuilder()
                .setNode(node)
                .setDiskLost(node.getDiskLost())
                .setMachineAwaited(true)
                .setZoneAwaited(true)
                .build();
    }
}
