package io.starling.index.store;

import java.util.Arrays;

/** Keeps each string of bytes once, under a small number, for as long as it has users. */
public final class ByteStrings {
    private static final byte[] FREE = {};

    private final Numbers numbers = new Numbers();
    private final IntsByKey firstByHash = new IntsByKey();
    private byte[][] strings = {};
    private int[] users = {};
    private int[] nextWithHash = {};
    private long bytes;

    /** Adds a user, and returns the string's number. */
    public int acquire(byte[] source, int from, int length) {
        int hash = Hashes.of(source, from, length);
        int first = firstByHash.get(hash);
        for (int number = first; number != IntsByKey.NONE; number = nextWithHash[number]) {
            if (Arrays.equals(strings[number], 0, strings[number].length, source, from, from + length)) {
                users[number]++;
                return number;
            }
        }
        int number = numbers.take();
        if (number == strings.length) {
            strings = Arrays.copyOf(strings, number + number / 2 + 4);
            users = Arrays.copyOf(users, strings.length);
            nextWithHash = Arrays.copyOf(nextWithHash, strings.length);
        }
        strings[number] = Arrays.copyOfRange(source, from, from + length);
        users[number] = 1;
        nextWithHash[number] = first;
        firstByHash.put(hash, number);
        bytes += length;
        return number;
    }

    public void retain(int number) {
        users[number]++;
    }

    public void release(int number) {
        if (--users[number] > 0) {
            return;
        }
        int hash = Hashes.of(strings[number], 0, strings[number].length);
        int before = firstByHash.get(hash);
        if (before != number) {
            while (nextWithHash[before] != number) {
                before = nextWithHash[before];
            }
            nextWithHash[before] = nextWithHash[number];
        } else if (nextWithHash[number] == IntsByKey.NONE) {
            firstByHash.remove(hash, number);
        } else {
            firstByHash.put(hash, nextWithHash[number]);
        }
        bytes -= strings[number].length;
        strings[number] = FREE;
        numbers.giveBack(number);
    }

    /** The caller must not change it. */
    public byte[] get(int number) {
        return strings[number];
    }

    /** Brings strings into the cache. */
    public void fetch(int[] which, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += strings[which[i]] == FREE ? 1 : 0;
        }
        for (int i = 0; i < count; i++) {
            byte[] string = strings[which[i]];
            sum += string.length == 0 ? 0 : string[string.length / 2] + string[string.length - 1];
        }
        Prefetch.keep(sum);
    }

    public int users(int number) {
        return users[number];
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
}
