package io.starling.benchmarks.layout;

import com.google.protobuf.ByteString;
import io.starling.api.Cursor;
import io.starling.cluster.ledger.rows.IdBytes;
import java.util.Arrays;

/** For each row of a sheet a string of bytes, or none. They are set in the order of the rows. */
final class Texts {
    static final int NONE = -1;

    final int[] starts;
    final int[] lengths;
    byte[] bytes = new byte[64];
    private int size;

    Texts(int rows) {
        starts = new int[rows];
        lengths = new int[rows];
        clear(rows);
    }

    void clear(int rows) {
        Arrays.fill(lengths, 0, rows, NONE);
        size = 0;
    }

    boolean has(int row) {
        return lengths[row] != NONE;
    }

    void set(int row, ByteString text) {
        set(row, text.toByteArray(), 0, text.size());
    }

    void set(int row, byte[] from, int offset, int length) {
        starts[row] = size;
        lengths[row] = 0;
        extend(row, from, offset, length);
    }

    /** Lengthens the text that was set last. */
    void extend(int row, byte[] from, int offset, int length) {
        if (size + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (size + length));
        }
        System.arraycopy(from, offset, bytes, size, length);
        size += length;
        lengths[row] += length;
    }

    void read(int row, Cursor in, long length) {
        set(row, in.bytes(), in.skip(length), (int) length);
    }

    void write(int row, Bytes out) {
        out.add(bytes, starts[row], lengths[row]);
    }

    void writeSized(int row, Bytes out) {
        out.addSized(bytes, starts[row], lengths[row]);
    }

    long hash(int row, long seed) {
        return has(row) ? IdBytes.longHash(bytes, starts[row], lengths[row], seed) : seed;
    }
}
