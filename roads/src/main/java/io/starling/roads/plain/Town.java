package io.starling.roads.plain;

import io.starling.model.geo.Place;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import io.starling.roads.plain.Streets.Street;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A random town: a crooked grid with gaps, one-way streets, bridges, fast roads and banned turns. */
public final class Town {
    private static final int[] PACES = {30_000, 72_000, 120_000, 120_000, 360_000, 720_000};

    public final List<Street> streets = new ArrayList<>();
    public final Streets roads;
    public final RoadMap map;

    private final int westE7;
    private final int southE7;
    private final int sideE7;

    /** It has so many junctions each way, which are that far apart. */
    public Town(long seed, Profile profile, int westE7, int southE7, int junctions, int blockE7) {
        this.westE7 = westE7;
        this.southE7 = southE7;
        sideE7 = junctions * blockE7;
        var random = new SplittableRandom(seed);
        long[] corners = new long[junctions * junctions];
        for (int i = 0; i < corners.length; i++) {
            corners[i] = near(
                    Place.of(westE7 + i / junctions * blockE7, southE7 + i % junctions * blockE7), blockE7 / 4, random);
        }
        for (int from = 0; from < corners.length; from++) {
            for (int to : new int[] {from % junctions == junctions - 1 ? -1 : from + 1, from + junctions}) {
                if (to >= 0 && to < corners.length && random.nextInt(6) > 0) {
                    addStreet(from, to, corners, blockE7, random);
                }
            }
        }
        roads = new Streets(profile, streets, (from, into) -> random.nextInt(12) > 0);
        map = roads.map;
    }

    /** About 2 km across, with its middle at 13.4, 52.5. */
    public static Town ofCars(long seed) {
        return new Town(seed, Profile.CAR, 133_900_000, 524_900_000, 12, 17_000);
    }

    /** Many are exactly at a corner, or near one. Some are off the roads. */
    public long somePlace(RandomGenerator random) {
        long[] places = streets.get(random.nextInt(streets.size())).places();
        long corner = places[random.nextInt(places.length)];
        return switch (random.nextInt(4)) {
            case 0 -> corner;
            case 1 -> near(corner, 2_000, random);
            default -> near(Place.of(westE7 + sideE7 / 2, southE7 + sideE7 / 2), sideE7 / 2 + 30_000, random);
        };
    }

    private void addStreet(int from, int to, long[] corners, int blockE7, RandomGenerator random) {
        long middle = Place.of(
                (int) (((long) Place.lon(corners[from]) + Place.lon(corners[to])) / 2),
                (Place.lat(corners[from]) + Place.lat(corners[to])) / 2);
        long[] places = random.nextBoolean()
                ? new long[] {corners[from], corners[to]}
                : new long[] {corners[from], near(middle, blockE7 / 2, random), corners[to]};
        int pace = PACES[random.nextInt(PACES.length)];
        int ways = random.nextInt(5);
        streets.add(
                new Street(from, to, places, ways == 0 ? 0 : pace, ways == 1 ? 0 : pace + 1000, random.nextInt(8) > 0));
    }

    private static long near(long place, int e7, RandomGenerator random) {
        return Place.of(Place.lon(place) + random.nextInt(-e7, e7), Place.lat(place) + random.nextInt(-e7, e7));
    }
}
