package io.starling.api;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.IntConsumer;

/** Steps through the fields of an encoded protobuf message, and says where each lies instead of copying it. */
public final class Fields {
    private final byte[] bytes;
    private final int from;
    private final CodedInputStream in;
    private int tag;
    private long value;
    private int start;
    private int end;

    public Fields(byte[] bytes, int from, int to) {
        this.bytes = bytes;
        this.from = from;
        this.in = CodedInputStream.newInstance(bytes, from, to - from);
    }

    /** Moves to the next field, if there is one. */
    public boolean next() {
        try {
            tag = in.readTag();
            if (tag == 0) {
                return false;
            }
            switch (WireFormat.getTagWireType(tag)) {
                case WireFormat.WIRETYPE_VARINT -> value = in.readRawVarint64();
                case WireFormat.WIRETYPE_FIXED64 -> value = in.readRawLittleEndian64();
                case WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
                    int length = in.readRawVarint32();
                    start = from + in.getTotalBytesRead();
                    end = start + length;
                    in.skipRawBytes(length);
                }
                default -> in.skipField(tag);
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public int number() {
        return WireFormat.getTagFieldNumber(tag);
    }

    /** The value of a varint or fixed64 field. */
    public long value() {
        return value;
    }

    /** Where the content of a string or message field starts. */
    public int start() {
        return start;
    }

    public int end() {
        return end;
    }

    /** The fields of this message field. */
    public Fields inside() {
        return new Fields(bytes, start, end);
    }

    /** Passes on the values of a repeated uint32 field, packed or not. */
    public void eachUInt32(IntConsumer action) {
        if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
            action.accept((int) value);
            return;
        }
        try {
            for (var packed = CodedInputStream.newInstance(bytes, start, end - start); !packed.isAtEnd(); ) {
                action.accept(packed.readUInt32());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
