package io.starling.bench.city;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;

/**
 * A plan, worked out.
 *
 * @param bounds holds every report, stray fixes included
 */
public record City(Plan plan, Fleet fleet, Questions questions, Stadium stadium, Bounds bounds) {
    private static final double FULL_SIDE_METERS = 60_000;

    /** A rectangle in 1e-7 degrees. */
    public record Bounds(int west, int south, int east, int north) {}

    /** Takes about a second at the full size. */
    public static City build(Plan plan) throws IOException {
        SplittableRandom random = new SplittableRandom(plan.seed());
        Roads roads = plan.roads() == null
                ? Roads.generate(FULL_SIDE_METERS * Math.sqrt(plan.scale()), random)
                : OsmRoads.read(Path.of(plan.roads()));
        Traffic traffic = new Traffic(plan, roads, random.split());
        Stadium stadium = new Stadium(plan, roads, random.split());
        Projection projection = roads.projection;
        double east = roads.halfWidth + Fleet.LONGEST_JUMP_METERS + 1;
        double north = roads.halfHeight + Fleet.LONGEST_JUMP_METERS + 1;
        return new City(
                plan,
                new Fleet(plan, random.nextLong(), projection, traffic, stadium),
                new Questions(plan, random.nextLong(), roads, traffic, stadium),
                stadium,
                new Bounds(
                        projection.lonE7(-east),
                        projection.latE7(-north),
                        projection.lonE7(east),
                        projection.latE7(north)));
    }
}
