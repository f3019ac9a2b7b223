package io.starling.index.cells;

import io.starling.index.objects.Motion;
import io.starling.model.Limits;
import io.starling.model.geo.Sphere;

/**
 * A tree of cells over some of a region's objects, by where they are or by where they will be. It starts as one cell,
 * which divides into quarters, again and again.
 *
 * <p>A grid that looks ahead holds one speed class, since speed decides how far its objects stray from their places at
 * other times. In the present none strays, so the classes share their cells, and {@link SlotLists} keeps them apart.
 */
public final class Grid {
    /** In place of a speed class: it is about the present. */
    public static final int ALL_SPEEDS = -1;

    private static final double[] TOP_SPEEDS = {0, Motion.TOWN_SPEED, Motion.ROAD_SPEED, Sphere.TOP_SPEED};

    public static final int SPEED_CLASSES = TOP_SPEEDS.length;

    public final int root;
    public final GridFrame frame;

    /** That of {@link Motion#projectedClass}, or {@link #ALL_SPEEDS}. */
    public final int speedClass;

    /** How fast look-ahead moves its objects at most, in metres a second. */
    public final double topSpeed;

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

    /** Where its objects have been reported. */
    private final GridFrame origin;

    Grid(int root, GridFrame origin, GridFrame frame, int speedClass, double seconds, int selection) {
        this.origin = origin;
        this.root = root;
        this.frame = frame;
        this.speedClass = speedClass;
        this.seconds = seconds;
        this.selection = selection;
        topSpeed = looksAhead() ? TOP_SPEEDS[speedClass] : 0;
    }

    public boolean looksAhead() {
        return speedClass != ALL_SPEEDS;
    }

    /** Whether it holds those of its selection's objects that move like this. */
    public boolean takes(long motion) {
        return !looksAhead() || Motion.projectedClass(motion) == speedClass;
    }

    /**
     * Returns how far its objects may be from their places here at another time, if they are then within that many metres
     * of the centre.
     */
    double marginMeters(Centre centre, double meters, double aheadSeconds) {
        return topSpeed * Math.abs(aheadSeconds - seconds) + strayMeters(centre, meters, seconds);
    }

    /** Whether its class is too slow to come within a chord of the centre. Most are, for a query that is centred far away. */
    boolean isTooSlowFor(Centre centre, double chord, double aheadSeconds) {
        double reach = Centre.loosened(chord + topSpeed * aheadSeconds) + 1;
        return looksAhead()
                && centre.leastSquaredChord(origin.west(), origin.south(), origin.bits(), origin) > reach * reach;
    }

    /** The same as {@link #marginMeters} beyond the rim of a cover, as its shape measures distances. */
    double marginE7(long shape) {
        if (topSpeed == 0) {
            return 0;
        }
        // Near a pole, or for a disc too large to have a length of longitude, the shape's measure says too little.
        double leastCos = Cover.lonLength(shape) - 2 * topSpeed * Limits.AHEAD_SECONDS / Sphere.RADIUS_METERS;
        double meters = topSpeed * (Math.abs(Cover.seconds(shape) - seconds) + 0.01)
                + Track.strayMeters(leastCos, topSpeed * seconds);
        return leastCos < 0.1 ? Double.POSITIVE_INFINITY : 1.05 * meters / Sphere.METERS_PER_E7;
    }

    /** Returns how far the {@link Track} of such an object may be off after that long. */
    double strayMeters(Centre centre, double meters, double afterSeconds) {
        double leastCos = centre.cosLat() - (1.6 * meters + topSpeed * Limits.AHEAD_SECONDS) / Sphere.RADIUS_METERS;
        return looksAhead() ? Track.strayMeters(leastCos, topSpeed * afterSeconds) : 0;
    }

    /** Returns the way down to an object. The track is scratch space. */
    long path(long place, long motion, Track track) {
        if (topSpeed == 0) {
            return frame.path(place);
        }
        track.lay(place, motion);
        return frame.path(track.placeIn(frame, seconds));
    }
}
