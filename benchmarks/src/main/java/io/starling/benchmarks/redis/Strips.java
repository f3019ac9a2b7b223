package io.starling.benchmarks.redis;

import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Cuts the city into strips from north to south, one for each Redis partition. They cost about the same, because a
 * server has one thread, and the busiest decides what Redis can carry.
 */
final class Strips {
    /** The side, in 1e-7 degrees of latitude, of a square as large as an area query. */
    private static final double BLOCK_E7 = 11_700;

    // Redis's rough costs for one object: its reports on three copies, and its share of the two kinds of poll.
    private static final double REPORT_MICROS_PER_SECOND = 4.5;
    private static final double NEAREST_MICROS_PER_POLL = 0.7;
    private static final double AREA_MICROS_PER_POLL_AND_NEIGHBOUR = 0.015;

    private record Block(double column, double row) {
        Block(Fix fix) {
            this(
                    Math.floor(fix.lonE7 * Math.cos(Math.toRadians(fix.latE7 / 1e7)) / BLOCK_E7),
                    Math.floor(fix.latE7 / BLOCK_E7));
        }
    }

    private final double[] borders;

    Strips(Fleet fleet, int count, double pollSeconds) {
        Fix[] fixes = new Fix[fleet.size()];
        for (int object = 0; object < fixes.length; object++) {
            fixes[object] = new Fix();
            fleet.report(object, 0, fixes[object]);
        }
        Arrays.sort(fixes, Comparator.comparingInt(fix -> fix.lonE7));
        double[] microsUpTo = microsPerSecond(List.of(fixes), pollSeconds);
        Arrays.parallelPrefix(microsUpTo, Double::sum);
        borders = new double[count - 1];
        Arrays.setAll(borders, strip -> {
            double share = microsUpTo[fixes.length - 1] * (strip + 1) / count;
            return fixes[placeOf(share, microsUpTo)].lonE7 / 1e7;
        });
    }

    int of(double lon) {
        return placeOf(lon, borders);
    }

    private static double[] microsPerSecond(List<Fix> fixes, double pollSeconds) {
        Map<Block, Long> crowds = fixes.stream().collect(Collectors.groupingBy(Block::new, Collectors.counting()));
        return fixes.stream()
                .mapToDouble(fix -> AREA_MICROS_PER_POLL_AND_NEIGHBOUR * crowds.getOrDefault(new Block(fix), 0L))
                .map(areaMicros -> REPORT_MICROS_PER_SECOND + (NEAREST_MICROS_PER_POLL + areaMicros) / pollSeconds)
                .toArray();
    }

    private static int placeOf(double value, double[] sorted) {
        int found = Arrays.binarySearch(sorted, value);
        return found >= 0 ? found : -found - 1;
    }
}
