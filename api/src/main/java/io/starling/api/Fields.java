package io.starling.api;

import com.google.protobuf.WireFormat;

/**
 * Steps through the fields of an encoded protobuf message, and says where each lies instead of copying it. It can be
 * opened again and again, and throws {@link Cursor.Broken} for bytes that are no message.
 */
public final class Fields {
    private static final int TYPE_BITS = 3;

    private final Cursor in = new Cursor();
    private int tag;
    private long value;
    private int fieldStart;
    private int start;

    public Fields() {}

    public Fields(byte[] bytes, int from, int to) {
        in.open(bytes, from, to);
    }

    /** Moves before the first field of another message. */
    public Fields open(byte[] bytes, int from, int to) {
        in.open(bytes, from, to);
        return this;
    }

    /** Moves to the next field, if there is one. */
    public boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        fieldStart = in.position();
        tag = (int) in.varint();
        int type = type();
        if (number() == 0) {
            throw broken();
        } else if (type == WireFormat.WIRETYPE_FIXED64) {
            value = in.fixed64();
        } else if (type == WireFormat.WIRETYPE_FIXED32) {
            value = in.fixed32();
        } else {
            value = in.varint();
            if (type == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                start = in.skip(value);
            } else if (type != WireFormat.WIRETYPE_VARINT) {
                throw broken();
            }
        }
        return true;
    }

    private Cursor.Broken broken() {
        return new Cursor.Broken("field " + number() + " has the wire type " + type());
    }

    public int number() {
        return tag >>> TYPE_BITS;
    }

    /** One of {@link WireFormat}'s wire types. Input from a stranger may have any for any field. */
    public int type() {
        return tag & (1 << TYPE_BITS) - 1;
    }

    /** The value of a varint or fixed field. */
    public long value() {
        return value;
    }

    public double doubleValue() {
        return Double.longBitsToDouble(value);
    }

    public byte[] bytes() {
        return in.bytes();
    }

    /** Where the field's tag starts. */
    public int fieldStart() {
        return fieldStart;
    }

    /** Where the content of a string or message field starts. */
    public int start() {
        return start;
    }

    public int end() {
        return in.position();
    }

    /** The fields of this message field. */
    public Fields inside() {
        return inside(new Fields());
    }

    public Fields inside(Fields reused) {
        return reused.open(bytes(), start, end());
    }
}
