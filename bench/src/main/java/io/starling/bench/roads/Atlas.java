package io.starling.bench.roads;

import io.starling.bench.geometry.Bounds;
import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Traits.Land;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The map of a load: one city, or several towns by falling size and then the country roads between them. */
public final class Atlas {
    private static final double FULL_SIDE_METERS = 60_000;
    private static final double BLOCK_METERS = 120;
    private static final int COUNTRY_BLOCKS = 100;
    private static final double COUNTRY_SHARE = 0.02;

    /** Roads, and their share of all traffic. */
    public record Town(Roads roads, double share, boolean hasHotspots) {}

    private final List<Town> towns = new ArrayList<>();

    public Atlas(Plan plan, Land land, boolean oneWays, SplittableRandom random) throws IOException {
        Projection center = new Projection(land.lon(), land.lat());
        double side = FULL_SIDE_METERS * Math.sqrt(plan.scale() * land.sprawl());
        if (plan.roads() != null) {
            towns.add(new Town(OsmRoads.read(Path.of(plan.roads())), 1, true));
        } else if (land.towns() == 1) {
            towns.add(new Town(Roads.generate(0, center, side, BLOCK_METERS, random), 1, true));
        } else {
            layTowns(land, center, side, random);
        }
        if (oneWays) {
            towns.replaceAll(town -> new Town(town.roads.obeyingOneWays(), town.share, town.hasHotspots));
        }
    }

    private void layTowns(Land land, Projection center, double side, SplittableRandom random) {
        double across = land.acrossMeters();
        double total =
                IntStream.range(0, land.towns()).mapToDouble(Atlas::weight).sum();
        for (int rank = 0; rank < land.towns(); rank++) {
            double share = (1 - COUNTRY_SHARE) * weight(rank) / total;
            Projection own = rank == 0
                    ? center
                    : center.at(across * random.nextDouble(-0.5, 0.5), across * random.nextDouble(-0.5, 0.5));
            towns.add(new Town(Roads.generate(rank, own, side * Math.sqrt(share), BLOCK_METERS, random), share, true));
        }
        Roads country = Roads.generate(land.towns(), center, across, across / COUNTRY_BLOCKS, random);
        towns.add(new Town(country, COUNTRY_SHARE, false));
    }

    private static double weight(int rank) {
        return StrictMath.pow(rank + 1, -0.8);
    }

    public List<Town> towns() {
        return towns;
    }

    public Roads roads(int town) {
        return towns.get(town).roads;
    }

    /** The roads that span the whole map. */
    public Roads whole() {
        return roads(towns.size() - 1);
    }

    /** Returns a rectangle that holds every place within this distance of a road. */
    public Bounds bounds(double marginMeters) {
        return towns.stream()
                .map(town -> town.roads.bounds(marginMeters))
                .reduce(Bounds::union)
                .orElseThrow();
    }
}
