package io.starling.cluster.consensus;

import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Standing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The seeds that have answered with an empty disk. */
final class Founders {
    private final String self;
    private final List<String> seeds;
    private final Warnings warnings;
    private final Map<String, Long> seats = new TreeMap<>();

    /** @param seeds sorted */
    Founders(String self, List<String> seeds, Warnings warnings) {
        this.self = self;
        this.seeds = seeds;
        this.warnings = warnings;
    }

    /** Returns whether the answer counts, which takes the same list of seeds. */
    boolean add(String from, Standing answer) {
        if (!answer.getSeedsList().equals(seeds)) {
            warnings.once("No cluster can be founded: node " + from + " has the seeds " + answer.getSeedsList()
                    + " and this node has " + seeds + ". Give every seed the same list.");
            return false;
        }
        seats.put(from, answer.getSeat());
        return true;
    }

    /** The new group's roster, if this node is the first seed and all the others have answered. */
    Optional<Roster> roster(Seat own) {
        seats.put(self, own.getId());
        if (!self.equals(seeds.get(0)) || !seats.keySet().containsAll(seeds)) {
            return Optional.empty();
        }
        var roster = Roster.newBuilder();
        seats.forEach((node, id) -> roster.addVoters(Rosters.seat(node, id)));
        return Optional.of(roster.build());
    }
}
