package io.starling.index.objects;

import io.starling.index.labels.LabelTable;
import io.starling.index.store.Bits;
import io.starling.index.store.Packed;
import io.starling.model.geo.Box;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The objects that have changed since one settle, found by where they were then. It reads only the {@link ObjectHistory}, and
 * what it knows stays true as more objects change. It is valid while the fleet remembers that settle.
 */
public final class Past {
    private static final int MOST_PER_TILE = 4;
    private static final int SAMPLED_PLACES = 256;
    private static final int NONE = -1;

    // A record's words.
    private static final int PLACE = 0;
    private static final int LABELS_AND_NEXT = 1;
    private static final int ENTRY = 2;
    private static final int WORDS = 3;

    /** Judges what an object was. */
    public interface Wanted {
        boolean test(long place, int labels);
    }

    private final ObjectHistory history;
    private final long first;
    private final Bits changed = new Bits();
    private long end;

    /** A record for each that was present, with its first entry in the history, counted from the settle. */
    private long[] records = {};

    private int size;

    // Each record is in the list of one of equal tiles, row by row. The outer tiles reach on without end.
    private Box bounds = new Box(0, 0, 0, 0);
    private int tilesPerSide = 1;
    private int[] firstInTile = {NONE};
    private int[] countInTile = {0};
    private int tiled;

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
                add(end);
            }
        }
        if (size > MOST_PER_TILE * firstInTile.length) {
            drawTiles();
        }
        for (; tiled < size; tiled++, read++) {
            int at = tiled * WORDS;
            int tile = tile(records[at + PLACE]);
            records[at + LABELS_AND_NEXT] = Packed.of(Packed.high(records[at + LABELS_AND_NEXT]), firstInTile[tile]);
            firstInTile[tile] = at;
            countInTile[tile]++;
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

    /** Returns how many tiles and records {@link #addThoseIn} would read. It stops counting soon after the most. */
    public long reads(Box box, long most) {
        long reads = 0;
        int west = column(box.west());
        int east = column(box.east());
        for (int row = row(box.south()), north = row(box.north()); row <= north && reads <= most; row++) {
            for (int tile = row * tilesPerSide + west; tile <= row * tilesPerSide + east; tile++) {
                reads += 1 + countInTile[tile];
            }
        }
        return reads;
    }

    /** Adds to the log the wanted ones that were in the box, and perhaps others that are wanted. */
    public void addThoseIn(Box box, Wanted wanted, ChangeLog log) {
        int west = column(box.west());
        int east = column(box.east());
        for (int row = row(box.south()), north = row(box.north()); row <= north; row++) {
            for (int tile = row * tilesPerSide + west; tile <= row * tilesPerSide + east; tile++) {
                for (int at = firstInTile[tile]; at != NONE; at = Packed.low(records[at + LABELS_AND_NEXT])) {
                    if (wanted.test(records[at + PLACE], Packed.high(records[at + LABELS_AND_NEXT]))) {
                        history.replay(first + records[at + ENTRY], log);
                    }
                }
            }
        }
    }

    private void add(long position) {
        int at = size++ * WORDS;
        if (at == records.length) {
            records = Arrays.copyOf(records, (int) (size + size / 2 + history.end() - position) * WORDS);
        }
        records[at + PLACE] = history.place(position);
        records[at + LABELS_AND_NEXT] = Packed.of(history.labels(position), NONE);
        records[at + ENTRY] = position - first;
    }

    /** They span a sample of the places, which as a rule lacks the few that are far off. */
    private void drawTiles() {
        long[] sample = new long[Math.min(size, SAMPLED_PLACES)];
        Arrays.setAll(sample, i -> records[(int) ((long) i * size / sample.length) * WORDS + PLACE]);
        bounds = Box.around(sample);
        tilesPerSide = 1 + (int) Math.sqrt(size);
        firstInTile = new int[tilesPerSide * tilesPerSide];
        countInTile = new int[firstInTile.length];
        Arrays.fill(firstInTile, NONE);
        tiled = 0;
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
