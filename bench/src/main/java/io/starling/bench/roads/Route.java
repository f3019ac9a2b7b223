package io.starling.bench.roads;

import it.unimi.dsi.fastutil.HashCommon;

/** A way along the roads, which many objects share. They shuttle on it, or go round if it is made of loops, each at its own pace. */
public final class Route {
    static final double STAYS = -1;

    /** A corner is four floats: metres from the start, x, y, and the heading of the road that follows. */
    private static final int STRIDE = 4;

    /** Those who move on do so within this much driving, about an hour's. */
    private static final double MOVING_ON_METERS = 30_000;

    private static final double DISTRICT_METERS = 4000;

    private final int town;
    private final int district;
    private final float[] corners;
    private final boolean loops;
    private final double meters;
    private final double leaveMeters;
    private final double arriveMeters;

    /**
     * Unless they are {@link #STAYS}, the part before {@code leaveMeters} lies in one hotspot and the part after
     * {@code arriveMeters} in another. An object shuttles on the first, moves on once, and shuttles on the second.
     */
    Route(int town, float[] corners, boolean loops, double leaveMeters, double arriveMeters) {
        this.town = town;
        this.loops = loops;
        int column = (int) Math.floor(corners[1] / DISTRICT_METERS);
        int row = (int) Math.floor(corners[2] / DISTRICT_METERS);
        district = HashCommon.murmurHash3((town * 1000 + row) * 1000 + column + 1);
        this.corners = corners;
        this.meters = corners[corners.length - STRIDE];
        this.leaveMeters = leaveMeters;
        this.arriveMeters = arriveMeters;
    }

    /** The same for routes that start near each other, and otherwise as if random. */
    public int district() {
        return district;
    }

    public double meters() {
        return meters;
    }

    /** Returns where on a stretch one is after driving it back and forth, negated while on the way back. */
    public static double shuttle(double driven, double stretch) {
        double lap = driven - 2 * stretch * (long) (driven / (2 * stretch));
        return lap <= stretch ? lap : lap - 2 * stretch;
    }

    private double along(double driven, double stretch) {
        return loops ? driven - stretch * (long) (driven / stretch) : shuttle(driven, stretch);
    }

    /** Says where on the route an object is that has driven so far. {@code lot}, from 0 to 1, sets it apart from the others. */
    public void aim(double driven, double lot, Position position) {
        if (leaveMeters == STAYS) {
            double at = along(driven + 2 * meters * lot, meters);
            aimAt(Math.abs(at), at >= 0, position);
            return;
        }
        double transfer = arriveMeters - leaveMeters;
        double sinceLeaving = driven + transfer - lot * MOVING_ON_METERS;
        if (sinceLeaving < 0) {
            double at = along(-sinceLeaving, leaveMeters);
            aimAt(leaveMeters - Math.abs(at), at >= 0, position);
        } else if (sinceLeaving < transfer) {
            aimAt(leaveMeters + sinceLeaving, true, position);
        } else {
            double at = along(sinceLeaving - transfer, meters - arriveMeters);
            aimAt(arriveMeters + Math.abs(at), at >= 0, position);
        }
    }

    public void aimAt(double alongMeters, boolean forwards, Position position) {
        position.route = this;
        position.alongMeters = alongMeters;
        position.forwards = forwards;
    }

    /** Reads the route into the processor's cache, and returns a number that means nothing. */
    public int fetch() {
        return corners.length;
    }

    /** The same for the corners around a place on it. */
    int fetch(double alongMeters) {
        int corner = guessCorner(alongMeters);
        return (int) (corners[Math.max(0, corner - 2 * STRIDE)]
                + corners[corner]
                + corners[Math.min(corners.length - 1, corner + 4 * STRIDE)]);
    }

    /** Turns a place on this route into one on the map. */
    void locate(Position position) {
        double at = position.alongMeters;
        int last = corners.length - 2 * STRIDE;
        int corner = guessCorner(at);
        while (corner > 0 && corners[corner] > at) {
            corner -= STRIDE;
        }
        while (corner < last && corners[corner + STRIDE] <= at) {
            corner += STRIDE;
        }
        int next = corner + STRIDE;
        double part = Math.min(1, (at - corners[corner]) / Math.max(0.01, corners[next] - corners[corner]));
        position.town = town;
        position.x = corners[corner + 1] + part * (corners[next + 1] - corners[corner + 1]);
        position.y = corners[corner + 2] + part * (corners[next + 2] - corners[corner + 2]);
        position.heading = ((int) corners[corner + 3] + (position.forwards ? 0 : 180)) % 360;
    }

    /** Roads are of similar length, so a guess in proportion saves most of a search's cache misses. */
    private int guessCorner(double at) {
        int last = corners.length - 2 * STRIDE;
        return Math.min(last, STRIDE * (int) (at / meters * (last / STRIDE + 1)));
    }
}
