package io.starling.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;

/** The slots in each cell of a single coordinate. They are in id order, which is the order in which they rank. */
final class Piles {
    private final Ids ids;
    private final Int2ObjectOpenHashMap<IntArrayList> byCell = new Int2ObjectOpenHashMap<>(0);

    Piles(Ids ids) {
        this.ids = ids;
    }

    /** The cell has a pile. */
    IntArrayList at(int cell) {
        return Objects.requireNonNull(byCell.get(cell));
    }

    /** Returns the cell's pile, and forgets it. */
    IntArrayList take(int cell) {
        return Objects.requireNonNull(byCell.remove(cell));
    }

    void add(int cell, int slot) {
        IntArrayList pile = byCell.computeIfAbsent(cell, unused -> new IntArrayList());
        pile.add(firstNotBefore(pile, slot), slot);
    }

    /** Returns whether that was the last of the pile. */
    boolean remove(int cell, int slot) {
        IntArrayList pile = at(cell);
        int at = firstNotBefore(pile, slot);
        // Within one settle an id can be here under its new key before its old key is dropped.
        while (pile.getInt(at) != slot) {
            at++;
        }
        pile.removeInt(at);
        if (pile.isEmpty()) {
            byCell.remove(cell);
        }
        return pile.isEmpty();
    }

    private int firstNotBefore(IntArrayList pile, int slot) {
        int low = 0;
        int high = pile.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (ids.compare(pile.getInt(middle), slot) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
