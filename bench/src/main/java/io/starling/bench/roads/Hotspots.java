package io.starling.bench.roads;

import io.starling.bench.plan.Traits;
import java.util.SplittableRandom;

/** The places that half of the fleet heads for, with Zipf weights. Lays the routes of that half. */
public final class Hotspots {
    /** Sets the hotspots' widths. Chosen so that the busiest 1% of cells keep over 15% of the fleet all the time. */
    private static final double PEAK_OBJECTS_PER_SQUARE_METER = 0.020;

    /** The share of each crowd that moves on to a neighbouring hotspot, which shifts the weights. */
    private static final double MOVING_ON = 0.25;

    private final Roads roads;
    private final int[] centers;
    private final int[] neighbours;
    private final double[] weights;
    private final double[] spreadMeters;

    public Hotspots(Roads roads, double scale, SplittableRandom random) {
        this.roads = roads;
        int count = (int) Math.max(2, Math.round(200 * scale));
        centers = new int[count];
        weights = new double[count];
        spreadMeters = new double[count];
        double total = 0;
        for (int rank = 0; rank < count; rank++) {
            total += 1.0 / (rank + 1);
        }
        for (int rank = 0; rank < count; rank++) {
            centers[rank] = roads.innerJunction(random);
            weights[rank] = 1.0 / (rank + 1) / total;
            double objects = weights[rank] * scale * Traits.FULL_OBJECTS / 2;
            spreadMeters[rank] = Math.sqrt(objects / (2 * Math.PI * PEAK_OBJECTS_PER_SQUARE_METER));
        }
        neighbours = new int[count];
        for (int rank = 0; rank < count; rank++) {
            neighbours[rank] = nearestTo(rank);
        }
    }

    /** Holds most of the largest hotspot's traffic. */
    public Spot busiestDistrict() {
        return roads.spotAt(centers[0], 2 * spreadMeters[0]);
    }

    /** Lays a route in the hotspot that holds the given quantile of the weights. */
    public Route route(double quantile, SplittableRandom random) {
        int rank = 0;
        for (double rest = quantile; rank < centers.length - 1 && rest >= weights[rank]; rank++) {
            rest -= weights[rank];
        }
        double spread = spreadMeters[rank];
        double cruiseMeters = Math.max(1000, 2 * spread);
        Driver driver = new Driver(roads, centers[rank], random);
        driver.driveNear(centers[rank], spread);
        driver.startHere();
        driver.cruise(centers[rank], spread, cruiseMeters);
        if (random.nextDouble() >= MOVING_ON) {
            return driver.finish();
        }
        double leaveMeters = driver.meters();
        double spreadThere = spread * Math.sqrt(MOVING_ON);
        driver.driveNear(neighbours[rank], spreadThere);
        double arriveMeters = driver.meters();
        driver.cruise(neighbours[rank], spreadThere, cruiseMeters);
        return driver.finish(leaveMeters, arriveMeters);
    }

    private int nearestTo(int rank) {
        int nearest = centers[rank];
        double least = Double.MAX_VALUE;
        for (int other = 0; other < centers.length; other++) {
            double meters = roads.meters(centers[other], roads.x[centers[rank]], roads.y[centers[rank]]);
            if (other != rank && meters < least) {
                least = meters;
                nearest = centers[other];
            }
        }
        return nearest;
    }
}
