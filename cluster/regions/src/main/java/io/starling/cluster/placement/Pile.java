package io.starling.cluster.placement;

import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.wire.PlaceSample;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A spot that many of a box's objects report. No line divides it, but lines around it free the rest of the box. */
record Pile(int lonE7, int latE7) {
    /** Beside a smaller one, {@link Drawing} still finds a line. */
    private static final double LEAST_PART = 0.25;

    static Optional<Pile> in(PlaceSample sample) {
        Map<Pile, Integer> counts = new HashMap<>();
        int objects = sample.getObjectsCount() / 2;
        for (int i = 0; i < objects; i++) {
            Pile spot = new Pile(sample.getObjects(2 * i), sample.getObjects(2 * i + 1));
            if (counts.merge(spot, 1, Integer::sum) > LEAST_PART * objects) {
                return Optional.of(spot);
            }
        }
        return Optional.empty();
    }

    /** Returns parts that tile the box: up to four around the spot, and the spot. */
    List<Drawing.Part> cutOut(Tile tile, PlaceSample sample) {
        List<Drawing.Part> parts = new ArrayList<>();
        String path = tile.path;
        Box rest = tile.box;
        for (boolean byLongitude : List.of(true, false)) {
            int at = byLongitude ? lonE7 : latE7;
            if (at > (byLongitude ? rest.west() : rest.south())) {
                parts.add(part(path + "0", Boxes.below(rest, byLongitude, at), tile.cost, sample));
                rest = Boxes.from(rest, byLongitude, at);
                path += "1";
            }
            if (at < (byLongitude ? rest.east() : rest.north())) {
                parts.add(part(path + "1", Boxes.from(rest, byLongitude, at + 1), tile.cost, sample));
                rest = Boxes.below(rest, byLongitude, at + 1);
                path += "0";
            }
        }
        parts.add(part(path, rest, tile.cost, sample));
        return parts;
    }

    private static Drawing.Part part(String path, Box box, Cost whole, PlaceSample sample) {
        int inside = 0;
        for (int i = 0; i < sample.getObjectsCount(); i += 2) {
            inside += box.contains(sample.getObjects(i), sample.getObjects(i + 1)) ? 1 : 0;
        }
        Cost cost = new Cost();
        cost.add(whole, 2.0 * inside / sample.getObjectsCount(), 0);
        return new Drawing.Part(path, box, cost);
    }
}
