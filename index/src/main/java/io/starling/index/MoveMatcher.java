package io.starling.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Finds the queries about the present that cover an object's old or new place. */
final class MoveMatcher {
    // A probe's subject is a change, and a bit for each of its places that is in the bucket.
    private static final int FROM = 1;
    private static final int TO = 2;
    private static final int PLACE_BITS = 2;

    private final ChangeLog log;
    private final Hits hits;
    private final Probes probes = new Probes();

    MoveMatcher(ChangeLog log, Hits hits) {
        this.log = log;
        this.hits = hits;
    }

    void match(QueryCells cells, IntArrayList changes) {
        for (int i = 0; i < changes.size(); i++) {
            int change = changes.getInt(i);
            int from = cells.bucketAt(log.oldPlace(change));
            int to = cells.bucketAt(log.place(change));
            int apart = -(from ^ to) >>> 31;
            probes.add(to, change << PLACE_BITS | TO | (FROM - apart), 1);
            probes.add(from, change << PLACE_BITS | FROM, apart);
        }
        int count = probes.fetch(cells);
        for (int i = 0; i < count; i++) {
            scan(cells.covers(), probes.list(i), probes.subject(i));
        }
    }

    /** A cover that holds both places is in both their lists, and is a hit only in that of the new one. */
    private void scan(int[] covers, long list, int subject) {
        int change = subject >>> PLACE_BITS;
        int hasFrom = subject & FROM;
        int hasTo = (subject & TO) / TO;
        long from = log.oldPlace(change);
        long to = log.place(change);
        int sameLabels = log.oldLabels(change) == log.labels(change) ? 1 : 0;
        int end = QueryCells.end(list);
        long[] found = hits.reserve(end - QueryCells.start(list));
        int size = hits.size();
        for (int at = QueryCells.start(list); at < end; at += Cover.INTS) {
            int before = Cover.reach(covers, at, Packed.lon(from), Packed.lat(from));
            int after = Cover.reach(covers, at, Packed.lon(to), Packed.lat(to));
            int inCore = sameLabels & Cover.isInCore(covers, at, before) & Cover.isInCore(covers, at, after);
            int holdsTo = Cover.isWithin(after);
            found[size] = Packed.of(change, Cover.handle(covers, at));
            size += (holdsTo & hasTo & ~inCore) | (Cover.isWithin(before) & hasFrom & ~holdsTo);
        }
        hits.setSize(size);
    }
}
