package io.starling.model.geo;

import static io.starling.model.geo.Trig.HALF_TURN_E7;

import java.util.ArrayList;
import java.util.List;

/** The places between two meridians and two parallels, in 1e-7 degrees. All four bounds are inside. */
public record Box(int west, int south, int east, int north) {
    public static final Box GLOBE = new Box(-1_800_000_000, -900_000_000, 1_800_000_000, 900_000_000);

    /** Returns the least box that holds the {@link Place}s. */
    public static Box around(long[] places) {
        int west = Integer.MAX_VALUE;
        int south = Integer.MAX_VALUE;
        int east = Integer.MIN_VALUE;
        int north = Integer.MIN_VALUE;
        for (long place : places) {
            int lonE7 = Place.lon(place);
            int latE7 = Place.lat(place);
            west = Math.min(west, lonE7);
            east = Math.max(east, lonE7);
            south = Math.min(south, latE7);
            north = Math.max(north, latE7);
        }
        return new Box(west, south, east, north);
    }

    public boolean contains(int lonE7, int latE7) {
        return lonE7 >= west && lonE7 <= east && latE7 >= south && latE7 <= north;
    }

    public boolean contains(Box other) {
        return contains(other.west, other.south) && contains(other.east, other.north);
    }

    /** Returns the least box that holds both. */
    public Box joinedWith(Box other) {
        return new Box(
                Math.min(west, other.west),
                Math.min(south, other.south),
                Math.max(east, other.east),
                Math.max(north, other.north));
    }

    /**
     * Returns boxes that hold every place within a trip of this one, even once it is rounded. The first holds this box,
     * and others follow where the trips reach the 180th meridian.
     */
    public List<Box> widenedBy(double meters) {
        double latReach = Sphere.latReachE7(meters) + 1;
        double lonReach = Sphere.lonReachE7(Math.max(-south, north), meters + 0.02);
        int low = (int) Math.max(GLOBE.south, south - latReach);
        int high = (int) Math.min(GLOBE.north, north + latReach);
        double left = west - lonReach;
        double right = east + lonReach;
        List<Box> boxes = new ArrayList<>(1);
        boxes.add(new Box((int) Math.max(GLOBE.west, left), low, (int) Math.min(GLOBE.east, right), high));
        if (left <= GLOBE.west) {
            boxes.add(new Box((int) (left + 2 * HALF_TURN_E7), low, GLOBE.east, high));
        }
        if (right >= GLOBE.east) {
            boxes.add(new Box(GLOBE.west, low, (int) (right - 2 * HALF_TURN_E7), high));
        }
        return boxes;
    }

    public boolean overlaps(Box other) {
        return west <= other.east && other.west <= east && south <= other.north && other.south <= north;
    }
}
