package io.starling.cluster.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.Varints;
import java.util.Arrays;

/** Writes what 0.5.0 wrote, for the test of its reader.  Finds what a batch's rows share, and writes them as {@link RowDictionary} describes. The same rows give the same bytes. */
public final class RowShortener {
    /** Ids that agree in so many bytes are taken for one family, and a shorter text is not worth naming. */
    private static final int LEAST_TEXT_BYTES = 8;

    private static final int SLOTS = 1024;
    private static final int MOST_LEAD_BYTES = 8;
    private static final int KEPT_BYTES = 4 << 20;

    // By hash: where a text was seen, and its number once it has been seen again. Until then another may displace it.
    private final int[] offsets = new int[SLOTS];
    private final int[] lengths = new int[SLOTS];
    private final int[] numbers = new int[SLOTS];

    private final Row row = new Row();
    private final byte[] dictionary = new byte[RowDictionary.MOST_TEXTS * (1 + RowDictionary.MOST_TEXT_BYTES)];
    private int dictionaryBytes;
    private int texts;
    private byte[] shortened = {};
    private int size;

    /** Starts a batch whose rows take so many bytes. */
    public void begin(int bytes) {
        int most = bytes + bytes / Row.ID * MOST_LEAD_BYTES;
        shortened = shortened.length < most || shortened.length > KEPT_BYTES ? new byte[most] : shortened;
        Arrays.fill(lengths, 0);
        Arrays.fill(numbers, 0);
        dictionaryBytes = 0;
        texts = 0;
        size = 0;
    }

    /** Takes whole rows, from the same array throughout the batch. The result is valid until the next batch. */
    public ByteString add(byte[] rows, int from, int to) {
        int start = size;
        for (int at = from, end; at < to; at = end) {
            end = Row.end(rows, at, to);
            addRow(rows, at, end);
        }
        return UnsafeByteOperations.unsafeWrap(shortened, start, size - start);
    }

    public ByteString dictionary() {
        return UnsafeByteOperations.unsafeWrap(dictionary, 0, dictionaryBytes);
    }

    /** Those of the short rows and the dictionary. */
    public int bytes() {
        return size + dictionaryBytes;
    }

    private void addRow(byte[] rows, int at, int end) {
        row.read(rows, at);
        int family = row.idLength < LEAST_TEXT_BYTES ? -1 : find(rows, row.idOffset, row.idLength, LEAST_TEXT_BYTES);
        int shared = family < 0 ? 0 : sharedBytes(rows, family);
        boolean nameable = row.payloadLength >= LEAST_TEXT_BYTES && row.payloadLength <= RowDictionary.MOST_TEXT_BYTES;
        int ending = nameable ? find(rows, row.payloadOffset, row.payloadLength, row.payloadLength) : -1;
        ending = ending >= 0 && lengths[ending] == row.payloadLength ? ending : -1;
        int middleBytes = end - (ending < 0 ? 0 : row.payloadLength) - row.idOffset - shared;
        shortened[size] = (byte) (family < 0 ? 0 : numbers[family]);
        shortened[size + 1] = (byte) shared;
        shortened[size + 2] = (byte) (ending < 0 ? 0 : numbers[ending]);
        size = Varints.put(shortened, size + 3, middleBytes);
        System.arraycopy(rows, at, shortened, size, Row.ID);
        System.arraycopy(rows, row.idOffset + shared, shortened, size + Row.ID, middleBytes);
        size += Row.ID + middleBytes;
    }

    private int sharedBytes(byte[] rows, int slot) {
        int differs = Arrays.mismatch(
                rows, offsets[slot], offsets[slot] + lengths[slot], rows, row.idOffset, row.idOffset + row.idLength);
        return differs < 0 ? row.idLength : differs;
    }

    /** The slot of a text in the dictionary whose first {@code keyBytes} are this one's, or -1. */
    private int find(byte[] rows, int offset, int length, int keyBytes) {
        int slot = IdBytes.hash(rows, offset, keyBytes, 0) & (SLOTS - 1);
        if (lengths[slot] < keyBytes || !IdBytes.equal(rows, offsets[slot], rows, offset, keyBytes)) {
            if (numbers[slot] == 0) {
                offsets[slot] = offset;
                lengths[slot] = length;
            }
            return -1;
        }
        if (numbers[slot] == 0 && texts < RowDictionary.MOST_TEXTS) {
            numbers[slot] = ++texts;
            dictionary[dictionaryBytes] = (byte) lengths[slot];
            System.arraycopy(rows, offsets[slot], dictionary, dictionaryBytes + 1, lengths[slot]);
            dictionaryBytes += 1 + lengths[slot];
        }
        return numbers[slot] == 0 ? -1 : slot;
    }
}
