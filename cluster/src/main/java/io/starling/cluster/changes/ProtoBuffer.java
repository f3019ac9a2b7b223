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
    private static final byte[] EMPTY = new byte[0];
    private static final int MOST_HEADER_BYTES = 11;

    private byte[] bytes = EMPTY;
    private int size;

    public ProtoBuffer() {}

    public ProtoBuffer(int expectedBytes) {
        bytes = new byte[expectedBytes + MOST_HEADER_BYTES];
    }

    /** The bytes that a field of this length takes. */
    public static int fieldBytes(int length) {
        return 1 + CodedOutputStream.computeUInt32SizeNoTag(length) + length;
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
