package io.starling.cluster.bounds;

import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The edges of some boxes, each side in rising order. An edge has its place in the high half and its box's number in the
 * low one. They are sorted once, since a tree of thousands of boxes is built while queries wait.
 */
final class Edges {
    final long[] wests;
    final long[] easts;
    final long[] souths;
    final long[] norths;

    private final Box[] boxes;

    private Edges(Box[] boxes, long[] wests, long[] easts, long[] souths, long[] norths) {
        this.boxes = boxes;
        this.wests = wests;
        this.easts = easts;
        this.souths = souths;
        this.norths = norths;
    }

    static Edges of(Box[] boxes) {
        return new Edges(
                boxes,
                sorted(boxes, Box::west),
                sorted(boxes, Box::east),
                sorted(boxes, Box::south),
                sorted(boxes, Box::north));
    }

    static int place(long edge) {
        return (int) (edge >> Integer.SIZE);
    }

    /** Those of the boxes that overlap the cell. */
    Edges within(Box cell) {
        return new Edges(boxes, keep(wests, cell), keep(easts, cell), keep(souths, cell), keep(norths, cell));
    }

    /** Takes an item for each of the original boxes, and returns those of these boxes in the same order. */
    <T> List<T> among(List<T> items) {
        int[] numbers = new int[wests.length];
        Arrays.setAll(numbers, i -> (int) wests[i]);
        Arrays.sort(numbers);
        List<T> own = new ArrayList<>(numbers.length);
        for (int number : numbers) {
            own.add(items.get(number));
        }
        return own;
    }

    private long[] keep(long[] side, Box cell) {
        long[] kept = new long[side.length];
        int count = 0;
        for (long edge : side) {
            if (boxes[(int) edge].overlaps(cell)) {
                kept[count++] = edge;
            }
        }
        return Arrays.copyOf(kept, count);
    }

    private static long[] sorted(Box[] boxes, ToIntFunction<Box> side) {
        long[] edges = new long[boxes.length];
        Arrays.setAll(edges, i -> (long) side.applyAsInt(boxes[i]) << Integer.SIZE | i);
        Arrays.sort(edges);
        return edges;
    }
}
