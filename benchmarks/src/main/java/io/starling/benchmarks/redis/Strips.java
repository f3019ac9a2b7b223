package io.starling.benchmarks.redis;

import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Cuts the city into strips from north to south with equally many objects, one for each Redis partition. */
final class Strips {
    private final double[] borders;

    Strips(Fleet fleet, int count) {
        Fix fix = new Fix();
        double[] lons = IntStream.range(0, fleet.size())
                .mapToDouble(object -> {
                    fleet.report(object, 0, fix);
                    return fix.lonE7 / 1e7;
                })
                .sorted()
                .toArray();
        borders = IntStream.range(1, count)
                .mapToDouble(strip -> lons[(int) ((long) strip * lons.length / count)])
                .toArray();
    }

    int of(double lon) {
        int found = Arrays.binarySearch(borders, lon);
        return found >= 0 ? found : -found - 1;
    }
}
