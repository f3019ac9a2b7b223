package io.starling.index.objects;

import io.starling.index.labels.LabelTable;
import io.starling.index.store.Bits;
import io.starling.model.geo.Box;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;

/**
 * The objects that have changed since one settle, found by where they were then. It reads only the {@link ObjectHistory}, and
 * what it knows stays true as more objects change. It is valid while the fleet remembers that settle.
 */
public final class Past {
    private static final int ENTRIES_PER_TILE = 8;

    private final ObjectHistory history;
    private final long first;
    private final Bits changed = new Bits();
    private long end;

    // For each that was present: its place, and its first entry in the history, counted from the settle.
    private final LongArrayList places = new LongArrayList();
    private final IntArrayList entries = new IntArrayList();

    // Those that are sorted are in equal tiles over their bounds, row by row. Later ones follow in any order.
    private Box bounds = new Box(0, 0, 0, 0);
    private int tilesPerSide = 1;
    private int[] tileStarts = {0, 0};

    Past(ObjectHistory history, long first) {
        this.history = history;
        this.first = first;
        end = first;
    }

    /** Takes in the changes since the last call, and returns how many entries it has read. */
    public int update() {
        int read = (int) (history.end() - end);
        for (; end < history.end(); end++) {
            if (changed.add(history.slot(end)) && history.labels(end) != LabelTable.ABSENT) {
                places.add(history.place(end));
                entries.add((int) (end - first));
            }
        }
        if (places.size() - sorted() > ENTRIES_PER_TILE + sorted() / 16) {
            sort();
            read += places.size();
        }
        return read;
    }

    public boolean hasChanged(int slot) {
        return changed.has(slot);
    }

    /** Adds to the log those that were at a wanted place in the box, and perhaps at others that are wanted. */
    public void addThoseIn(Box box, LongPredicate wanted, ChangeLog log) {
        IntArrayList found = new IntArrayList();
        for (int row = row(box.south()); row <= row(box.north()); row++) {
            int from = tileStarts[row * tilesPerSide + column(box.west())];
            find(from, tileStarts[row * tilesPerSide + column(box.east()) + 1], wanted, found);
        }
        find(sorted(), places.size(), wanted, found);
        int[] slots = new int[found.size()];
        for (int i = 0; i < slots.length; i++) {
            slots[i] = history.slot(first + found.getInt(i));
        }
        log.fetch(slots, slots.length);
        for (int i = 0; i < slots.length; i++) {
            history.replay(first + found.getInt(i), log);
        }
    }

    private void find(int from, int to, LongPredicate wanted, IntArrayList found) {
        for (int at = from; at < to; at++) {
            if (wanted.test(places.getLong(at))) {
                found.add(entries.getInt(at));
            }
        }
    }

    private int sorted() {
        return tileStarts[tileStarts.length - 1];
    }

    private void sort() {
        long[] oldPlaces = places.toLongArray();
        int[] oldEntries = entries.toIntArray();
        bounds = Box.around(oldPlaces);
        tilesPerSide = 1 + (int) Math.sqrt((double) oldPlaces.length / ENTRIES_PER_TILE);
        tileStarts = new int[tilesPerSide * tilesPerSide + 1];
        for (long place : oldPlaces) {
            tileStarts[tile(place)]++;
        }
        for (int tile = 1; tile < tileStarts.length; tile++) {
            tileStarts[tile] += tileStarts[tile - 1];
        }
        for (int i = 0; i < oldPlaces.length; i++) {
            int at = --tileStarts[tile(oldPlaces[i])];
            places.set(at, oldPlaces[i]);
            entries.set(at, oldEntries[i]);
        }
    }

    private int tile(long place) {
        return row(Place.lat(place)) * tilesPerSide + column(Place.lon(place));
    }

    private int column(int lonE7) {
        return step(lonE7, bounds.west(), bounds.east());
    }

    private int row(int latE7) {
        return step(latE7, bounds.south(), bounds.north());
    }

    private int step(int e7, int least, int most) {
        int step = (int) (((double) e7 - least) * tilesPerSide / (1.0 + most - least));
        return Math.max(0, Math.min(tilesPerSide - 1, step));
    }
}
