package io.starling.cluster.queries;

import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;

/** A cursor over an encoded {@code Change}, which finds each member's key, distance and bytes without copying. */
final class ChangeReader {
    /** An id is at most 64 bytes, so its tag and its length take a byte each. */
    static final int ID_HEADER_BYTES = 2;

    enum Step {
        RESET,
        LEFT,
        ENTERED,
        MOVED
    }

    Step step = Step.RESET;
    int key;
    double meters;
    /** The member is the range from {@code start} to {@code end}. Its id field, which may be empty, lies within. */
    int start;

    int idStart;
    int idEnd;
    int end;

    private final Fields change = new Fields();
    private final Fields member = new Fields();
    private final Cursor packedKeys = new Cursor();

    void open(byte[] source, int offset, int length) {
        change.open(source, offset, offset + length);
    }

    byte[] bytes() {
        return change.bytes();
    }

    /** A reset comes before the members, as in every encoding that writes fields in order. */
    boolean next() {
        while (!packedKeys.hasMore()) {
            if (!change.next()) {
                return false;
            }
            if (readField()) {
                return true;
            }
        }
        return left(packedKeys.varint());
    }

    private boolean readField() {
        switch (change.number()) {
            case Change.RESET_FIELD_NUMBER -> {
                step = Step.RESET;
                return change.value() != 0;
            }
            case Change.LEFT_FIELD_NUMBER -> {
                if (change.type() == WireFormat.WIRETYPE_VARINT) {
                    return left(change.value());
                }
                packedKeys.open(change.bytes(), change.start(), change.end());
                return false;
            }
            case Change.ENTERED_FIELD_NUMBER -> step = Step.ENTERED;
            case Change.MOVED_FIELD_NUMBER -> step = Step.MOVED;
            default -> throw new Cursor.Broken("a region's change has a field " + change.number());
        }
        readMember();
        return true;
    }

    private boolean left(long leaver) {
        step = Step.LEFT;
        key = (int) leaver;
        return true;
    }

    private void readMember() {
        start = change.start();
        end = change.end();
        idStart = start;
        idEnd = start;
        key = 0;
        meters = 0;
        for (change.inside(member); member.next(); ) {
            switch (member.number()) {
                case Member.KEY_FIELD_NUMBER -> key = (int) member.value();
                case Member.METERS_FIELD_NUMBER -> meters = member.doubleValue();
                case Member.ID_FIELD_NUMBER -> {
                    idStart = member.fieldStart();
                    idEnd = member.end();
                }
                default -> {}
            }
        }
    }
}
