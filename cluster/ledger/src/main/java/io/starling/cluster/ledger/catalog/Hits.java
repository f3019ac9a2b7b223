package io.starling.cluster.ledger.catalog;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Predicate;

/** A list of editions by their indexes. Every report fills one, and to store a number is far cheaper than a reference. */
public final class Hits {
    int[] indexes = new int[16];
    int size;

    final FenceGrid.Search collector = (cell, west, south, east, north) -> {
        FenceGrid.collect(cell, west, south, east, north, this);
        return true;
    };

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    public Edition get(int place, Editions editions) {
        return editions.at(indexes[place]);
    }

    public void add(Edition edition) {
        withRoom(1)[size++] = edition.index;
    }

    /** By fence and then by serial, without repeats. */
    public void sort(Editions editions) {
        if (size > 1) {
            IntArrays.quickSort(indexes, 0, size, (one, other) -> compare(editions.at(one), editions.at(other)));
            int kept = 1;
            for (int i = 1; i < size; i++) {
                indexes[kept] = indexes[i];
                kept += indexes[kept] == indexes[kept - 1] ? 0 : 1;
            }
            size = kept;
        }
    }

    public void keepIf(Editions editions, Predicate<Edition> test) {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            indexes[kept] = indexes[i];
            kept += test.test(get(i, editions)) ? 1 : 0;
        }
        size = kept;
    }

    /** Keeps so many with the lowest serials, and returns the highest of those. It must have as many, and no repeats. */
    public long keepOldest(Editions editions, int count) {
        long last = Arrays.stream(indexes, 0, size)
                .mapToLong(index -> editions.at(index).serial)
                .sorted()
                .toArray()[count - 1];
        keepIf(editions, edition -> edition.serial <= last);
        return last;
    }

    int[] withRoom(int more) {
        if (size + more > indexes.length) {
            indexes = Arrays.copyOf(indexes, 2 * (size + more));
        }
        return indexes;
    }

    private static int compare(Edition one, Edition other) {
        return one.fence != other.fence ? Long.compare(one.fence, other.fence) : Long.compare(one.serial, other.serial);
    }
}
