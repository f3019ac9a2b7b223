package io.starling.benchmarks.layout;

import com.google.protobuf.ByteString;
import io.starling.api.Cursor;
import io.starling.api.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** An array that is filled from its start. It is large enough for any sample, with room for a word behind the end. */
final class Bytes {
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    final byte[] array = new byte[8 << 20];
    int size;

    /** Appends the low bytes of a number. */
    void fixed(long value, int count) {
        LONG.set(array, size, value);
        size += count;
    }

    void varint(long value) {
        size = Varints.put(array, size, value);
    }

    void add(byte[] from, int offset, int length) {
        System.arraycopy(from, offset, array, size, length);
        size += length;
    }

    void addSized(byte[] from, int offset, int length) {
        varint(length);
        add(from, offset, length);
    }

    void addSized(ByteString text) {
        varint(text.size());
        text.copyTo(array, size);
        size += text.size();
    }

    /** Appends the other's length and bytes, and empties it. */
    void drain(Bytes other) {
        addSized(other.array, 0, other.size);
        other.size = 0;
    }

    Cursor read() {
        return new Cursor().open(array, 0, size);
    }
}
