package io.starling.index.cells;

import io.starling.index.objects.IdTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;

/**
 * The objects of a cell that is one coordinate, and too full. They rank by id, but only as many as searches have asked for
 * are kept in that order, so the others come and go for the price of one comparison.
 */
public final class Pile {
    private static final int SAMPLES = 64;

    private final IntComparator byId;

    /** Each is {@link SlotLists#marked}. */
    private final IntOpenHashSet all;

    /** The first in id order. */
    private final IntArrayList head = new IntArrayList(0);

    Pile(IdTable ids, int[] marked, int start, int end) {
        // An id can be here under its new key before its old key is dropped.
        byId = (slot, other) -> {
            int order = ids.compare(slot, other);
            return order != 0 ? order : Integer.compare(slot, other);
        };
        all = new IntOpenHashSet(marked, start, end - start);
    }

    public int size() {
        return all.size();
    }

    /** Returns the object with this rank, from 0. Several threads may search at once. */
    public synchronized int get(int rank) {
        while (rank >= head.size()) {
            lengthenHead();
        }
        return head.getInt(rank);
    }

    void add(int marked) {
        int slot = SlotLists.slot(marked);
        all.add(marked);
        if (isUnderHead(slot)) {
            head.add(~IntArrays.binarySearch(head.elements(), 0, head.size(), slot, byId), slot);
            head.size(Math.min(head.size(), 4_096 + all.size() / 8));
        }
    }

    void remove(int marked) {
        int slot = SlotLists.slot(marked);
        all.remove(marked);
        if (isUnderHead(slot)) {
            head.removeInt(IntArrays.binarySearch(head.elements(), 0, head.size(), slot, byId));
        }
    }

    void collect(IntArrayList into) {
        all.forEach((int marked) -> into.add(SlotLists.slot(marked)));
    }

    int[] marked() {
        return all.toIntArray();
    }

    private boolean isUnderHead(int slot) {
        return !head.isEmpty() && byId.compare(slot, head.getInt(head.size() - 1)) <= 0;
    }

    /** Takes about four times as many, and at least a few hundredths of all, since each time reads every id. */
    private void lengthenHead() {
        int[] slots = marked();
        Arrays.setAll(slots, i -> SlotLists.slot(slots[i]));
        int[] sample = new int[Math.min(SAMPLES, slots.length)];
        for (int i = 0; i < sample.length; i++) {
            sample[i] = slots[i * (slots.length / sample.length)];
        }
        IntArrays.quickSort(sample, byId);
        int before = head.size();
        for (long at = 1 + (4L * before + 32) * sample.length / slots.length; head.size() <= before; at *= 2) {
            head.clear();
            for (int slot : slots) {
                if (at >= sample.length || byId.compare(slot, sample[(int) at]) <= 0) {
                    head.add(slot);
                }
            }
        }
        head.unstableSort(byId);
    }
}
