package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.api.rows.Columns;
import io.starling.api.rows.RunWriter;
import io.starling.api.rows.Sheet;
import io.starling.model.ObjectState;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Takes rows in any order, sorts them into numbered pieces, and writes those as {@link Rows} describes. */
final class RowSorter {
    /** Shorter labels are counted for each row, whether or not its piece has had them. */
    static final int LONG_LABELS_BYTES = 256;

    private final PieceRows moves = new PieceRows();
    private final RunWriter movesWriter = new RunWriter();

    /** Leaves, and rows with an id or labels. Their column of labels has places in the list, which holds each set once. */
    private final PieceRows others = new PieceRows();

    private final List<ByteString> labels = new ArrayList<>();
    private final Object2IntOpenHashMap<ByteString> placesOfLabels = new Object2IntOpenHashMap<>();

    /** Pairs of a piece and the place of long labels that it has. */
    private final LongOpenHashSet longLabels = new LongOpenHashSet();

    private final Sheet block = new Sheet();
    private final RunWriter blockWriter = new RunWriter();
    private final List<ByteString> newSets = new ArrayList<>();

    /** Makes room for so many more pieces, and returns the number of the first. */
    int addPieces(int count) {
        others.addPieces(count);
        return moves.addPieces(count);
    }

    /** Stores a row without id and labels, and returns its number for {@link #putMove}. */
    int addMove(ObjectState object, long snapshot) {
        return moves.rows.addReport(object, snapshot);
    }

    void putMove(int piece, int row) {
        moves.put(piece, row);
    }

    void putLeave(int piece, int key) {
        others.put(piece, others.rows.addLeave(key));
    }

    /** Stores a row with its labels, and returns its number for {@link #putNamed}. */
    int addNamed(ObjectState object, long snapshot, boolean withId) {
        int row = others.rows.addReport(object, snapshot);
        others.sheet.set(Rows.LABELS, row, placeOf(Objects.requireNonNull(object.labels)));
        if (withId) {
            others.sheet.setText(Columns.ID, row, object.idBytes, object.idOffset, object.idLength);
        }
        return row;
    }

    /** Returns how many bytes of labels that adds to the piece. */
    int putNamed(int piece, int row) {
        others.put(piece, row);
        int place = (int) others.sheet.get(Rows.LABELS, row);
        int bytes = labels.get(place).size();
        return bytes < LONG_LABELS_BYTES || longLabels.add((long) piece << Integer.SIZE | place) ? bytes : 0;
    }

    /** As {@link PieceRows#addAll}. */
    void addAll(RowSorter other, int[] pieces) {
        int first = others.sheet.rows();
        moves.addAll(other.moves, pieces);
        others.addAll(other.others, pieces);
        for (int row = first; row < others.sheet.rows(); row++) {
            if (others.sheet.has(Rows.LABELS, row)) {
                others.sheet.set(Rows.LABELS, row, placeOf(other.labels.get((int) others.sheet.get(Rows.LABELS, row))));
            }
        }
    }

    int rows() {
        return moves.sheet.rows() + others.sheet.rows();
    }

    /** Comes after the last row, and before the methods below. */
    void sort() {
        moves.sort();
        others.sort();
        movesWriter.encode(moves.sheet);
    }

    boolean hasRows(int piece) {
        return hasMoves(piece) || others.count(piece) > 0;
    }

    boolean hasMoves(int piece) {
        return moves.count(piece) > 0;
    }

    void writeLegendOfMoves(Buffer out) {
        int at = out.reserve(movesWriter.legendBytes());
        movesWriter.writeLegend(out.bytes, at);
    }

    /** The moves come last, since an object may have entered and then moved. All its rows have the same report. */
    void write(int piece, Buffer out) {
        out.addVarint(moves.count(piece) + (long) others.count(piece));
        if (others.count(piece) > 0) {
            var numbers = new Int2IntOpenHashMap();
            for (int from = others.start(piece); from < others.end(piece); ) {
                from = writeOthers(from, Math.min(others.end(piece), from + Rows.BLOCK_ROWS), numbers, out);
            }
        }
        for (int from = moves.start(piece); from < moves.end(piece); from += Rows.BLOCK_ROWS) {
            int to = Math.min(moves.end(piece), from + Rows.BLOCK_ROWS);
            out.addVarint(0);
            int at = out.reserve(movesWriter.runBytes(moves.sorted, from, to));
            movesWriter.writeRun(moves.sorted, from, to, out.bytes, at);
        }
    }

    void clear() {
        moves.clear();
        others.clear();
        labels.clear();
        placesOfLabels.clear();
        placesOfLabels.trim(Rows.BLOCK_ROWS); // To clear a large one takes long.
        longLabels.clear();
    }

    private int placeOf(ByteString set) {
        int place = placesOfLabels.getOrDefault(set, labels.size());
        if (place == labels.size()) {
            placesOfLabels.put(set, place);
            labels.add(set);
        }
        return place;
    }

    /** Writes one block, which ends early if its labels are long. Returns where the next begins. */
    private int writeOthers(int from, int to, Int2IntOpenHashMap numbers, Buffer out) {
        int next = from;
        for (int labelsBytes = 0; next < to && labelsBytes < Rows.BLOCK_ROWS * LONG_LABELS_BYTES; next++) {
            int row = block.add(others.sheet, others.sorted[next]);
            if (block.has(Rows.LABELS, row)) {
                int place = (int) block.get(Rows.LABELS, row);
                int number = numbers.getOrDefault(place, numbers.size());
                if (number == numbers.size()) {
                    numbers.put(place, number);
                    newSets.add(labels.get(place));
                    labelsBytes += labels.get(place).size();
                }
                block.set(Rows.LABELS, row, number);
            }
        }
        out.addVarint(1L + newSets.size());
        for (ByteString set : newSets) {
            out.addVarint(set.size());
            out.add(set);
        }
        int at = out.reserve(blockWriter.encode(block).wholeBytes());
        blockWriter.writeWhole(out.bytes, at);
        block.clear();
        newSets.clear();
        return next;
    }
}
