package io.starling.cluster.queries;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A cursor over an encoded {@code Change}, which finds each member's key, distance and bytes without copying. */
final class ChangeReader {
    enum Step {
        RESET,
        LEFT,
        ENTERED,
        MOVED
    }

    Step step = Step.RESET;
    int key;
    double meters;
    byte[] bytes = new byte[0];

    /** The member is the range from {@code start} to {@code end}. Its id field, which may be empty, lies within. */
    int start;

    int idStart;
    int idEnd;
    int end;

    private CodedInputStream input = CodedInputStream.newInstance(bytes);
    private int base;
    private int packedEnd;

    void open(byte[] source, int offset, int length) {
        bytes = source;
        input = CodedInputStream.newInstance(source, offset, length);
        base = offset;
        packedEnd = offset;
    }

    /** A reset comes before the members, as in every encoding that writes fields in order. */
    boolean next() {
        try {
            while (position() >= packedEnd) {
                int tag = input.readTag();
                if (tag == 0) {
                    return false;
                }
                if (readField(tag)) {
                    return true;
                }
            }
            return readLeft();
        } catch (IOException e) {
            throw new UncheckedIOException("A region sent a broken change", e);
        }
    }

    private boolean readField(int tag) throws IOException {
        switch (WireFormat.getTagFieldNumber(tag)) {
            case Change.RESET_FIELD_NUMBER -> {
                step = Step.RESET;
                return input.readBool();
            }
            case Change.LEFT_FIELD_NUMBER -> {
                if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
                    return readLeft();
                }
                int length = input.readRawVarint32();
                packedEnd = position() + length;
                return false;
            }
            case Change.ENTERED_FIELD_NUMBER -> step = Step.ENTERED;
            case Change.MOVED_FIELD_NUMBER -> step = Step.MOVED;
            default -> throw new IOException("Unknown tag " + tag);
        }
        readMember();
        return true;
    }

    private boolean readLeft() throws IOException {
        step = Step.LEFT;
        key = input.readUInt32();
        return true;
    }

    private void readMember() throws IOException {
        int length = input.readRawVarint32();
        start = position();
        end = start + length;
        idStart = start;
        idEnd = start;
        key = 0;
        meters = 0;
        for (int at = start; at < end; at = position()) {
            int tag = input.readTag();
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Member.KEY_FIELD_NUMBER -> key = input.readUInt32();
                case Member.METERS_FIELD_NUMBER -> meters = input.readDouble();
                case Member.ID_FIELD_NUMBER -> {
                    input.skipField(tag);
                    idStart = at;
                    idEnd = position();
                }
                default -> input.skipField(tag);
            }
        }
    }

    private int position() {
        return base + input.getTotalBytesRead();
    }
}
