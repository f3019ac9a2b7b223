package io.starling.index.objects;

import io.starling.index.labels.LabelTable;
import io.starling.index.store.Bits;
import io.starling.model.geo.Box;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * The objects that have changed since one settle, found by where they were then. It reads only the {@link ObjectHistory}, and
 * what it knows stays true as more objects change. It is valid while the fleet remembers that settle.
 */
public final class Past {
    private static final int MOST_PER_TILE = 4;
    private static final int NONE = -1;

    private final ObjectHistory history;
    private final long first;
    private final Bits changed = new Bits();
    private long end;

    // For each that was present: its place, and its first entry in the history, counted from the settle.
    private final LongArrayList places = new LongArrayList();
    private final IntArrayList entries = new IntArrayList();

    // Each is in the list of one of equal tiles, row by row. The outer tiles reach on without end.
    private final IntArrayList nextInTile = new IntArrayList();
    private Box bounds = new Box(0, 0, 0, 0);
    private int tilesPerSide = 1;
    private int[] firstInTile = {NONE};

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
        if (places.size() > MOST_PER_TILE * firstInTile.length) {
            drawTiles();
        }
        for (int at = nextInTile.size(); at < places.size(); at++, read++) {
            int tile = tile(places.getLong(at));
            nextInTile.add(firstInTile[tile]);
            firstInTile[tile] = at;
        }
        return read;
    }

    /** Takes the objects that have not changed out of the list. */
    public void keepChanged(IntArrayList slots) {
        int[] all = slots.elements();
        int kept = 0;
        for (int at = 0; at < slots.size(); at++) {
            all[kept] = all[at];
            kept += changed.has(all[at]) ? 1 : 0;
        }
        slots.size(kept);
    }

    /** Adds to the log those that were at a wanted place in the box, and perhaps at others that are wanted. */
    public void addThoseIn(Box box, LongPredicate wanted, ChangeLog log) {
        IntArrayList found = new IntArrayList();
        for (int row = row(box.south()); row <= row(box.north()); row++) {
            for (int column = column(box.west()); column <= column(box.east()); column++) {
                find(row * tilesPerSide + column, wanted, found);
            }
        }
        int[] slots = new int[found.size()];
        for (int i = 0; i < slots.length; i++) {
            slots[i] = history.slot(first + found.getInt(i));
        }
        log.fetch(slots, slots.length);
        for (int i = 0; i < slots.length; i++) {
            history.replay(first + found.getInt(i), log);
        }
    }

    private void find(int tile, LongPredicate wanted, IntArrayList found) {
        for (int at = firstInTile[tile]; at != NONE; at = nextInTile.getInt(at)) {
            if (wanted.test(places.getLong(at))) {
                found.add(entries.getInt(at));
            }
        }
    }

    private void drawTiles() {
        bounds = Box.around(places.toLongArray());
        tilesPerSide = 1 + (int) Math.sqrt(places.size());
        firstInTile = new int[tilesPerSide * tilesPerSide];
        Arrays.fill(firstInTile, NONE);
        nextInTile.clear();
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
