package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.starling.api.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Bytes that are appended to, and then cleared for the next round. Numbers are little-endian. */
final class Buffer {
    private static final byte[] EMPTY = new byte[0];
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** A larger array is given up once it has been nearly empty for longer than a fleet takes between two bursts. */
    private static final int KEPT_BYTES = 16 << 10;

    static final int SPARSE_ROUNDS = 1024;

    byte[] bytes = EMPTY;
    int size;

    private int sparseRounds;

    void clear() {
        sparseRounds = bytes.length > KEPT_BYTES && size < bytes.length / 8 ? sparseRounds + 1 : 0;
        if (sparseRounds == SPARSE_ROUNDS) {
            bytes = EMPTY;
        }
        size = 0;
    }

    /** Returns where the room starts. */
    int reserve(int count) {
        if (count > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, bytes.length + bytes.length / 2 + count);
        }
        size += count;
        return size - count;
    }

    void addVarint(long value) {
        int at = reserve(CodedOutputStream.computeUInt64SizeNoTag(value));
        Varints.put(bytes, at, value);
    }

    void addLong(long value) {
        int at = reserve(Long.BYTES);
        LONG.set(bytes, at, value);
    }

    void add(byte[] source, int from, int length) {
        int at = reserve(length);
        System.arraycopy(source, from, bytes, at, length);
    }

    void add(ByteString source) {
        int at = reserve(source.size());
        source.copyTo(bytes, at);
    }

    void setInt(int at, int value) {
        INT.set(bytes, at, value);
    }
}
