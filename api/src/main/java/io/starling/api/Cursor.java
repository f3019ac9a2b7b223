package io.starling.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads protobuf's numbers from a range of an array. Protobuf's own reader cannot be moved to other bytes, and one for
 * each small message is most of a busy process's garbage. Every read throws {@link Broken} rather than pass the end.
 */
public final class Cursor {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] EMPTY = new byte[0];

    /** The bytes are not what their reader expects. */
    public static final class Broken extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Broken(String cause) {
            super(cause);
        }
    }

    private byte[] bytes = EMPTY;
    private int at;
    private int limit;

    @SuppressWarnings("ReferenceEquality") // Storing a reference costs a barrier, and most often it is the same one.
    public Cursor open(byte[] source, int from, int to) {
        if (bytes != source) {
            bytes = source;
        }
        at = from;
        limit = to;
        return this;
    }

    public Cursor open(Bytes range) {
        return open(range.array(), range.from(), range.to());
    }

    public byte[] bytes() {
        return bytes;
    }

    public int position() {
        return at;
    }

    public int remaining() {
        return limit - at;
    }

    public boolean hasMore() {
        return at < limit;
    }

    public byte oneByte() {
        if (at >= limit) {
            throw cutShort();
        }
        return bytes[at++];
    }

    public long varint() {
        byte first = oneByte();
        return first >= 0 ? first : restOfVarint(first & 0x7F);
    }

    public int fixed32() {
        return (int) INT.get(bytes, skip(Integer.BYTES));
    }

    public long fixed64() {
        return (long) LONG.get(bytes, skip(Long.BYTES));
    }

    /** Passes over bytes, and returns where they start. */
    public int skip(long count) {
        int start = at;
        if (count < 0 || count > limit - start) {
            throw cutShort();
        }
        at = start + (int) count;
        return start;
    }

    private static Broken cutShort() {
        return new Broken("it ends in the middle of a field");
    }

    private long restOfVarint(long lowBits) {
        long value = lowBits;
        for (int shift = 7; shift < Long.SIZE; shift += 7) {
            byte next = oneByte();
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new Broken("a number has over ten bytes");
    }
}
