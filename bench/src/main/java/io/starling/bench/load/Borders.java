package io.starling.bench.load;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** The cluster's regions as its newest status gave them, and how many reports cross from one into another. */
final class Borders {
    /** Of a slice's reports, at most so many are looked at. */
    private static final int SAMPLES = 10;

    private record Placement(long id, String owner, int host) {}

    private final Fleet fleet;
    private volatile List<RegionStatus> serving = List.of();
    private Set<Placement> placements = Set.of();

    Borders(Fleet fleet) {
        this.fleet = fleet;
    }

    /** Returns how many regions have begun to serve since the last status, by a move, a split or a merge. */
    synchronized long onStatus(ClusterStatus status) {
        serving = status.getRegionsList().stream()
                .filter(region -> region.getPhase().equals("serving"))
                .toList();
        Set<Placement> before = placements;
        placements = serving.stream()
                .map(region -> new Placement(region.getId(), region.getOwner(), region.getHost()))
                .collect(Collectors.toSet());
        return before.isEmpty()
                ? 0
                : placements.stream().filter(now -> !before.contains(now)).count();
    }

    /** Estimates, from an even sample, how many of a slice's reports lie in another region than those before them. */
    long crossings(int slice, int round, Fix[] fixes) {
        List<RegionStatus> regions = serving;
        int size = fleet.timetable().sizeOf(slice);
        int stride = Math.max(1, size / SAMPLES);
        long crossings = 0;
        Fix before = new Fix();
        for (int i = ThreadLocalRandom.current().nextInt(stride); i < size && regions.size() > 1; i += stride) {
            fleet.reportOfRound(fixes[i].object, round - 1, before);
            for (RegionStatus region : regions) {
                if (holds(region, before)) {
                    crossings += holds(region, fixes[i]) ? 0 : stride;
                    break;
                }
            }
        }
        return crossings;
    }

    private static boolean holds(RegionStatus region, Fix fix) {
        double lon = fix.lonE7 / 1e7;
        double lat = fix.latE7 / 1e7;
        return lon >= region.getWest()
                && lon <= region.getEast()
                && lat >= region.getSouth()
                && lat <= region.getNorth();
    }
}
