package io.starling.cluster.ledger.catalog;

import io.starling.model.geo.Place;

/** Finds the editions at the places of many reports at once, so that their reads wait for memory together. For one thread. */
public final class Lookahead {
    /** Rows that change nothing look for no place. */
    private static final int MOST_SKIPPED = 16;

    /** The places beyond so many are not prepared, since their rows may never be judged. */
    private static final int MOST_HITS = 8192;

    private final Hits hits = new Hits();
    private long[] places = {};
    private int[] levels = {};
    private int[] scratch = {};

    // Of each place's hits.
    private int[] starts = {};
    private int[] sizes = {};

    private int count;
    private int next;

    /** Follows each change of the editions. */
    public void clear() {
        count = 0;
    }

    /** The result means nothing. */
    public int prepare(Editions editions, long[] lonsE7, long[] latsE7, int rows) {
        if (places.length < rows) {
            places = new long[2 * rows];
            levels = new int[2 * rows];
            scratch = levels.clone();
            starts = levels.clone();
            sizes = levels.clone();
        }
        count = rows;
        next = 0;
        for (int i = 0; i < rows; i++) {
            places[i] = Place.of((int) lonsE7[i], (int) latsE7[i]);
        }
        int sum = editions.crossable.sift(places, rows, levels, scratch)
                + editions.unmet.sift(places, rows, levels, scratch)
                + editions.grid.sift(places, rows, levels, scratch);
        int near = 0;
        for (int i = 0; i < rows; i++) {
            scratch[near] = i;
            near += -levels[i] >>> 31;
            sizes[i] = 0;
        }
        hits.clear();
        for (int i = 0; i < near; i++) {
            int row = scratch[i];
            if (hits.size() > MOST_HITS) {
                count = row;
                break;
            }
            starts[row] = hits.size();
            editions.grid.find(levels[row], Place.lon(places[row]), Place.lat(places[row]), hits);
            sizes[row] = hits.size() - starts[row];
        }
        return sum + touch(editions, hits.indexes, hits.size());
    }

    private static int touch(Editions editions, int[] found, int size) {
        int sum = 0;
        for (int i = 0; i < size; i++) {
            Edition edition = editions.at(found[i]);
            sum += edition.index + (edition.shape == null ? 1 : 0);
        }
        for (int i = 0; i < size; i++) {
            sum += editions.at(found[i]).outline.length;
        }
        for (int i = 0; i < size; i++) {
            long[] outline = editions.at(found[i]).outline;
            sum += (int) outline[outline.length - 1];
        }
        return sum;
    }

    /** Adds the editions that may hold the place. It is quickest for the prepared places, in their order. */
    public void find(Editions editions, int lonE7, int latE7, Hits into) {
        int row = rowAt(lonE7, latE7);
        if (row < 0) {
            editions.grid.find(lonE7, latE7, into);
            return;
        }
        next = row + 1;
        for (int i = 0; i < sizes[row]; i++) {
            into.withRoom(1)[into.size++] = hits.indexes[starts[row] + i];
        }
    }

    /** Goes past a prepared place if no edition lies there, and returns whether it did. */
    public boolean passIfClear(int lonE7, int latE7) {
        int row = rowAt(lonE7, latE7);
        boolean clear = row >= 0 && sizes[row] == 0;
        next = clear ? row + 1 : next;
        return clear;
    }

    private int rowAt(int lonE7, int latE7) {
        for (int row = next; row < Math.min(count, next + MOST_SKIPPED); row++) {
            if (places[row] == Place.of(lonE7, latE7)) {
                return row;
            }
        }
        return -1;
    }
}
