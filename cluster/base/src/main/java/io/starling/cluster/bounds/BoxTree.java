package io.starling.cluster.bounds;

import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds the items whose boxes hold a place. The boxes may overlap and leave holes. */
public final class BoxTree<T> {
    private static final int FORK_INTS = 4;

    /** For each fork: 1 if it cuts by longitude, its line, and its low and high child. Leaf n is the child ~n. */
    private final IntArrayList building = new IntArrayList();

    private final List<Leaf<T>> leaves = new ArrayList<>();
    private final List<Box> forkCells = new ArrayList<>();
    private final int[] forks;
    private final int root;

    public BoxTree(List<T> items, Function<T, Box> boxOf) {
        root = build(Box.GLOBE, Edges.of(items.stream().map(boxOf).toArray(Box[]::new)), items);
        forks = building.toIntArray();
    }

    /** By their numbers. */
    public List<Leaf<T>> leaves() {
        return leaves;
    }

    public Leaf<T> at(int lonE7, int latE7) {
        return leaves.get(leafAt(lonE7, latE7));
    }

    public int leafAt(int lonE7, int latE7) {
        int node = root;
        while (node >= 0) {
            node = child(node, lonE7, latE7);
        }
        return ~node;
    }

    /** Finds the leaves of the batch's first places. They go down level by level, so that none waits for another. */
    public void locate(Batch batch, int count) {
        int[] nodes = batch.nodes;
        int[] going = batch.going;
        for (int i = 0; i < count; i++) {
            nodes[i] = root;
            going[i] = i;
        }
        for (int left = root < 0 ? 0 : count, kept; left > 0; left = kept) {
            kept = 0;
            for (int j = 0; j < left; j++) {
                int i = going[j];
                int node = child(nodes[i], batch.lonsE7[i], batch.latsE7[i]);
                nodes[i] = node;
                going[kept] = i;
                kept += ~node >>> 31;
            }
        }
    }

    /** Objects come in no order of place, so the way down is computed: a branch would be guessed wrong half the time. */
    private int child(int fork, int lonE7, int latE7) {
        long coordinate = latE7 + forks[fork] * ((long) lonE7 - latE7);
        return forks[fork + 3 + (int) ((coordinate - forks[fork + 1]) >> 63)];
    }

    /** Whether the test holds for each leaf whose cell is touched. It stops at the first for which it does not. */
    public boolean allMatch(Predicate<Box> touches, Predicate<Leaf<T>> test) {
        return allMatch(root, touches, test);
    }

    private boolean allMatch(int node, Predicate<Box> touches, Predicate<Leaf<T>> test) {
        if (node < 0) {
            Leaf<T> leaf = leaves.get(~node);
            return !touches.test(leaf.cell) || test.test(leaf);
        }
        return !touches.test(forkCells.get(node / FORK_INTS))
                || (allMatch(forks[node + 2], touches, test) && allMatch(forks[node + 3], touches, test));
    }

    private int build(Box cell, Edges edges, List<T> items) {
        Line byLon = bestLine(edges.wests, edges.easts, cell.west(), cell.east());
        Line byLat = bestLine(edges.souths, edges.norths, cell.south(), cell.north());
        if (byLon.cost == Line.NO_COST && byLat.cost == Line.NO_COST) {
            leaves.add(new Leaf<>(cell, edges.among(items)));
            return ~(leaves.size() - 1);
        }
        boolean byLongitude = byLon.cost <= byLat.cost;
        int line = byLongitude ? byLon.firstHigh : byLat.firstHigh;
        Box below = Boxes.below(cell, byLongitude, line);
        Box from = Boxes.from(cell, byLongitude, line);
        int low = build(below, edges.within(below), items);
        int high = build(from, edges.within(from), items);
        building.addElements(building.size(), new int[] {byLongitude ? 1 : 0, line, low, high});
        forkCells.add(cell);
        return building.size() - FORK_INTS;
    }

    /** Of the box edges inside the cell, the one that cuts few boxes and leaves about as many on each side. */
    private static Line bestLine(long[] starts, long[] ends, int cellStart, int cellEnd) {
        int bestLine = 0;
        int bestCost = Line.NO_COST;
        int started = 0;
        int ended = 0;
        while (ended < ends.length) {
            int afterEnd = Edges.place(ends[ended]) + 1;
            int line = started < starts.length ? Math.min(Edges.place(starts[started]), afterEnd) : afterEnd;
            while (ended < ends.length && Edges.place(ends[ended]) < line) {
                ended++;
            }
            int low = started;
            int high = ends.length - ended;
            int cost = Math.max(low, high) + 2 * (low + high);
            if (line > cellStart && line <= cellEnd && cost < bestCost) {
                bestLine = line;
                bestCost = cost;
            }
            while (started < starts.length && Edges.place(starts[started]) <= line) {
                started++;
            }
        }
        return new Line(bestLine, bestCost);
    }

    private record Line(int firstHigh, int cost) {
        static final int NO_COST = Integer.MAX_VALUE;
    }

    /** Room for places that are looked up together. */
    public static final class Batch {
        public static final int PLACES = 128;

        private final int[] lonsE7 = new int[PLACES];
        private final int[] latsE7 = new int[PLACES];
        private final int[] nodes = new int[PLACES];
        private final int[] going = new int[PLACES];

        public void set(int index, int lonE7, int latE7) {
            lonsE7[index] = lonE7;
            latsE7[index] = latE7;
        }

        /** The number of the leaf that {@link BoxTree#locate} has found. */
        public int leaf(int index) {
            return ~nodes[index];
        }

        public int lonE7(int index) {
            return lonsE7[index];
        }
    }

    /** A cell that no box edge crosses, and the items that cover it. */
    public record Leaf<T>(Box cell, List<T> items) {}
}
