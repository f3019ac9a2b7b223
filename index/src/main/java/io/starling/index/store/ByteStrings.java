package io.starling.index.store;

import io.starling.model.ByteShelf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Keeps each string of bytes once, under a small number, for as long as it has users. Each may have some ints as notes. */
public final class ByteStrings {
    public static final int NONE = IntsByKey.NONE;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int[] NO_NOTES = {};

    // A record has these ints, then the notes, and then the string.
    private static final int USERS = 0;
    private static final int NEXT_WITH_HASH = 1;
    private static final int NOTE_COUNT = 2;
    private static final int NOTES = 3;

    private final Numbers numbers = new Numbers();
    private final IntsByKey firstByHash = new IntsByKey();
    private final ByteShelf records = new ByteShelf();
    private long bytes;

    /** Adds a user, and returns the string's number. */
    public int acquire(byte[] source, int from, int length) {
        int hash = Hashes.of(source, from, length);
        int number = find(hash, source, from, length);
        if (number == NONE) {
            return add(hash, source, from, length, NO_NOTES, 0);
        }
        retain(number);
        return number;
    }

    /** Returns {@link #NONE} if it has no such string. The hash is from {@link Hashes}. */
    public int find(int hash, byte[] source, int from, int length) {
        int number = firstByHash.get(hash);
        while (number != NONE
                && !Arrays.equals(page(number), start(number), end(number), source, from, from + length)) {
            number = get(number, NEXT_WITH_HASH);
        }
        return number;
    }

    /** Adds a string that it does not have, with one user. */
    public int add(int hash, byte[] source, int from, int length, int[] notes, int noteCount) {
        int number = numbers.take();
        records.add(number, (NOTES + noteCount) * Integer.BYTES + length);
        set(number, USERS, 1);
        set(number, NEXT_WITH_HASH, firstByHash.get(hash));
        set(number, NOTE_COUNT, noteCount);
        for (int i = 0; i < noteCount; i++) {
            set(number, NOTES + i, notes[i]);
        }
        System.arraycopy(source, from, page(number), start(number), length);
        firstByHash.put(hash, number);
        bytes += length;
        return number;
    }

    public void retain(int number) {
        set(number, USERS, users(number) + 1);
    }

    public void release(int number) {
        if (users(number) > 1) {
            set(number, USERS, users(number) - 1);
            return;
        }
        int hash = hash(number);
        int before = firstByHash.get(hash);
        int next = get(number, NEXT_WITH_HASH);
        if (before != number) {
            while (get(before, NEXT_WITH_HASH) != number) {
                before = get(before, NEXT_WITH_HASH);
            }
            set(before, NEXT_WITH_HASH, next);
        } else if (next == NONE) {
            firstByHash.remove(hash, number);
        } else {
            firstByHash.put(hash, next);
        }
        bytes -= end(number) - start(number);
        records.remove(number);
        numbers.giveBack(number);
    }

    /** The array in which the string lies until any is released. The caller must not change it. */
    public byte[] page(int number) {
        return records.page(number);
    }

    public int start(int number) {
        return records.offset(number) + (NOTES + noteCount(number)) * Integer.BYTES;
    }

    public int end(int number) {
        return records.offset(number) + records.length(number);
    }

    public int hash(int number) {
        return Hashes.of(page(number), start(number), end(number) - start(number));
    }

    public int noteCount(int number) {
        return get(number, NOTE_COUNT);
    }

    public int note(int number, int index) {
        return get(number, NOTES + index);
    }

    /** How many first notes the two have in common. */
    public int sharedNotes(int one, int other) {
        int bytes = Math.min(noteCount(one), noteCount(other)) * Integer.BYTES;
        int from = records.offset(one) + NOTES * Integer.BYTES;
        int otherFrom = records.offset(other) + NOTES * Integer.BYTES;
        int differing = Arrays.mismatch(page(one), from, from + bytes, page(other), otherFrom, otherFrom + bytes);
        return (differing < 0 ? bytes : differing) / Integer.BYTES;
    }

    /** No note is negative. */
    public boolean hasNote(int number, int note) {
        byte[] page = page(number);
        int found = 0;
        for (int at = records.offset(number) + NOTES * Integer.BYTES, end = start(number);
                at != end;
                at += Integer.BYTES) {
            found |= ((int) INT.get(page, at) ^ note) - 1;
        }
        return found < 0;
    }

    /** Returns -1 if it has no such note. */
    public int indexOfNote(int number, int note) {
        byte[] page = page(number);
        int first = records.offset(number) + NOTES * Integer.BYTES;
        for (int index = 0, count = noteCount(number); index != count; index++) {
            if ((int) INT.get(page, first + index * Integer.BYTES) == note) {
                return index;
            }
        }
        return -1;
    }

    /** Brings strings into the cache. */
    public void fetch(int[] which, int count) {
        Prefetch.keep(records.touch(which, count));
    }

    /** The same for any with these hashes. Each hash is replaced by such a string's number, or by 0. */
    public void fetchByHash(int[] hashes, int count) {
        firstByHash.getAll(hashes, count);
        fetch(hashes, limit() == 0 ? 0 : count);
    }

    public int users(int number) {
        return get(number, USERS);
    }

    public int size() {
        return numbers.inUse();
    }

    /** Every number in use is below this. */
    public int limit() {
        return numbers.limit();
    }

    /** The length of all the strings together. */
    public long bytes() {
        return bytes;
    }

    private int get(int number, int field) {
        return (int) INT.get(page(number), records.offset(number) + field * Integer.BYTES);
    }

    private void set(int number, int field, int value) {
        INT.set(page(number), records.offset(number) + field * Integer.BYTES, value);
    }
}
