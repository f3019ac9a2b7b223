package io.starling.api;

import com.google.protobuf.WireFormat;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some encoded {@link Change}s from one array, taken apart into entries where they lie. With the keys known in advance,
 * {@link Members} can fetch the memory for many changes together. It is used again and again, and allocates nothing.
 */
public final class ChangeList {
    static final int LEFT = 0;
    static final int ENTERED = 1;
    static final int MOVED = 2;

    // An entry is six ints. One that has no id has an empty one at its start. A leaver's START is the slot that it
    // freed.
    private static final int KIND = 0;
    private static final int KEY = 1;
    private static final int START = 2;
    private static final int ID_FIELD_START = 3;
    private static final int ID_FIELD_END = 4;
    private static final int END = 5;
    private static final int INTS = 6;

    private static final int LEFT_TAG = Change.LEFT_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int ENTERED_TAG = Change.ENTERED_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int MOVED_TAG = Change.MOVED_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int KEY_TAG = Member.KEY_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int ID_TAG = Member.ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    final MembersPrefetcher prefetcher = new MembersPrefetcher();
    private final ChangeReader change = new ChangeReader();
    private byte[] bytes = {};
    private int[] entries = new int[16 * INTS];
    private int entryCount;

    /** Each change's first entry, and then the end of the last. */
    private int[] firstEntries = new int[8];

    private boolean[] resets = new boolean[8];
    private int[] counts = new int[8];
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
            counts = Arrays.copyOf(counts, 2 * size);
        }
        counts[size] = ChangeReader.NO_COUNT;
        resets[size] = false;
        firstEntries[++size] = entryCount;
    }

    /** Adds to the newest change. Protobuf lets a message come in several parts, which count as joined. */
    public void read(int from, int to) {
        int unusual = readUsual(from, to);
        if (unusual < to) {
            readAny(unusual, to);
        }
        firstEntries[size] = entryCount;
    }

    private void readAny(int from, int to) {
        for (change.open(bytes, from, to); change.next(); ) {
            switch (change.step()) {
                case RESET -> resets[size - 1] = true;
                case LEFT -> addEntry(LEFT, change.key(), 0, 0, 0, 0);
                case ENTERED -> addMember(ENTERED);
                case MOVED -> addMember(MOVED);
            }
        }
        counts[size - 1] = Math.max(counts[size - 1], change.count());
    }

    /** Whether a change applies to an empty result. */
    public boolean isReset(int index) {
        return resets[index];
    }

    /** How many members a change names. */
    public int entryCount(int index) {
        return firstEntries[index + 1] - firstEntries[index];
    }

    /** How many all changes together name. */
    public int entryCount() {
        return entryCount;
    }

    /** Reads into the processor's cache what applying each change to its result, by index, will touch. */
    public void prefetch(@Nullable Members[] results) {
        prefetcher.fetch(results, this);
    }

    /** As {@link ChangeReader#count}. */
    int count(int index) {
        return counts[index];
    }

    int firstEntry(int index) {
        return firstEntries[index];
    }

    int kind(int entry) {
        return entries[entry * INTS + KIND];
    }

    int key(int entry) {
        return entries[entry * INTS + KEY];
    }

    int freedSlot(int entry) {
        return entries[entry * INTS + START];
    }

    void setFreedSlot(int entry, int slot) {
        entries[entry * INTS + START] = slot;
    }

    /** An id's field less its tag, which leaves a byte for the length and then the id. */
    int idColumnLength(int entry) {
        return entries[entry * INTS + ID_FIELD_END] - entries[entry * INTS + ID_FIELD_START] - 1;
    }

    void copyIdColumn(int entry, byte[] target, int at) {
        System.arraycopy(bytes, entries[entry * INTS + ID_FIELD_START] + 1, target, at, idColumnLength(entry));
    }

    boolean hasId(int entry, byte[] column, int at) {
        int from = entries[entry * INTS + ID_FIELD_START] + 1;
        return Arrays.equals(bytes, from, entries[entry * INTS + ID_FIELD_END], column, at, at + 1 + column[at]);
    }

    /** The length of a member's fields other than its id. */
    int restLength(int entry) {
        return entries[entry * INTS + END] - entries[entry * INTS + START] - idColumnLength(entry) - 1;
    }

    void copyRest(int entry, byte[] target, int at) {
        int start = entries[entry * INTS + START];
        int beforeId = entries[entry * INTS + ID_FIELD_START] - start;
        int afterId = entries[entry * INTS + ID_FIELD_END];
        if (beforeId > 0) {
            System.arraycopy(bytes, start, target, at, beforeId);
        }
        System.arraycopy(bytes, afterId, target, at + beforeId, entries[entry * INTS + END] - afterId);
    }

    byte[] rest(int entry) {
        byte[] rest = new byte[restLength(entry)];
        copyRest(entry, rest, 0);
        return rest;
    }

    /**
     * Reads fields for as long as they are short and laid out as the servers write them, and returns where it stopped.
     * That takes half of the general reader's time.
     */
    private int readUsual(int from, int to) {
        byte[] in = bytes;
        int at = from;
        // A key is read as eight bytes, which must not pass the array's end.
        while (at + 2 < to && at + 3 + Long.BYTES <= in.length) {
            int tag = in[at];
            int start = at + 2;
            int end = start + in[at + 1];
            if (end <= start || end > to) {
                break;
            } else if (tag == LEFT_TAG) {
                long word = Varints.word(in, start);
                if (start + Varints.length(word) != end) {
                    break;
                }
                addEntry(LEFT, Varints.intValue(word), 0, 0, 0, 0);
            } else {
                long word = Varints.word(in, start + 1);
                int id = start + 1 + Varints.length(word);
                if (in[start] != KEY_TAG || id + ChangeReader.ID_HEADER_BYTES > end) {
                    break;
                } else if (tag == MOVED_TAG) {
                    addEntry(MOVED, Varints.intValue(word), start, start, start, end);
                } else if (tag == ENTERED_TAG && in[id] == ID_TAG && in[id + 1] > 0 && id + 2 + in[id + 1] <= end) {
                    addEntry(ENTERED, Varints.intValue(word), start, id, id + 2 + in[id + 1], end);
                } else {
                    break;
                }
            }
            at = end;
        }
        return at;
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
