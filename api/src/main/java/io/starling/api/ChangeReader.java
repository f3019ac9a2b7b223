package io.starling.api;

import com.google.protobuf.WireFormat;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;

/**
 * A cursor over an encoded {@link Change}, which finds each member's key and bytes without copying. It reads no further
 * into a member than it must.
 */
@SuppressWarnings("EnumOrdinal") // The step is stored as one.
public final class ChangeReader {
    /** An id is at most 64 bytes, so its tag and its length take a byte each. */
    public static final int ID_HEADER_BYTES = 2;

    public static final int NO_COUNT = -1;

    public enum Step {
        RESET,
        LEFT,
        ENTERED,
        MOVED
    }

    private static final Step[] STEPS = Step.values();

    private final Fields change = new Fields();
    private final Fields member = new Fields();
    private final Cursor packedKeys = new Cursor();
    /** An ordinal, since storing a reference costs the collector's barrier. */
    private int step;

    private int key;
    private int idStart;
    private int idEnd;
    private double meters;
    private int count;

    public void open(byte[] source, int from, int to) {
        count = NO_COUNT;
        change.open(source, from, to);
        packedKeys.open(source, from, from);
    }

    /** A reset comes before the members, as in every encoding that writes fields in order. */
    public boolean next() {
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

    public Step step() {
        return STEPS[step];
    }

    public int key() {
        return key;
    }

    /** Once all has been read: the result of a query that counts, or else {@link #NO_COUNT}. */
    public int count() {
        return count;
    }

    public byte[] bytes() {
        return change.bytes();
    }

    /** Where the fields of a member that entered or moved start. */
    public int start() {
        return change.start();
    }

    public int end() {
        return change.end();
    }

    /** Where the id's field starts among the others. A member that moved has an empty one. */
    public int idStart() {
        return idStart;
    }

    public int idEnd() {
        return idEnd;
    }

    public double meters() {
        while (meters == 0 && member.next()) {
            noteMeters();
        }
        return meters;
    }

    private boolean readField() {
        switch (change.number()) {
            case Change.RESET_FIELD_NUMBER -> {
                step = Step.RESET.ordinal();
                return change.value() != 0;
            }
            case Change.LEFT_FIELD_NUMBER -> {
                if (change.type() == WireFormat.WIRETYPE_VARINT) {
                    return left(change.value());
                }
                packedKeys.open(change.bytes(), change.start(), change.end());
                return false;
            }
            case Change.ENTERED_FIELD_NUMBER -> readMember(Step.ENTERED);
            case Change.MOVED_FIELD_NUMBER -> readMember(Step.MOVED);
            case Change.COUNT_FIELD_NUMBER -> {
                count = (int) change.value();
                return false;
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private boolean left(long leaver) {
        step = Step.LEFT.ordinal();
        key = (int) leaver;
        return true;
    }

    private void readMember(Step kind) {
        step = kind.ordinal();
        idStart = start();
        idEnd = start();
        key = 0;
        meters = 0;
        boolean needsKey = true;
        boolean needsId = kind == Step.ENTERED;
        for (change.inside(member); (needsKey || needsId) && member.next(); ) {
            if (member.number() == Member.KEY_FIELD_NUMBER) {
                key = (int) member.value();
                needsKey = false;
            } else if (member.number() == Member.ID_FIELD_NUMBER) {
                idStart = member.fieldStart();
                idEnd = member.end();
                needsId = member.start() - idStart != ID_HEADER_BYTES;
            } else {
                noteMeters();
            }
        }
        if (needsId) {
            throw new IllegalStateException("A member entered without a valid id");
        }
    }

    private void noteMeters() {
        if (member.number() == Member.METERS_FIELD_NUMBER) {
            meters = member.doubleValue();
        }
    }
}
