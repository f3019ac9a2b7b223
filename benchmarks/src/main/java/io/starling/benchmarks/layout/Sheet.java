package io.starling.benchmarks.layout;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The rows of one message, unpacked. Every layout starts from one and must give it back. */
final class Sheet {
    static final long ABSENT = Long.MIN_VALUE;

    static final int KIND = 0;
    static final int KEY = 1;
    static final int EPOCH = 2;
    static final int SEQ = 3;
    static final int LON = 4;
    static final int LAT = 5;
    static final int SPEED = 6;
    static final int HEADING = 7;
    static final int TTL = 8;
    static final int FIX_TIME = 9;
    static final int REPORTED = 10;
    static final int TAGS_SEQ = 11;
    static final int METERS = 12;
    static final int COLUMNS = 13;

    final long[][] columns;
    final Texts ids;
    final Texts tags;

    /** A run is what must be readable without the others: a shard's rows, or a query's change. */
    final IntArrayList runEnds = new IntArrayList();

    int rows;

    /** The receiver knows it from the message around the rows. */
    long snapshot;

    Sheet(int capacity) {
        columns = new long[COLUMNS][capacity];
        ids = new Texts(capacity);
        tags = new Texts(capacity);
        rows = capacity;
        clear();
    }

    void clear() {
        for (long[] column : columns) {
            Arrays.fill(column, 0, rows, ABSENT);
        }
        ids.clear(rows);
        tags.clear(rows);
        runEnds.clear();
        rows = 0;
    }

    boolean has(int column, int row) {
        return columns[column][row] != ABSENT;
    }

    long get(int column, int row) {
        return columns[column][row];
    }

    long getOr(int column, int row, long none) {
        return has(column, row) ? columns[column][row] : none;
    }

    void set(int column, int row, long value) {
        columns[column][row] = value;
    }

    void setUnless(int column, int row, long value, long none) {
        columns[column][row] = value == none ? ABSENT : value;
    }

    void endRun() {
        runEnds.add(rows);
    }

    int runs() {
        return runEnds.size();
    }

    int start(int run) {
        return run == 0 ? 0 : end(run - 1);
    }

    int end(int run) {
        return runEnds.getInt(run);
    }

    long digest() {
        long digest = runEnds.hashCode();
        for (int row = 0; row < rows; row++) {
            for (long[] column : columns) {
                digest = HashCommon.mix(digest + column[row]);
            }
            digest = tags.hash(row, ids.hash(row, digest) + 1);
        }
        return digest;
    }
}
