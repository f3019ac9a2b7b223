package io.starling.cluster.changes;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.starling.api.Bytes;
import io.starling.api.Varints;
import java.util.Arrays;

/** A growing protobuf message, made of pieces that are already encoded. Field numbers are below 16. */
public final class ProtoBuffer {
    public static final int WIDE_HEADER_BYTES = 5;

    private static final byte[] EMPTY = new byte[0];
    private static final int MOST_HEADER_BYTES = 11;

    private byte[] bytes = EMPTY;
    private int size;

    public ProtoBuffer() {}

    public ProtoBuffer(int expectedBytes) {
        bytes = new byte[expectedBytes + MOST_HEADER_BYTES];
    }

    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    /** The content without a copy, so it is valid only until the buffer changes. */
    public ByteString view() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    }

    public void varintField(int field, int value) {
        header(field << 3 | WireFormat.WIRETYPE_VARINT, value);
    }

    public void varint(long value) {
        reserve(MOST_HEADER_BYTES);
        size = Varints.putWord(bytes, size, value);
    }

    /** Makes room for so many bytes after {@link #size}. The caller writes some, and says where they {@link #endAt end}. */
    public byte[] room(int mostBytes) {
        reserve(mostBytes);
        return bytes;
    }

    public void endAt(int end) {
        size = end;
    }

    /** Begins a message field whose length is not known yet. Returns what {@link #closeField} needs. */
    public int openField(int field) {
        beginField(field, 0);
        return size;
    }

    /** It shifts the content if one byte is not enough for the length. */
    public void closeField(int start) {
        int length = size - start;
        int shift = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
        if (shift > 0) {
            extend(shift);
            System.arraycopy(bytes, start, bytes, start + shift, length);
        }
        Varints.put(bytes, start - 1, length);
    }

    /** The same for a content that is too long to shift. Its length is padded to four bytes, as protobuf allows. */
    public void openWideField(int field) {
        beginField(field, 1 << 21);
    }

    public void closeWideField(int start) {
        for (int i = 0, length = size - start; i < 4; i++, length >>>= 7) {
            bytes[start - 4 + i] = (byte) ((length & 0x7F) | (i < 3 ? 0x80 : 0));
        }
    }

    /** Begins a message or bytes field. Its content is to follow. */
    public void beginField(int field, int length) {
        header(field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED, length);
    }

    /** Returns where in {@link #array} the caller must write this many bytes. */
    public int extend(int length) {
        reserve(length);
        size += length;
        return size - length;
    }

    public void append(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    public void append(Bytes source) {
        append(source.array(), source.from(), source.size());
    }

    public void append(ByteString source) {
        reserve(source.size());
        source.copyTo(bytes, size);
        size += source.size();
    }

    /** Empties the buffer, and frees it if it is larger than {@code keptBytes}. */
    public void clear(int keptBytes) {
        size = 0;
        if (bytes.length > keptBytes) {
            bytes = EMPTY;
        }
    }

    private void header(int tag, int value) {
        reserve(MOST_HEADER_BYTES);
        bytes[size++] = (byte) tag;
        size = Varints.put(bytes, size, Integer.toUnsignedLong(value));
    }

    private void reserve(int length) {
        if (bytes.length - size < length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + length, Math.max(64, 2 * bytes.length)));
        }
    }
}
