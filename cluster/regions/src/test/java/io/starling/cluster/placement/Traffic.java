package io.starling.cluster.placement;

import io.starling.cluster.wire.PlaceSample;
import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** A fleet and its queries, as clumps that each stand for many. Busy times are shares of one thread. */
final class Traffic {
    private static final double BUSY_PER_OBJECT = 0.1e-6;
    private static final double BUSY_PER_QUERY = 13e-6;

    /** @param reachE7 negative for objects */
    private record Clump(int lonE7, int latE7, double count, double reachE7, double busy, boolean crowd) {
        boolean reaches(Box box) {
            return lonE7 + reachE7 >= box.west()
                    && lonE7 - reachE7 <= box.east()
                    && latE7 + reachE7 >= box.south()
                    && latE7 - reachE7 <= box.north();
        }
    }

    record Contents(double objects, double queries, double guests, double rowsBusy, double queriesBusy) {}

    private final SplittableRandom random;
    private final List<Clump> clumps = new ArrayList<>();
    private final Map<Box, Contents> contents = new HashMap<>();
    private final int lonE7;
    private final int latE7;
    private final int grain;
    private double burst = 1;

    /** @param grain how many clumps a city has */
    Traffic(long seed, int grain) {
        random = new SplittableRandom(seed);
        this.grain = grain;
        lonE7 = random.nextInt(-1_700_000_000, 1_700_000_000);
        latE7 = random.nextInt(-200_000_000, 200_000_000);
    }

    /** Half are spread over 60 km, and half around hotspots. The same place has the same hotspots each time. */
    Traffic city(double eastMeters, double objects, double queries) {
        var spots = new SplittableRandom(lonE7 + (long) eastMeters);
        double[] centres = spots.doubles(100, -25_000, 25_000).toArray();
        for (int i = 0; i < grain; i++) {
            int spot = (int) Math.pow(50, random.nextDouble()) - 1;
            boolean hot = random.nextBoolean();
            double x = hot ? centres[2 * spot] + 800 * random.nextGaussian() : random.nextDouble(-30_000, 30_000);
            double y = hot ? centres[2 * spot + 1] + 800 * random.nextGaussian() : random.nextDouble(-30_000, 30_000);
            add(eastMeters + x, y, objects / grain, queries / grain, hot ? 20 : 80, 1);
        }
        return this;
    }

    /** @param dearness the cost of its queries beside the usual ones */
    Traffic crowd(
            double eastMeters, double meters, double objects, double queries, double reachMeters, double dearness) {
        int count = grain / 10;
        for (int i = 0; i < count; i++) {
            double x = eastMeters + meters * (random.nextDouble() - 0.5);
            add(x, meters * (random.nextDouble() - 0.5), objects / count, queries / count, reachMeters, dearness);
        }
        return this;
    }

    /** Makes the queries of crowds this many times dearer. */
    void burst(double times) {
        burst = times;
        contents.clear();
    }

    Traffic clear() {
        clumps.clear();
        contents.clear();
        return this;
    }

    boolean holdsCrowd(Box box, double eastMeters) {
        return box.contains(lonE7 + e7(eastMeters), latE7);
    }

    Contents in(Box box) {
        return contents.computeIfAbsent(box, this::count);
    }

    PlaceSample sample(Box box, int places, long nowNanos) {
        PlaceSample.Builder sample = PlaceSample.newBuilder().setStamp(nowNanos);
        Contents all = in(box);
        for (Clump clump : clumps) {
            double whole = clump.reachE7 < 0 ? all.objects : all.queries;
            if (!box.contains(clump.lonE7, clump.latE7)) {
                continue;
            }
            double picks = clump.count * Math.min(1, places / 2.0 / whole) + random.nextDouble();
            for (int pick = 1; pick <= picks; pick++) {
                if (clump.reachE7 < 0) {
                    sample.addObjects(clump.lonE7).addObjects(clump.latE7);
                } else {
                    sample.addQueries(clump.lonE7).addQueries(clump.latE7);
                    sample.addReachMeters((float) (clump.reachE7 * Sphere.METERS_PER_E7));
                    sample.addWeights((float) (clump.busy / clump.count / BUSY_PER_QUERY));
                }
            }
        }
        return sample.build();
    }

    private void add(double x, double y, double objects, double queries, double reachMeters, double dearness) {
        if (objects > 0) {
            clumps.add(new Clump(lonE7 + e7(x), latE7 + e7(y), objects, -1, objects * BUSY_PER_OBJECT, false));
        }
        if (queries > 0) {
            double busy = queries * dearness * BUSY_PER_QUERY;
            clumps.add(new Clump(lonE7 + e7(x), latE7 + e7(y), queries, e7(reachMeters), busy, dearness != 1));
        }
        contents.clear();
    }

    private static int e7(double meters) {
        return (int) (meters / Sphere.METERS_PER_E7);
    }

    /** A guest costs half as much as a query at home. */
    private Contents count(Box box) {
        double[] sums = new double[5];
        for (Clump clump : clumps) {
            if (box.contains(clump.lonE7, clump.latE7)) {
                sums[clump.reachE7 < 0 ? 0 : 1] += clump.count;
                sums[clump.reachE7 < 0 ? 3 : 4] += clump.busy * (clump.crowd ? burst : 1);
            } else if (clump.reachE7 > 0 && clump.reaches(box)) {
                sums[2] += clump.count;
                sums[4] += clump.busy / 2;
            }
        }
        return new Contents(sums[0], sums[1], sums[2], sums[3], sums[4]);
    }
}
