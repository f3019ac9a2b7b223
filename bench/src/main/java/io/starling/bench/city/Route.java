package io.starling.bench.city;

/** A way along the roads, which many objects share. They shuttle on it, each at its own pace. */
final class Route {
    static final double STAYS = -1;

    /** A corner is four floats: metres from the start, x, y, and the heading of the road that follows. */
    private static final int STRIDE = 4;

    /** Those who move on do so within this much driving, about an hour's. */
    private static final double MOVING_ON_METERS = 30_000;

    private final float[] corners;
    private final double meters;
    private final double leaveMeters;
    private final double arriveMeters;

    /**
     * Unless they are {@link #STAYS}, the part before {@code leaveMeters} lies in one hotspot and the part after
     * {@code arriveMeters} in another. An object shuttles on the first, moves on once, and shuttles on the second.
     */
    Route(float[] corners, double leaveMeters, double arriveMeters) {
        this.corners = corners;
        this.meters = corners[corners.length - STRIDE];
        this.leaveMeters = leaveMeters;
        this.arriveMeters = arriveMeters;
    }

    double meters() {
        return meters;
    }

    /** Returns where on a stretch one is after driving it back and forth, negated while on the way back. */
    static double shuttle(double driven, double stretch) {
        double lap = driven - 2 * stretch * (long) (driven / (2 * stretch));
        return lap <= stretch ? lap : lap - 2 * stretch;
    }

    /** Places an object that has driven so far. {@code lot}, from 0 to 1, sets it apart from the others. */
    void place(double driven, double lot, Fix fix) {
        if (leaveMeters == STAYS) {
            double at = shuttle(driven + 2 * meters * lot, meters);
            locate(Math.abs(at), at >= 0, fix);
            return;
        }
        double transfer = arriveMeters - leaveMeters;
        double sinceLeaving = driven + transfer - lot * MOVING_ON_METERS;
        if (sinceLeaving < 0) {
            double at = shuttle(-sinceLeaving, leaveMeters);
            locate(leaveMeters - Math.abs(at), at >= 0, fix);
        } else if (sinceLeaving < transfer) {
            locate(leaveMeters + sinceLeaving, true, fix);
        } else {
            double at = shuttle(sinceLeaving - transfer, meters - arriveMeters);
            locate(arriveMeters + Math.abs(at), at >= 0, fix);
        }
    }

    void locate(double at, boolean forwards, Fix fix) {
        int last = corners.length - 2 * STRIDE;
        // Roads are of similar length, so a guess in proportion saves most of a search's cache misses.
        int corner = Math.min(last, STRIDE * (int) (at / meters * (last / STRIDE + 1)));
        while (corner > 0 && corners[corner] > at) {
            corner -= STRIDE;
        }
        while (corner < last && corners[corner + STRIDE] <= at) {
            corner += STRIDE;
        }
        int next = corner + STRIDE;
        double part = Math.min(1, (at - corners[corner]) / Math.max(0.01, corners[next] - corners[corner]));
        fix.x = corners[corner + 1] + part * (corners[next + 1] - corners[corner + 1]);
        fix.y = corners[corner + 2] + part * (corners[next + 2] - corners[corner + 2]);
        fix.heading = ((int) corners[corner + 3] + (forwards ? 0 : 180)) % 360;
    }
}
