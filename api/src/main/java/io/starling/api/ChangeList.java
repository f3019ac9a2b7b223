package io.starling.api;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some packed changes from one array, taken apart into entries where they lie. With the keys known in advance,
 * {@link Members} can fetch the memory for many changes together. It is used again and again, and allocates nothing.
 */
public final class ChangeList {
    static final int LEFT = PackedMember.LEFT;
    static final int ENTERED = PackedMember.ENTERED;
    static final int MOVED = PackedMember.MOVED;

    // An entry's ints. The state follows the id, which may be empty. A leaver's ID is the slot that it freed.
    private static final int KIND = 0;
    private static final int KEY = 1;
    private static final int ID = 2;
    private static final int STATE = 3;
    private static final int END = 4;
    private static final int INTS = 5;

    final MembersPrefetcher prefetcher = new MembersPrefetcher();
    private final ChangeReader change = new ChangeReader();
    private byte[] bytes = {};
    private int[] entries = new int[16 * INTS];
    private byte[] reports = new byte[16 * PackedMember.KEPT_REPORT_BYTES];
    private int entryCount;

    /** Each change's first entry, and then the end of the last. */
    private int[] firstEntries = new int[8];

    private boolean[] resets = new boolean[8];
    private int[] counts = new int[8];
    private int[] starts = new int[8];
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

    /** Adds the packed change that lies here, and holds at the snapshot. */
    public void add(int from, int to, long snapshot) {
        if (size + 1 == firstEntries.length) {
            firstEntries = Arrays.copyOf(firstEntries, 2 * size);
            resets = Arrays.copyOf(resets, 2 * size);
            counts = Arrays.copyOf(counts, 2 * size);
            starts = Arrays.copyOf(starts, 2 * size);
        }
        for (change.open(bytes, from, to, snapshot); change.next(); ) {
            if (change.kind() != PackedMember.RESET) {
                addEntry(change.kind(), change.member());
            }
        }
        resets[size] = ChangeReader.isReset(bytes, from, to - from);
        counts[size] = change.count();
        starts[size] = from;
        firstEntries[++size] = entryCount;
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

    /** As {@link ChangeReader#heading}, for a reset. */
    ByteString heading(int index) {
        change.open(bytes, starts[index], bytes.length, 0).next();
        return change.heading();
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
        return entries[entry * INTS + ID];
    }

    void setFreedSlot(int entry, int slot) {
        entries[entry * INTS + ID] = slot;
    }

    /** With the byte for its length. */
    int idBytes(int entry) {
        return entries[entry * INTS + STATE] - entries[entry * INTS + ID];
    }

    /** 0 for a lean move. */
    int stateBytes(int entry) {
        return entries[entry * INTS + END] - entries[entry * INTS + STATE];
    }

    void copyReport(int entry, byte[] target, int at) {
        System.arraycopy(reports, entry * PackedMember.KEPT_REPORT_BYTES, target, at, PackedMember.KEPT_REPORT_BYTES);
    }

    /** Copies so many bytes from the start of the id on. */
    void copyIdAndState(int entry, byte[] target, int at, int length) {
        System.arraycopy(bytes, entries[entry * INTS + ID], target, at, length);
    }

    byte[] state(int entry) {
        return Arrays.copyOfRange(bytes, entries[entry * INTS + STATE], entries[entry * INTS + END]);
    }

    boolean hasId(int entry, byte[] block, int at) {
        return Arrays.equals(
                bytes, entries[entry * INTS + ID], entries[entry * INTS + STATE], block, at, at + 1 + block[at]);
    }

    boolean hasReport(int entry, byte[] block, int at) {
        int from = entry * PackedMember.KEPT_REPORT_BYTES;
        return Arrays.equals(
                reports, from, from + PackedMember.KEPT_REPORT_BYTES, block, at, at + PackedMember.KEPT_REPORT_BYTES);
    }

    boolean hasStateOf(int entry, PackedMember member) {
        int from = member.stateAt;
        return Arrays.equals(
                bytes,
                entries[entry * INTS + STATE],
                entries[entry * INTS + END],
                member.bytes(),
                from,
                from + member.stateBytes);
    }

    private void addEntry(int kind, PackedMember member) {
        int at = entryCount * INTS;
        if (at == entries.length) {
            entries = Arrays.copyOf(entries, 2 * at);
            reports = Arrays.copyOf(reports, 2 * reports.length);
        }
        entries[at + KIND] = kind;
        entries[at + KEY] = member.key;
        entries[at + ID] = member.idAt;
        entries[at + STATE] = member.stateAt;
        entries[at + END] = member.stateAt + member.stateBytes;
        member.keepReport(reports, entryCount++ * PackedMember.KEPT_REPORT_BYTES);
    }
}
