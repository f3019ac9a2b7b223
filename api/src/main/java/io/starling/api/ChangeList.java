package io.starling.api;

import io.starling.api.v1.Change;
import java.util.Arrays;

/**
 * Some encoded {@link Change}s from one array, taken apart into entries where they lie. With the keys known in advance,
 * {@link Members} can fetch the memory for many changes together. It is used again and again, and allocates nothing.
 */
public final class ChangeList {
    static final int LEFT = 0;
    static final int ENTERED = 1;
    static final int MOVED = 2;

    // An entry is six ints. One that has no id has an empty one at its start.
    private static final int KIND = 0;
    private static final int KEY = 1;
    private static final int START = 2;
    private static final int ID_FIELD_START = 3;
    private static final int ID_FIELD_END = 4;
    private static final int END = 5;
    private static final int INTS = 6;

    private final ChangeReader change = new ChangeReader();
    private byte[] bytes = {};
    private int[] entries = new int[16 * INTS];
    private int entryCount;

    /** Each change's first entry, and then the end of the last. */
    private int[] firstEntries = new int[8];

    private boolean[] resets = new boolean[8];
    private int size;

    /** Forgets the changes. The next ones lie in this array. */
    public void clear(byte[] source) {
        bytes = source;
        entryCount = 0;
        size = 0;
    }

    public int size() {
        return size;
    }

    /** Starts another change, which is empty. */
    public void begin() {
        if (size + 1 == firstEntries.length) {
            firstEntries = Arrays.copyOf(firstEntries, 2 * size);
            resets = Arrays.copyOf(resets, 2 * size);
        }
        resets[size] = false;
        firstEntries[++size] = entryCount;
    }

    /** Adds to the newest change. Protobuf lets a message come in several parts, which count as joined. */
    public void read(int from, int to) {
        for (change.open(bytes, from, to); change.next(); ) {
            switch (change.step()) {
                case RESET -> resets[size - 1] = true;
                case LEFT -> addEntry(LEFT, change.key(), 0, 0, 0, 0);
                case ENTERED -> addMember(ENTERED);
                case MOVED -> addMember(MOVED);
            }
        }
        firstEntries[size] = entryCount;
    }

    /** Whether a change applies to an empty result. */
    public boolean isReset(int index) {
        return resets[index];
    }

    /** How many members a change names. */
    public int entryCount(int index) {
        return firstEntries[index + 1] - firstEntries[index];
    }

    byte[] bytes() {
        return bytes;
    }

    int firstEntry(int index) {
        return firstEntries[index];
    }

    int kind(int entry) {
        return entries[entry * INTS + KIND];
    }

    long key(int entry) {
        return Integer.toUnsignedLong(entries[entry * INTS + KEY]);
    }

    int start(int entry) {
        return entries[entry * INTS + START];
    }

    int idFieldStart(int entry) {
        return entries[entry * INTS + ID_FIELD_START];
    }

    int idFieldEnd(int entry) {
        return entries[entry * INTS + ID_FIELD_END];
    }

    int end(int entry) {
        return entries[entry * INTS + END];
    }

    /** The length of a member's fields other than its id. */
    int restLength(int entry) {
        return end(entry) - start(entry) - (idFieldEnd(entry) - idFieldStart(entry));
    }

    private void addMember(int kind) {
        addEntry(kind, change.key(), change.start(), change.idStart(), change.idEnd(), change.end());
    }

    private void addEntry(int kind, int key, int start, int idFieldStart, int idFieldEnd, int end) {
        int at = entryCount++ * INTS;
        if (at == entries.length) {
            entries = Arrays.copyOf(entries, 2 * at);
        }
        entries[at + KIND] = kind;
        entries[at + KEY] = key;
        entries[at + START] = start;
        entries[at + ID_FIELD_START] = idFieldStart;
        entries[at + ID_FIELD_END] = idFieldEnd;
        entries[at + END] = end;
    }
}
