package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Trig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Covers a long thin area, such as a road's corridor, with a string of small boxes. Listed under the one circle around it,
 * it would be hit by every change in a whole district.
 */
final class Beads {
    private static final int STRIPS = 32;

    /** More covers cost more to list, so they must save most of the hits. */
    private static final double MOST_AREA_SHARE = 0.25;

    private final boolean alongLon;
    private final double start;
    private final double stripE7;

    // For each strip across the longer side, the extent of the edges within it.
    private final double[] least = new double[STRIPS];
    private final double[] most = new double[STRIPS];

    private Beads(boolean alongLon, double start, double lengthE7) {
        this.alongLon = alongLon;
        this.start = start;
        stripE7 = (lengthE7 + 1) / STRIPS;
        Arrays.fill(least, Double.POSITIVE_INFINITY);
        Arrays.fill(most, Double.NEGATIVE_INFINITY);
    }

    /** Returns boxes with different centres that hold all of the rings' insides, or none if that gains little. */
    static List<Box> around(Ring[] rings, Box bounds) {
        double cosLat = Trig.cos((bounds.south() + bounds.north()) / 2.0);
        double widthE7 = (double) bounds.east() - bounds.west();
        double heightE7 = (double) bounds.north() - bounds.south();
        Beads beads = widthE7 * cosLat > heightE7
                ? new Beads(true, bounds.west(), widthE7)
                : new Beads(false, bounds.south(), heightE7);
        for (Ring ring : rings) {
            for (int edge = 0; edge < ring.edges(); edge++) {
                if (beads.alongLon) {
                    beads.add(ring.lon(edge), ring.lat(edge), ring.lon(edge + 1), ring.lat(edge + 1));
                } else {
                    beads.add(ring.lat(edge), ring.lon(edge), ring.lat(edge + 1), ring.lon(edge + 1));
                }
            }
        }
        List<Box> boxes = beads.boxes();
        double area =
                boxes.stream().mapToDouble(box -> squaredDiagonal(box, cosLat)).sum();
        return beads.stripE7 > 4 && area < MOST_AREA_SHARE * squaredDiagonal(bounds, cosLat) ? boxes : List.of();
    }

    /** Takes in an edge, whose x runs along the longer side. */
    private void add(double fromX, double fromY, double toX, double toY) {
        double lowX = Math.min(fromX, toX);
        double highX = Math.max(fromX, toX);
        for (int strip = (int) ((lowX - start) / stripE7); strip <= (int) ((highX - start) / stripE7); strip++) {
            double enterY = fromY;
            double leaveY = toY;
            if (fromX != toX) {
                double slope = (toY - fromY) / (toX - fromX);
                enterY = fromY + slope * (Math.max(lowX, start + strip * stripE7) - fromX);
                leaveY = fromY + slope * (Math.min(highX, start + (strip + 1) * stripE7) - fromX);
            }
            least[strip] = Math.min(least[strip], Math.min(enterY, leaveY));
            most[strip] = Math.max(most[strip], Math.max(enterY, leaveY));
        }
    }

    private List<Box> boxes() {
        List<Box> boxes = new ArrayList<>();
        for (int strip = 0; strip < STRIPS; strip++) {
            if (least[strip] <= most[strip]) {
                int fromX = (int) Math.floor(start + strip * stripE7);
                int toX = (int) Math.ceil(start + (strip + 1) * stripE7);
                int fromY = (int) Math.floor(least[strip]);
                int toY = (int) Math.ceil(most[strip]);
                boxes.add(alongLon ? new Box(fromX, fromY, toX, toY) : new Box(fromY, fromX, toY, toX));
            }
        }
        return boxes;
    }

    private static double squaredDiagonal(Box box, double cosLat) {
        double width = ((double) box.east() - box.west()) * cosLat;
        double height = (double) box.north() - box.south();
        return width * width + height * height;
    }
}
