package io.starling.benchmarks.layout;

import io.starling.api.Cursor;
import io.starling.cluster.ledger.rows.IdBytes;

/** The texts that occur more than once in a message. The first use of each is spelled out, so one pass is enough. */
final class Dictionary {
    static final int UNLISTED = 0;
    static final int MOST_TEXTS = 255;
    private static final int CELLS = 1024;

    // By hash: where a text was seen, and its number once it has been seen again.
    private final int[] seenStarts = new int[CELLS];
    private final int[] seenLengths = new int[CELLS];
    private final int[] numbers = new int[CELLS];
    private final int[] messages = new int[CELLS];
    private int message;

    // By number.
    final int[] starts = new int[MOST_TEXTS + 1];
    final int[] lengths = new int[MOST_TEXTS + 1];
    private int count;

    void clear() {
        message++;
        count = 0;
    }

    /** All texts of a message lie in one array. */
    int numberOf(byte[] bytes, int start, int length) {
        int cell = IdBytes.hash(bytes, start, length, 0) & (CELLS - 1);
        for (; messages[cell] == message; cell = (cell + 1) & (CELLS - 1)) {
            if (seenLengths[cell] == length && IdBytes.equal(bytes, seenStarts[cell], bytes, start, length)) {
                return numbers[cell] == UNLISTED && count < MOST_TEXTS ? list(cell) : numbers[cell];
            } else if (numbers[cell] == UNLISTED) {
                break;
            }
        }
        messages[cell] = message;
        seenStarts[cell] = start;
        seenLengths[cell] = length;
        numbers[cell] = UNLISTED;
        return UNLISTED;
    }

    void write(byte[] bytes, Bytes out) {
        out.fixed(count, 1);
        for (int number = 1; number <= count; number++) {
            out.addSized(bytes, starts[number], lengths[number]);
        }
    }

    void read(Cursor in) {
        count = Byte.toUnsignedInt(in.oneByte());
        for (int number = 1; number <= count; number++) {
            lengths[number] = (int) in.varint();
            starts[number] = in.skip(lengths[number]);
        }
    }

    private int list(int cell) {
        numbers[cell] = ++count;
        starts[count] = seenStarts[cell];
        lengths[count] = seenLengths[cell];
        return count;
    }
}
