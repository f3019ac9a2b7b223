package io.starling.index.cells;

import io.starling.model.Limits;
import io.starling.model.geo.Box;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import java.util.List;

/** The places that a grid can hold. Its largest cells start at the south-west corner, and are 2^bits wide and high. */
public record GridFrame(int west, int south, int east, int north, int bits) {
    public static GridFrame of(Box box) {
        int span = (box.east() - box.west()) | (box.north() - box.south()) | 1;
        return new GridFrame(
                box.west(), box.south(), box.east(), box.north(), Integer.SIZE - Integer.numberOfLeadingZeros(span));
    }

    /** Holds every place to which look-ahead can take an object from the box. */
    public static GridFrame ahead(Box box) {
        List<Box> reached = box.widenedBy(Sphere.TOP_SPEED * Limits.AHEAD_SECONDS);
        return of(reached.stream().reduce(Box::joinedWith).orElseThrow());
    }

    /** Returns the way down to a place: its offsets east and north, each shifted to the top of one half of a long. */
    public long path(long place) {
        int shift = Integer.SIZE - bits;
        return Place.of((Place.lon(place) - west) << shift, (Place.lat(place) - south) << shift);
    }

    /** Returns the quarter that a path takes at a depth, from 0: east adds 1, north 2. */
    public static int quarter(long path, int depth) {
        long rest = path << depth;
        return (int) (rest >>> 63 | (rest >>> 30 & 2));
    }

    /** Returns for how many steps two paths agree. */
    public static int sharedDepth(long path, long other) {
        long differences = path ^ other;
        return Integer.numberOfLeadingZeros((int) (differences >>> 32 | differences));
    }

    public long clamp(long lonE7, long latE7) {
        return Place.of((int) Math.max(west, Math.min(east, lonE7)), (int) Math.max(south, Math.min(north, latE7)));
    }
}
