package io.starling.cluster.placement;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A box answers by road only if one of its hosts has the map. */
final class RoadMaps {
    private RoadMaps() {}

    /** Those that neither this host nor any of the others has. */
    static Set<Long> missing(Worker host, List<Worker> others) {
        Set<Long> lacked = host.host.lackedMaps();
        return lacked.isEmpty()
                ? lacked
                : lacked.stream()
                        .filter(map -> others.stream()
                                .allMatch(other -> other.host.lackedMaps().contains(map)))
                        .collect(Collectors.toSet());
    }

    /** Whether the others lack a map that this host has. */
    static boolean isNeeded(Worker host, List<Worker> others) {
        return !others.isEmpty() && !host.host.lackedMaps().containsAll(missing(others.get(0), others));
    }

    /** Whether the box would still have all its maps, with the taker in the giver's place. */
    static boolean areKept(Worker giver, Worker taker, List<Worker> others) {
        return giver.host.lackedMaps().containsAll(missing(taker, others));
    }
}
