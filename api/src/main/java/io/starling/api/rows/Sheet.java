package io.starling.api.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * Rows in memory, column by column. A cell is a number or {@link #ABSENT}. In a column of texts, the number is a range of
 * {@link #texts}. A sheet is meant to be cleared and filled again, and then makes no garbage.
 */
public final class Sheet {
    /** The one number that no cell can hold. */
    public static final long ABSENT = Long.MIN_VALUE;

    static final int SHORT_BYTES = 2 * Long.BYTES;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long[] NO_CELLS = {};
    private static final byte[] NO_TEXTS = new byte[Long.BYTES];

    /** Those that were never set share one array. All cells beyond the rows are absent. */
    private final long[][] columns = new long[Columns.COUNT][];

    private long owned;
    private long used;
    private int rows;
    private int capacity;

    /** A whole word can be read at any byte of a text. */
    private byte[] texts = NO_TEXTS;

    private int textBytes;

    public Sheet() {
        Arrays.fill(columns, NO_CELLS);
    }

    public int rows() {
        return rows;
    }

    /** Adds a row without values, and returns its number. */
    public int add() {
        return add(1);
    }

    /** Adds several, and returns the first one's number. */
    public int add(int count) {
        int first = rows;
        if (count > capacity - first) {
            grow(Math.addExact(first, count));
        }
        rows = first + count;
        return first;
    }

    public long get(int column, int row) {
        return columns[column][row];
    }

    public long get(int column, int row, long ifAbsent) {
        long value = columns[column][row];
        return value == ABSENT ? ifAbsent : value;
    }

    public boolean has(int column, int row) {
        return columns[column][row] != ABSENT;
    }

    public void set(int column, int row, long value) {
        writable(column)[row] = value;
    }

    /** If not, all the column's cells are absent. */
    public boolean uses(int column) {
        return Columns.has(used, column);
    }

    /** The same for a {@link Columns#mask}. */
    public boolean usesAny(long mask) {
        return (used & mask) != 0;
    }

    /** The cells by row, to be read only, until a row is added. */
    public long[] column(int column) {
        return columns[column];
    }

    /** The same, to be changed too. */
    public long[] writable(int column) {
        if (!uses(column)) {
            use(column);
        }
        return columns[column];
    }

    /** Copies the text. */
    public void setText(int column, int row, byte[] bytes, int from, int length) {
        int start = textBytes;
        appendText(bytes, from, length);
        set(column, row, textFrom(start));
    }

    /** Overwrites a text that the row has, with one that is no longer. */
    public void shortenText(int column, int row, byte[] bytes, int length) {
        long cell = columns[column][row];
        System.arraycopy(bytes, 0, texts, textStart(cell), Objects.checkIndex(length, textLength(cell) + 1));
        columns[column][row] = cell - textLength(cell) + length;
    }

    /** Valid until a text is added. */
    public byte[] texts() {
        return texts;
    }

    /** The length of all texts. */
    public int textBytes() {
        return textBytes;
    }

    public static int textStart(long cell) {
        return (int) (cell >>> Integer.SIZE);
    }

    /** 0 for an absent one. */
    public static int textLength(long cell) {
        return (int) cell;
    }

    /** Adds all rows of another sheet. */
    public void addAll(Sheet other) {
        addAll(other, 0, other.rows);
    }

    /** Adds some that follow each other, and takes no more room than their own texts need. */
    public void addAll(Sheet other, int from, int to) {
        addAllBut(0, other, from, to);
    }

    /** The same without the columns of this {@link Columns#mask}. */
    public void addAllBut(long mask, Sheet other, int from, int to) {
        int first = add(to - from);
        for (long rest = other.used & ~mask; rest != 0; rest &= rest - 1) {
            int column = Long.numberOfTrailingZeros(rest);
            if (Columns.has(Columns.TEXTS, column)) {
                copyTexts(other.texts, other.columns[column], from, to, writable(column), first - from);
            } else {
                System.arraycopy(other.columns[column], from, writable(column), first, to - from);
            }
        }
    }

    /** Texts that follow each other are copied together, and one that successive rows share stays shared. */
    private void copyTexts(byte[] source, long[] cells, int from, int to, long[] into, int shift) {
        int start = 0;
        int end = 0;
        long last = ABSENT;
        long copied = ABSENT;
        for (int row = from; row < to; row++) {
            long cell = cells[row];
            if (cell == ABSENT) {
                continue;
            } else if (cell != last) {
                if (textStart(cell) != end) {
                    appendText(source, start, end - start);
                    start = textStart(cell);
                }
                end = textStart(cell) + textLength(cell);
                last = cell;
                copied = cell + (((long) textBytes - start) << Integer.SIZE);
            }
            into[row + shift] = copied;
        }
        appendText(source, start, end - start);
    }

    /** Adds one row of another sheet, and returns its number here. */
    public int add(Sheet other, int otherRow) {
        int row = add();
        for (long rest = other.used; rest != 0; rest &= rest - 1) {
            int column = Long.numberOfTrailingZeros(rest);
            long cell = other.get(column, otherRow);
            if (cell != ABSENT && Columns.has(Columns.TEXTS, column)) {
                setText(column, row, other.texts, textStart(cell), textLength(cell));
            } else if (cell != ABSENT) {
                set(column, row, cell);
            }
        }
        return row;
    }

    /** Makes all cells of these rows absent. */
    public void erase(int from, int to) {
        for (long rest = used; rest != 0; rest &= rest - 1) {
            Arrays.fill(columns[Long.numberOfTrailingZeros(rest)], from, to, ABSENT);
        }
    }

    /** Forgets the rows, and keeps the room that they took. */
    public void clear() {
        cutBack(0, 0);
        used = 0;
    }

    /** The memory that it holds. */
    public int capacityBytes() {
        return (Long.bitCount(owned) + 1) * capacity * Long.BYTES + texts.length;
    }

    long used() {
        return used;
    }

    void cutBack(int keptRows, int keptTextBytes) {
        erase(keptRows, rows);
        rows = keptRows;
        textBytes = keptTextBytes;
    }

    void appendText(byte[] bytes, int from, int length) {
        if (length > texts.length - Long.BYTES - textBytes) {
            int needed = Math.addExact(textBytes + Long.BYTES, length);
            texts = Arrays.copyOf(texts, Math.max(needed, needed + texts.length / 2));
        }
        System.arraycopy(bytes, from, texts, textBytes, length);
        textBytes += length;
    }

    /** The same from an array with {@link #SHORT_BYTES} to spare. To move two words is far quicker than to copy an array. */
    void appendPadded(byte[] bytes, int from, int length) {
        if (length > SHORT_BYTES || texts.length - textBytes < SHORT_BYTES + Long.BYTES) {
            appendText(bytes, from, length);
            return;
        }
        WORD.set(texts, textBytes, (long) WORD.get(bytes, from));
        WORD.set(texts, textBytes + Long.BYTES, (long) WORD.get(bytes, from + Long.BYTES));
        textBytes += length;
    }

    void appendWord(long word) {
        appendText(NO_TEXTS, 0, Long.BYTES);
        WORD.set(texts, textBytes - Long.BYTES, word);
    }

    /** The cell for all that has been appended since the texts had this length. */
    long textFrom(int start) {
        return (long) start << Integer.SIZE | (textBytes - start);
    }

    private void use(int column) {
        if (!Columns.has(owned, column)) {
            columns[column] = columns[column].clone();
            owned |= 1L << column;
        }
        used |= 1L << column;
    }

    private void grow(int needed) {
        capacity = Math.max(needed, needed + capacity / 2);
        long[] blank = new long[capacity];
        Arrays.fill(blank, ABSENT);
        for (int column = 0; column < Columns.COUNT; column++) {
            long[] cells = blank;
            if (Columns.has(owned, column)) {
                cells = blank.clone();
                System.arraycopy(columns[column], 0, cells, 0, rows);
            }
            columns[column] = cells;
        }
    }
}
