package io.starling.cluster.manager;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.roles.Spread;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.state.Places;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Puts into words where votes and copies are not spread over machines and zones, and which of those are awaited. */
final class SpreadProblems {
    private final Configuration configuration;
    private final Roll roll;
    private final List<String> found = new ArrayList<>();

    private SpreadProblems(Configuration configuration, Roll roll) {
        this.configuration = configuration;
        this.roll = roll;
    }

    static List<String> of(Configuration configuration, Roll roll, List<String> voters) {
        var problems = new SpreadProblems(configuration, roll);
        problems.addCommits();
        problems.addAwaited();
        for (Place place : Place.values()) {
            problems.addLopsided(place, voters);
        }
        return problems.found;
    }

    private void addCommits() {
        int sharing = 0;
        int waiting = 0;
        Place lacking = Place.ZONE;
        Set<String> awaited = new TreeSet<>();
        for (Shard shard : configuration.shards()) {
            Places.Apart apart = configuration.places().apart(shard);
            List<NodeRecord> answering = configuration.committers(shard).stream()
                    .filter(node -> node.getHealth() != NodeRecord.Health.SILENT)
                    .toList();
            List<NodeRecord> storing =
                    answering.stream().filter(node -> !waitsForDisk(node)).toList();
            if (answering.size() > 1 && !apart.machines()) {
                sharing++;
            } else if (answering.size() > 1 && !apart.holdsForTwoOf(storing)) {
                waiting++;
                lacking = Place.MACHINE.spanOf(storing) < 2 ? Place.MACHINE : lacking;
                shard.getReplicasList().stream()
                        .filter(node ->
                                storing.stream().map(Configuration::name).noneMatch(node::equals))
                        .forEach(awaited::add);
            }
        }
        if (waiting > 0) {
            found.add("Writes wait, since %d shards have no copy that answers %s. Silent, or busy with a disk: %s."
                    .formatted(waiting, at("a second", lacking), Problems.some(List.copyOf(awaited))));
        }
        if (sharing > 0 && hasSeveral(Place.MACHINE)) {
            found.add(sharing + " shards commit on two copies that share a machine. Losing it would lose writes.");
        }
    }

    /** A zone that is absent as a whole is named in place of its machines. */
    private void addAwaited() {
        Places places = configuration.places();
        List<String> zones =
                places.awaited(Place.ZONE).map(NodeRecord::getZone).distinct().toList();
        zones.forEach(zone -> found.add(zone.isEmpty() ? ofUnnamedZone() : ofAwaited(Place.ZONE, zone)));
        places.awaited(Place.MACHINE)
                .filter(node -> !zones.contains(node.getZone()))
                .map(NodeRecord::getMachine)
                .distinct()
                .forEach(machine -> found.add(ofAwaited(Place.MACHINE, machine)));
    }

    private String ofUnnamedZone() {
        return "The nodes without a zone are absent, and the cluster waits for them. If they are gone for good, add a node in a new zone, or run `starling drain` for each of them: %s."
                .formatted(Problems.some(configuration
                        .places()
                        .awaited(Place.ZONE)
                        .filter(node -> node.getZone().isEmpty())
                        .map(Configuration::name)
                        .toList()));
    }

    private static String ofAwaited(Place place, String name) {
        return "The %s %s is absent, and the cluster waits for it. If it is gone for good, add a node %s, or run `starling drain %s`."
                .formatted(place.noun(), name, at("a new", place), name);
    }

    private void addLopsided(Place place, List<String> voters) {
        if (!hasSeveral(place)) {
            return;
        }
        String remedy = " If that lasts, add a node " + at("another", place) + ".";
        long lopsided = configuration.shards().stream()
                .filter(shard -> Spread.isLopsided(configuration.membersAmong(shard.getReplicasList()), place::of))
                .count();
        if (lopsided > 0) {
            found.add(lopsided + " shards have half of their copies or more in one " + place.noun() + "." + remedy);
        }
        if (Spread.isLopsided(configuration.places().among(voters), place::of)) {
            found.add("One " + place.noun() + " has half of the votes or more." + remedy);
        }
    }

    /** A cluster on one machine, or in one zone, is not meant to outlive it. */
    private boolean hasSeveral(Place place) {
        return place.spanOf(configuration.recentMembers()) > 1;
    }

    /** An outage has a line of its own. */
    private boolean waitsForDisk(NodeRecord node) {
        return configuration.outage().isEmpty()
                && roll.of(node).filter(Contact::waitsForDisk).isPresent();
    }

    private static String at(String which, Place place) {
        return (place == Place.ZONE ? "in " : "on ") + which + " " + place.noun();
    }
}
