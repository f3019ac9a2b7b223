package io.starling.index.cells;

import io.starling.index.objects.Motion;
import io.starling.model.Limits;
import io.starling.model.geo.Sphere;

/**
 * A tree of cells over some of a region's objects, by where they are or by where they will be. It starts as one cell,
 * which divides first by speed class and then into quarters, again and again.
 */
public final class Grid {
    /** In place of a group: the root has not divided, and holds all speeds. */
    public static final int ALL_SPEEDS = 3;

    private static final double[] TOP_SPEEDS = {0, Motion.TOWN_SPEED, Motion.ROAD_SPEED, Sphere.TOP_SPEED};

    public final int root;
    public final Frame frame;

    /** How far ahead of their reports its objects are placed. */
    public final double seconds;

    /** The number of the selection whose objects it holds. */
    public final int selection;

    public final Grid[] alone = {this};

    public int objects;

    /** The queries that have it in their plan. */
    public int users;

    public boolean filled;

    /** The snapshot at which it was last known to be of use. */
    public long wantedAt;

    Grid(int root, Frame frame, double seconds, int selection) {
        this.root = root;
        this.frame = frame;
        this.seconds = seconds;
        this.selection = selection;
    }

    public boolean looksAhead() {
        return seconds > 0;
    }

    /** In the present no class drifts, so they share their cells, and each {@link SlotLists} keeps them apart. */
    public int groups() {
        return looksAhead() ? TOP_SPEEDS.length : 1;
    }

    public int group(long motion) {
        return looksAhead() ? Motion.projectedClass(motion) : 0;
    }

    /** Returns how fast look-ahead moves the group's objects at most, in metres a second. */
    public double topSpeed(int group) {
        return looksAhead() ? TOP_SPEEDS[group] : 0;
    }

    /**
     * Returns how far a group's objects may be from their places here at another time, if they are then within that
     * many metres of the centre.
     */
    double marginMeters(int group, Centre centre, double meters, double aheadSeconds) {
        return topSpeed(group) * Math.abs(aheadSeconds - seconds) + strayMeters(group, centre, meters, seconds);
    }

    /** The same beyond the rim of a cover, as its shape measures distances. */
    double marginE7(int group, long shape) {
        double speed = topSpeed(group);
        if (speed == 0) {
            return 0;
        }
        // Near a pole, or for a disc too large to have a length of longitude, the shape's measure says too little.
        double leastCos = Cover.lonLength(shape) - 2 * speed * Limits.AHEAD_SECONDS / Sphere.RADIUS_METERS;
        double meters = speed * (Math.abs(Cover.seconds(shape) - seconds) + 0.01)
                + Track.strayMeters(leastCos, speed * seconds);
        return leastCos < 0.1 ? Double.POSITIVE_INFINITY : 1.05 * meters / Sphere.METERS_PER_E7;
    }

    /** Returns how far the {@link Track} of such an object may be off after that long. */
    double strayMeters(int group, Centre centre, double meters, double afterSeconds) {
        double speed = topSpeed(group);
        double leastCos = centre.cosLat() - (1.6 * meters + speed * Limits.AHEAD_SECONDS) / Sphere.RADIUS_METERS;
        return looksAhead() ? Track.strayMeters(leastCos, speed * afterSeconds) : 0;
    }

    /** Returns the way down to an object. The track is scratch space. */
    long path(long place, long motion, Track track) {
        if (!looksAhead()) {
            return frame.path(place);
        }
        track.lay(place, motion);
        return frame.path(track.placeIn(this));
    }
}
