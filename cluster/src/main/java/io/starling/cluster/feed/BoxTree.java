package io.starling.cluster.feed;

import io.starling.cluster.env.Boxes;
import io.starling.model.geo.Box;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the items whose boxes hold a place. The boxes may overlap and leave holes. */
final class BoxTree<T> {
    private final Node<T> root;

    BoxTree(List<T> items, Function<T, Box> boxOf) {
        root = build(Box.GLOBE, items, boxOf);
    }

    /** Places that no box edge separates get the same list instance. */
    List<T> at(int lonE7, int latE7) {
        Node<T> node = root;
        while (true) {
            Node<T> next = (node.byLongitude ? lonE7 : latE7) < node.firstHigh ? node.low : node.high;
            if (next == null) {
                return node.items;
            }
            node = next;
        }
    }

    private static <T> Node<T> build(Box cell, List<T> items, Function<T, Box> boxOf) {
        List<Box> boxes = items.stream().map(boxOf).toList();
        Line byLon = bestLine(sorted(boxes, Box::west), sorted(boxes, Box::east), cell.west(), cell.east());
        Line byLat = bestLine(sorted(boxes, Box::south), sorted(boxes, Box::north), cell.south(), cell.north());
        if (byLon.equals(Line.NONE) && byLat.equals(Line.NONE)) {
            return new Node<>(false, 0, null, null, List.copyOf(items));
        }
        boolean byLongitude = byLon.cost <= byLat.cost;
        int line = byLongitude ? byLon.firstHigh : byLat.firstHigh;
        return new Node<>(
                byLongitude,
                line,
                part(Boxes.below(cell, byLongitude, line), items, boxOf),
                part(Boxes.from(cell, byLongitude, line), items, boxOf),
                List.of());
    }

    private static <T> Node<T> part(Box cell, List<T> items, Function<T, Box> boxOf) {
        return build(
                cell,
                items.stream().filter(item -> boxOf.apply(item).overlaps(cell)).toList(),
                boxOf);
    }

    private static int[] sorted(List<Box> boxes, ToIntFunction<Box> edge) {
        int[] edges = new int[boxes.size()];
        Arrays.setAll(edges, i -> edge.applyAsInt(boxes.get(i)));
        Arrays.sort(edges);
        return edges;
    }

    /** Of the box edges inside the cell, the one that cuts few boxes and leaves about as many on each side. */
    private static Line bestLine(int[] starts, int[] ends, int cellStart, int cellEnd) {
        Line best = Line.NONE;
        int started = 0;
        int ended = 0;
        while (ended < ends.length) {
            int line = started < starts.length ? Math.min(starts[started], ends[ended] + 1) : ends[ended] + 1;
            while (ended < ends.length && ends[ended] < line) {
                ended++;
            }
            int low = started;
            int high = ends.length - ended;
            int cost = Math.max(low, high) + 2 * (low + high);
            if (line > cellStart && line <= cellEnd && cost < best.cost) {
                best = new Line(line, cost);
            }
            while (started < starts.length && starts[started] <= line) {
                started++;
            }
        }
        return best;
    }

    private record Line(int firstHigh, int cost) {
        static final Line NONE = new Line(0, Integer.MAX_VALUE);
    }

    private record Node<T>(
            boolean byLongitude,
            int firstHigh,
            @Nullable Node<T> low,
            @Nullable Node<T> high,
            List<T> items) {}
}
