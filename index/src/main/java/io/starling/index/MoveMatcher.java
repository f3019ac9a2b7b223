package io.starling.index;

/** Finds the queries about the present that cover an object's old or new place. */
final class MoveMatcher {
    private static final int BATCH = 32;

    private final QueryCells cells;
    private final Hits hits;
    private final Probes probes;

    /** For each waiting move: from, to, and then its change and whether the object is the same to every filter. */
    private long[] moves = {};

    private int waiting;

    MoveMatcher(QueryCells cells, Hits hits) {
        this.cells = cells;
        this.hits = hits;
        probes = new Probes(cells);
    }

    /** Walks to the leaves of both places. They share most of the way, and usually all of it. */
    void match(int root, int change, long from, long to, boolean sameLabels) {
        if (moves.length == 0) {
            moves = new long[3 * BATCH];
        }
        moves[3 * waiting] = from;
        moves[3 * waiting + 1] = to;
        moves[3 * waiting + 2] = Packed.of(change, sameLabels ? 1 : 0);
        int x = QueryCells.coordinate(Packed.lon(to));
        int y = QueryCells.coordinate(Packed.lat(to));
        int fromX = QueryCells.coordinate(Packed.lon(from));
        int fromY = QueryCells.coordinate(Packed.lat(from));
        int sharedBits = Quadtree.bitsToSpan((x ^ fromX) | (y ^ fromY));
        long entrance = cells.entrance(root, x, y, sharedBits);
        int cell = Packed.high(entrance);
        int bits = Packed.low(entrance);
        probes.add(cell, waiting);
        int first = cells.link(cell);
        for (; first > 0 && bits > sharedBits; first = cells.link(cell)) {
            cell = first + Quadtree.quarter(x, y, bits--);
            probes.add(cell, waiting);
        }
        if (first > 0) {
            descend(first, bits, x, y);
            descend(first, bits, fromX, fromY);
        }
        if (++waiting == BATCH) {
            flush();
        }
    }

    void flush() {
        int count = probes.fetch();
        for (int i = 0; i < count; i++) {
            int at = 3 * probes.subject(i);
            scan(probes.cell(i), moves[at], moves[at + 1], Packed.high(moves[at + 2]), Packed.low(moves[at + 2]));
        }
        waiting = 0;
    }

    private void descend(int quarters, int parentBits, int x, int y) {
        int bits = parentBits;
        for (int first = quarters; first > 0; ) {
            int cell = first + Quadtree.quarter(x, y, bits--);
            probes.add(cell, waiting);
            first = cells.link(cell);
        }
    }

    private void scan(int cell, long from, long to, int change, int sameLabels) {
        int[] list = cells.list(cell);
        int length = cells.length(cell);
        long[] found = hits.reserve(length / Cover.INTS);
        int size = hits.size();
        for (int at = 0; at < length; at += Cover.INTS) {
            int before = Cover.reach(list, at, Packed.lon(from), Packed.lat(from));
            int after = Cover.reach(list, at, Packed.lon(to), Packed.lat(to));
            int inCore = sameLabels & Cover.isInCore(list, at, before) & Cover.isInCore(list, at, after);
            found[size] = Packed.of(change, Cover.handle(list, at));
            size += (Cover.isWithin(before) | Cover.isWithin(after)) & ~inCore;
        }
        hits.setSize(size);
    }
}
