package io.starling.api.rows;

import io.starling.api.Varints;

/** Finds the texts that occur more than once in a message. The first use of each is spelled out, so one pass is enough. */
final class TextDictionary {
    static final int UNLISTED = 0;

    private static final int MOST_TEXTS = 255;
    private static final int CELL_BITS = 10;
    private static final int CELLS = 1 << CELL_BITS;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    // By hash: in which message and where a text was seen, and its number once it has been seen again.
    private final long[] messages = new long[CELLS];
    private final long[] hashes = new long[CELLS];
    private final int[] starts = new int[CELLS];
    private final int[] lengths = new int[CELLS];
    private final byte[] numbers = new byte[CELLS];

    private final int[] cellsByNumber = new int[MOST_TEXTS + 1];
    private long message = 1;
    private int count;
    private int listedBytes;

    void clear() {
        message++;
        count = 0;
        listedBytes = 0;
    }

    /** All texts of a message lie in one {@link Sheet#texts}. */
    int numberOf(byte[] texts, int start, int length) {
        long hash = hash(texts, start, length);
        int cell = (int) (hash >>> (Long.SIZE - CELL_BITS));
        for (; messages[cell] == message; cell = (cell + 1) % CELLS) {
            if (hashes[cell] == hash && lengths[cell] == length && haveEqualWords(texts, starts[cell], start, length)) {
                return numbers[cell] == UNLISTED && count < MOST_TEXTS ? list(cell) : Byte.toUnsignedInt(numbers[cell]);
            } else if (numbers[cell] == UNLISTED) {
                break;
            }
        }
        messages[cell] = message;
        starts[cell] = start;
        lengths[cell] = length;
        hashes[cell] = hash;
        numbers[cell] = UNLISTED;
        return UNLISTED;
    }

    int mostBytes() {
        return 1 + count * RunWriter.MOST_LENGTH_BYTES + listedBytes;
    }

    /** Returns where it ends. */
    int write(byte[] texts, byte[] out, int from) {
        out[from] = (byte) count;
        int at = from + 1;
        for (int number = 1; number <= count; number++) {
            at = RunWriter.putSized(texts, starts[cellsByNumber[number]], lengths[cellsByNumber[number]], out, at);
        }
        return at;
    }

    private int list(int cell) {
        cellsByNumber[++count] = cell;
        numbers[cell] = (byte) count;
        listedBytes += lengths[cell];
        return count;
    }

    /** Two texts with the same hash, length and whole words also have the same last bytes. */
    private static boolean haveEqualWords(byte[] texts, int one, int other, int length) {
        long difference = 0;
        for (int at = 0; at <= length - Long.BYTES; at += Long.BYTES) {
            difference |= Varints.word(texts, one + at) ^ Varints.word(texts, other + at);
        }
        return difference == 0;
    }

    private static long hash(byte[] texts, int start, int length) {
        long hash = length;
        int whole = length & -Long.BYTES;
        for (int at = start; at < start + whole; at += Long.BYTES) {
            hash = Long.rotateLeft((hash ^ Varints.word(texts, at)) * ODD, Integer.SIZE);
        }
        long last = Varints.word(texts, start + whole) & ~(-1L << (Byte.SIZE * (length - whole)));
        return (hash ^ last) * ODD;
    }
}
