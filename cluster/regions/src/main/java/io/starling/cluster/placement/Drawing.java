package io.starling.cluster.placement;

import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.wire.PlaceSample;
import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a box into parts of about one size, from a sample of its objects and queries. */
final class Drawing {
    /** No box is drawn around fewer. */
    static final int LEAST_PLACES = 4;

    /** On each axis, lines are tried at this many even steps of the cost. */
    private static final int STEPS = 24;

    // In box sizes.
    static final double LARGEST_PART = 1.5;
    private static final double LEAST_PART = 0.6;

    /** Beside what its host is seen to spend on rows, a copy costs the ledger and the network, and must match them. */
    private static final double COPY_COST = 3;

    /** The crowd at a line is that within this part of the sample's extent. */
    private static final double NEAR = 0.04;

    record Part(String path, Box box, Cost cost) {}

    /**
     * @param part how much it stands for of the objects, or else of the queries, of the box that it was sampled in
     */
    private record Place(int lonE7, int latE7, double reachMeters, boolean query, Cost of, double part, double size) {
        Place(int lonE7, int latE7, double reachMeters, boolean query, Cost of, double part) {
            this(
                    lonE7,
                    latE7,
                    reachMeters,
                    query,
                    of,
                    part,
                    part * (query ? of.ofOwnQueries() : of.ofObjects + of.ofServing));
        }

        int at(boolean byLongitude) {
            return byLongitude ? lonE7 : latE7;
        }
    }

    /** @param crossed the cost of the queries that span it */
    private record Line(boolean byLongitude, int firstE7, double crossed, double score) {}

    private final double boxSize;
    private final double boxesPerHost;
    private final List<Place> places = new ArrayList<>();

    Drawing(double boxSize, double boxesPerHost) {
        this.boxSize = boxSize;
        this.boxesPerHost = boxesPerHost;
    }

    void add(PlaceSample sample, Box box, Cost cost) {
        int objects = sample.getObjectsCount() / 2;
        double weights =
                sample.getWeightsList().stream().mapToDouble(weight -> weight).sum();
        for (int i = 0; i < objects; i++) {
            int lonE7 = sample.getObjects(2 * i);
            int latE7 = sample.getObjects(2 * i + 1);
            add(new Place(lonE7, latE7, 0, false, cost, 1.0 / objects), box);
        }
        for (int i = 0; i < sample.getWeightsCount(); i++) {
            int lonE7 = sample.getQueries(2 * i);
            int latE7 = sample.getQueries(2 * i + 1);
            add(new Place(lonE7, latE7, sample.getReachMeters(i), true, cost, sample.getWeights(i) / weights), box);
        }
    }

    /** Returns parts that tile the box. There is only one if no line helps. */
    List<Part> draw(String path, Box box) {
        List<Part> parts = new ArrayList<>();
        draw(path, box, sorted(true), sorted(false), parts);
        return parts;
    }

    private void add(Place place, Box box) {
        if (box.contains(place.lonE7, place.latE7)) {
            places.add(place);
        }
    }

    private List<Place> sorted(boolean byLongitude) {
        return places.stream()
                .sorted(Comparator.comparingInt(place -> place.at(byLongitude)))
                .toList();
    }

    private void draw(String path, Box box, List<Place> byLon, List<Place> byLat, List<Part> parts) {
        Cost cost = new Cost();
        cost.known = true;
        double size = 0;
        for (Place place : byLon) {
            cost.add(place.of, place.query ? 0 : place.part, place.query ? place.part : 0);
            size += place.size();
        }
        Line line =
                size < LARGEST_PART * boxSize || byLon.size() < 2 * LEAST_PLACES ? null : bestLine(byLon, byLat, size);
        // Without the line, each further host that the box needs would keep all of its objects.
        double saved =
                COPY_COST * (cost.ofObjects + cost.ofServing) * Math.max(0.5, size / (boxSize * boxesPerHost) - 1);
        if (line == null || line.crossed > saved) {
            parts.add(new Part(path, box, cost));
            return;
        }
        Box lower = Boxes.below(box, line.byLongitude, line.firstE7);
        Box upper = Boxes.from(box, line.byLongitude, line.firstE7);
        draw(path + "0", lower, within(lower, byLon), within(lower, byLat), parts);
        draw(path + "1", upper, within(upper, byLon), within(upper, byLat), parts);
    }

    private static List<Place> within(Box box, List<Place> places) {
        List<Place> inside = new ArrayList<>();
        for (Place place : places) {
            if (box.contains(place.lonE7, place.latE7)) {
                inside.add(place);
            }
        }
        return inside;
    }

    private @Nullable Line bestLine(List<Place> byLon, List<Place> byLat, double size) {
        double latMeters = Sphere.METERS_PER_E7;
        double lonMeters = latMeters * Trig.cos(byLat.get(byLat.size() / 2).latE7);
        double nearMeters = NEAR * Math.max(lonMeters * extent(byLon, true), latMeters * extent(byLat, false));
        Line meridian = bestLine(byLon, true, size, lonMeters, nearMeters);
        Line parallel = bestLine(byLat, false, size, latMeters, nearMeters);
        return meridian == null || (parallel != null && parallel.score < meridian.score) ? parallel : meridian;
    }

    /** That of the middle half, since a few places are always far off. */
    private static double extent(List<Place> sorted, boolean byLongitude) {
        return (double) sorted.get(3 * sorted.size() / 4).at(byLongitude)
                - sorted.get(sorted.size() / 4).at(byLongitude);
    }

    /** The best line runs through a thin crowd, near the middle, and leaves a whole number of boxes on each side. */
    private @Nullable Line bestLine(
            List<Place> sorted, boolean byLongitude, double size, double metersPerE7, double nearMeters) {
        double boxes = (double) Math.round(size / boxSize);
        Line best = null;
        double below = 0;
        double due = 0;
        for (int i = 1; i <= sorted.size() - LEAST_PLACES; i++) {
            below += sorted.get(i - 1).size();
            long last = sorted.get(i - 1).at(byLongitude);
            long next = sorted.get(i).at(byLongitude);
            if (next == last
                    || i < LEAST_PLACES
                    || below < due
                    || Math.min(below, size - below) < LEAST_PART * boxSize) {
                continue;
            }
            due = below + size / STEPS;
            int firstE7 = (int) (last + (next - last + 1) / 2);
            double crossed = 0;
            double near = 0;
            for (Place place : sorted) {
                double meters = metersPerE7 * Math.abs((double) place.at(byLongitude) - firstE7);
                crossed += meters < place.reachMeters ? place.size() : 0;
                near += meters < nearMeters ? place.size() : 0;
            }
            double lower = boxes * below / size;
            double misfit = Math.abs(lower - Math.rint(lower)) / Math.min(lower, boxes - lower);
            double offCentre = below / size - 0.5;
            double score = (crossed + near) / size + misfit / 2 + offCentre * offCentre;
            if (best == null || score < best.score) {
                best = new Line(byLongitude, firstE7, crossed, score);
            }
        }
        return best;
    }
}
