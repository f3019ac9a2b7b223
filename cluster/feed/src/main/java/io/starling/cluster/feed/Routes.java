package io.starling.cluster.feed;

import io.starling.cluster.bounds.BoxTree;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Finds the regions that hold a place. The globe is cut into cells that no region's edge crosses. */
final class Routes {
    /** A cell that no region holds, and that contains no place. */
    static final int NOWHERE = 0;

    private static final int WEST = 0;
    private static final int SOUTH = 1;
    private static final int EAST = 2;
    private static final int NORTH = 3;
    private static final int COUNT = 4;
    private static final int HOLDERS = 5;

    private final BoxTree<Target> tree;

    /** For each cell: its edges, how many regions hold it, and their numbers. A cell is known by where that starts. */
    private final int[] cells;

    private final int[] cellByLeaf;

    Routes(List<Target> targets) {
        tree = new BoxTree<>(targets, target -> target.box);
        var all = IntArrayList.of(1, 1, 0, 0, 0);
        cellByLeaf = new int[tree.leaves().size()];
        for (int leaf = 0; leaf < cellByLeaf.length; leaf++) {
            Box box = tree.leaves().get(leaf).cell();
            List<Target> holders = tree.leaves().get(leaf).items();
            cellByLeaf[leaf] = all.size();
            all.addElements(all.size(), new int[] {box.west(), box.south(), box.east(), box.north(), holders.size()});
            holders.forEach(holder -> all.add(holder.number));
        }
        cells = all.toIntArray();
    }

    void locate(BoxTree.Batch places, int count) {
        tree.locate(places, count);
    }

    /** For a place that has been located. */
    int cellOf(BoxTree.Batch places, int index) {
        return places.lonE7(index) == ShardWatcher.Contents.ABSENT ? NOWHERE : cellByLeaf[places.leaf(index)];
    }

    /** All cells are below it. */
    int cellLimit() {
        return cells.length;
    }

    int cellAt(int lonE7, int latE7) {
        return cellByLeaf[tree.leafAt(lonE7, latE7)];
    }

    boolean contains(int cell, int lonE7, int latE7) {
        return lonE7 >= cells[cell + WEST]
                && lonE7 <= cells[cell + EAST]
                && latE7 >= cells[cell + SOUTH]
                && latE7 <= cells[cell + NORTH];
    }

    int holders(int cell) {
        return cells[cell + COUNT];
    }

    int holder(int cell, int index) {
        return cells[cell + HOLDERS + index];
    }

    boolean holds(int region, int cell) {
        for (int i = 0; i < holders(cell); i++) {
            if (holder(cell, i) == region) {
                return true;
            }
        }
        return false;
    }
}
