package io.starling.cluster.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.Cursor;
import java.util.Arrays;

/**
 * Texts that many rows of one batch share: beginnings of ids, and payloads. Long rows are bound by the disk and the wire,
 * three times over, so their batches name such a text instead of repeating it.
 *
 * <pre>
 * dictionary: for each text, its length 1 and its bytes; they are numbered from 1, and 0 is the empty one
 * short row:  the text that begins the id 1, how much of it 1, the text that ends the row 1,
 *             the length of the middle as a varint, the head, the middle
 * </pre>
 */
public final class RowDictionary {
    static final int MOST_TEXTS = 255;
    static final int MOST_TEXT_BYTES = 255;

    private final byte[] bytes;
    private final int[] starts = new int[MOST_TEXTS + 1];
    private final int[] lengths = new int[MOST_TEXTS + 1];

    /** A text that it lacks, or that is cut short, is empty. */
    public RowDictionary(ByteString encoded) {
        bytes = encoded.toByteArray();
        for (int text = 1, at = 0; text <= MOST_TEXTS && at < bytes.length; text++) {
            int length = Byte.toUnsignedInt(bytes[at]);
            starts[text] = at + 1;
            at += 1 + length;
            lengths[text] = at <= bytes.length ? length : 0;
        }
    }

    public ByteString encoded() {
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Turns short rows into whole ones, in arrays that it uses again. */
    public static final class Expander {
        private static final int KEPT_BYTES = 1 << 20;

        private final Cursor in = new Cursor();
        private byte[] source = {};
        private byte[] whole = {};
        private int size;

        /** The result is valid until the next call. It ends in a broken row if the input does. */
        public ByteString expand(ByteString rows, RowDictionary dictionary) {
            if (source.length < rows.size() || source.length > KEPT_BYTES) {
                source = new byte[rows.size() + rows.size() / 2];
                whole = new byte[2 * source.length + 1];
            }
            rows.copyTo(source, 0);
            size = 0;
            try {
                for (in.open(source, 0, rows.size()); in.hasMore(); ) {
                    expandRow(dictionary);
                }
            } catch (Cursor.Broken broken) {
                append(source, 0, 1);
            }
            return UnsafeByteOperations.unsafeWrap(whole, 0, size);
        }

        private void expandRow(RowDictionary dictionary) {
            int beginning = Byte.toUnsignedInt(in.oneByte());
            int shared = Math.min(Byte.toUnsignedInt(in.oneByte()), dictionary.lengths[beginning]);
            int ending = Byte.toUnsignedInt(in.oneByte());
            long middleBytes = in.varint();
            int head = in.skip(Row.ID);
            int middle = in.skip(middleBytes);
            append(source, head, Row.ID);
            append(dictionary.bytes, dictionary.starts[beginning], shared);
            append(source, middle, (int) middleBytes);
            append(dictionary.bytes, dictionary.starts[ending], dictionary.lengths[ending]);
        }

        private void append(byte[] from, int offset, int length) {
            if (size + length > whole.length) {
                whole = Arrays.copyOf(whole, 2 * (size + length));
            }
            System.arraycopy(from, offset, whole, size, length);
            size += length;
        }
    }
}
