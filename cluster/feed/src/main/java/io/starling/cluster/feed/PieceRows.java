package io.starling.cluster.feed;

import io.starling.api.rows.Sheet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Rows, and which of them each numbered piece gets. A row is stored once however many pieces get it. All lies in a few flat
 * arrays, since a list for each piece would cost a cache miss for each row.
 */
final class PieceRows {
    final Rows rows = new Rows();
    final Sheet sheet = rows.sheet;

    /** Once they are sorted, the rows' numbers piece by piece. */
    int[] sorted = {};

    /** Pairs of a piece and a row. */
    private int[] pairs = new int[2];

    private int size;

    /** By piece: how many rows it has, and once they are sorted, where those end. */
    private final IntArrayList ends = new IntArrayList();

    /** Makes room for so many more pieces, and returns the number of the first. */
    int addPieces(int count) {
        ends.size(ends.size() + count);
        return ends.size() - count;
    }

    void put(int piece, int row) {
        if (size == pairs.length) {
            pairs = Arrays.copyOf(pairs, 2 * size);
        }
        pairs[size] = piece;
        pairs[size + 1] = row;
        size += 2;
        ends.elements()[piece]++;
    }

    /** Takes copies of the other's rows. The array says, for each of its pieces, which of these gets them. */
    void addAll(PieceRows other, int[] pieces) {
        int first = sheet.rows();
        sheet.addAll(other.sheet);
        rows.findColumns();
        for (int at = 0; at < other.size; at += 2) {
            put(pieces[other.pairs[at]], first + other.pairs[at + 1]);
        }
    }

    void sort() {
        int[] next = ends.elements();
        int total = 0;
        for (int piece = 0; piece < ends.size(); piece++) {
            int count = next[piece];
            next[piece] = total;
            total += count;
        }
        sorted = sorted.length >= total ? sorted : new int[total + total / 2];

        for (int at = 0; at < size; at += 2) {
            sorted[next[pairs[at]]++] = pairs[at + 1];
        }
    }

    int start(int piece) {
        return piece == 0 ? 0 : end(piece - 1);
    }

    int end(int piece) {
        return ends.getInt(piece);
    }

    int count(int piece) {
        return end(piece) - start(piece);
    }

    void clear() {
        sheet.clear();
        size = 0;
        ends.clear();
    }
}
