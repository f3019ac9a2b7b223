package io.starling.cluster.ledger.catalog;

import io.starling.model.geo.Place;

/** Finds the editions at the places of many reports at once, so that their reads wait for memory together. For one thread. */
public final class Lookahead {
    /** Rows that change nothing look for no place. */
    private static final int MOST_SKIPPED = 16;

    private final Hits hits = new Hits();
    private long[] places = {};
    /** Where each place's hits end. */
    private int[] ends = {};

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
            ends = new int[2 * rows];
        }
        count = rows;
        next = 0;
        for (int i = 0; i < rows; i++) {
            places[i] = Place.of((int) lonsE7[i], (int) latsE7[i]);
        }
        int sum = editions.grid.touch(places, rows, ends)
                + editions.crossable.touch(places, rows, ends)
                + editions.unmet.touch(places, rows, ends);
        hits.clear();
        for (int i = 0; i < rows; i++) {
            editions.grid.find(Place.lon(places[i]), Place.lat(places[i]), hits);
            ends[i] = hits.size();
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
        for (int i = next; i < Math.min(count, next + MOST_SKIPPED); i++) {
            if (places[i] == Place.of(lonE7, latE7)) {
                next = i + 1;
                for (int hit = i == 0 ? 0 : ends[i - 1]; hit < ends[i]; hit++) {
                    into.withRoom(1)[into.size++] = hits.indexes[hit];
                }
                return;
            }
        }
        editions.grid.find(lonE7, latE7, into);
    }
}
