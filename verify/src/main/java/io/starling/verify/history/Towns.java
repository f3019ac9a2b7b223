package io.starling.verify.history;

import io.starling.roads.Profile;
import io.starling.roads.plain.Town;
import java.util.List;
import java.util.stream.LongStream;

/** The towns whose maps a run puts in turn under one name. That name says all about them, so a record needs no copy. */
public final class Towns {
    private static final int JUNCTIONS = 16;
    private static final int BLOCK_E7 = 40_000;
    private static final int HUNDREDTH_E7 = 100_000;

    private Towns() {}

    /** For towns around this place, which are about 7 km high. */
    public static String name(String fleet, double lon, double lat) {
        if (Math.abs(lon) > 179 || Math.abs(lat) > 79) {
            throw new IllegalArgumentException(
                    "--roads needs a box whose middle is away from the poles and the 180th meridian.");
        }
        return fleet + "_" + Math.round(100 * lon) + "_" + Math.round(100 * lat);
    }

    public static List<Town> named(String name) {
        String[] words = name.split("_", -1);
        int westE7 = Integer.parseInt(words[words.length - 2]) * HUNDREDTH_E7 - JUNCTIONS * BLOCK_E7 / 2;
        int southE7 = Integer.parseInt(words[words.length - 1]) * HUNDREDTH_E7 - JUNCTIONS * BLOCK_E7 / 2;
        return LongStream.of(name.hashCode(), ~name.hashCode())
                .mapToObj(seed -> new Town(seed, Profile.CAR, westE7, southE7, JUNCTIONS, BLOCK_E7))
                .toList();
    }
}
