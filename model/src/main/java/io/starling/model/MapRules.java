package io.starling.model;

import io.starling.api.v1.Query;
import io.starling.api.v1.Road;

/** What makes a road map's name and size valid, and a query by road. Each check throws {@link BadInput}. */
public final class MapRules {
    private MapRules() {}

    public static void checkName(String name) {
        SpaceRules.checkName("a map's name", name);
    }

    public static void checkSize(long bytes) {
        if (bytes == 0) {
            throw new BadInput("the map is empty");
        } else if (bytes < 0 || bytes > Limits.MAP_BYTES) {
            throw BadInput.of("the map is over the limit of %d MiB; cut a smaller extract", Limits.MAP_BYTES >> 20);
        }
    }

    public static String unknown(String name) {
        return "there is no map " + BadInput.quote(name) + "; `starling maps list` has the names";
    }

    public static String notYet(String name) {
        return "The node does not have the map " + name + " yet. Try another node, or see `starling maps list`.";
    }

    /** Reads the word for {@code road.by}. */
    public static Road.By by(String word) {
        return switch (word) {
            case "seconds" -> Road.By.SECONDS;
            case "meters" -> Road.By.METERS;
            default -> throw BadInput.of("nearest.road.by must be seconds or meters, but is %s", BadInput.quote(word));
        };
    }

    /** Takes a nearest query with a {@code road}. */
    static void check(Query query) {
        Road road = query.getNearest().getRoad();
        QueryRules.checkKnown("nearest.road", road);
        checkName(road.getMap());
        if (road.getBy() == Road.By.UNRECOGNIZED) {
            throw BadInput.of("nearest.road.by must be seconds or meters, but is %d", road.getByValue());
        } else if (!road.hasMax()) {
            throw new BadInput("nearest.road.max is missing");
        }
        boolean timed = road.getBy() == Road.By.SECONDS;
        int most = timed ? Limits.ROAD_SECONDS : Limits.ROAD_METERS;
        if (!(road.getMax() >= 0 && road.getMax() <= most)) {
            throw BadInput.of(
                    "nearest.road.max must be from 0 to %d %s, but is %s",
                    most, timed ? "seconds" : "meters", road.getMax());
        } else if (query.getAheadSeconds() != 0) {
            throw new BadInput("aheadSeconds does not go with nearest.road");
        } else if (query.getNearest().hasMaxMeters()) {
            throw new BadInput("nearest.maxMeters does not go with nearest.road, whose max is the limit");
        }
    }
}
