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
    /** By seed, how far its wall clock is ahead of this node's. */
    private final Map<String, Long> aheadMicros = new TreeMap<>();

    /** @param seeds sorted */
    Founders(String self, List<String> seeds, Warnings warnings) {
        this.self = self;
        this.seeds = seeds;
        this.warnings = warnings;
    }

    /** Returns whether the answer counts, which takes the same list of seeds. */
    boolean add(String from, Standing answer, long wallMicros) {
        if (!answer.getSeedsList().equals(seeds)) {
            warnings.once("No cluster can be founded: node " + from + " has the seeds " + answer.getSeedsList()
                    + " and this node has " + seeds + ". Give every seed the same list.");
            return false;
        }
        seats.put(from, answer.getSeat());
        aheadMicros.put(from, answer.getWallMicros() - wallMicros);
        return true;
    }

    /** The new group's roster, if this node is the first seed and all the others have answered. It is dated by their median clock. */
    Optional<Roster> roster(Seat own, long wallMicros) {
        aheadMicros.put(self, 0L);
        seats.put(self, own.getId());
        if (!self.equals(seeds.get(0)) || !seats.keySet().containsAll(seeds)) {
            return Optional.empty();
        }
        long medianMicros = aheadMicros.values().stream().sorted().toList().get(aheadMicros.size() / 2);
        var roster = Roster.newBuilder().setFoundedMicros(wallMicros + medianMicros);
        seats.forEach((node, id) -> roster.addVoters(Rosters.seat(node, id)));
        return Optional.of(roster.build());
    }
}
