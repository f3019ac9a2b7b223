package io.starling.model;

import com.google.protobuf.WireFormat;
import io.starling.api.Varints;
import io.starling.api.rows.FieldSet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Include;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** What a query's {@code include} adds to members. A set of those values is an int with a bit for each. */
public final class Includes {
    public static final int NONE = 0;
    public static final int FIELDS = 1 << Include.FIELDS_VALUE;
    public static final int SPEED = 1 << Include.SPEED_VALUE;
    public static final int HEADING = 1 << Include.HEADING_VALUE;
    public static final int ALL = FIELDS | SPEED | HEADING;

    /** The room that {@link #write} needs, besides the fields' {@link FieldSet#encodedBytes}. */
    public static final int MOST_OTHER_BYTES = 32;

    private static final VarHandle DOUBLE =
            MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);

    private Includes() {}

    /** Throws {@link BadInput} for an unknown word. */
    public static Include named(String word) {
        return switch (word) {
            case "fields" -> Include.FIELDS;
            case "speed" -> Include.SPEED;
            case "heading" -> Include.HEADING;
            default ->
                throw BadInput.of("include may have fields, speed and heading, but has %s", BadInput.quote(word));
        };
    }

    public static int of(Query query) {
        int includes = NONE;
        for (int i = 0; i < query.getIncludeCount(); i++) {
            includes |= 1 << query.getIncludeValue(i);
        }
        return includes;
    }

    /** Writes them as fields of a {@link Member}, and returns where they end. The motion is as in {@link ObjectState}. */
    public static int write(int includes, FieldSet fields, int speedMicros, int headingE7, byte[] out, int start) {
        int at = start;
        if ((includes & FIELDS) != 0) {
            out[at] = Member.FIELDS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
            at = fields.encode(out, Varints.put(out, at + 1, fields.encodedBytes()));
        }
        if ((includes & SPEED) != 0 && speedMicros >= 0) {
            at = write(Member.SPEED_FIELD_NUMBER, speedMicros / 1e6, out, at);
        }
        if ((includes & HEADING) != 0 && headingE7 != ObjectState.NO_HEADING) {
            at = write(Member.HEADING_FIELD_NUMBER, WriteRows.heading(headingE7), out, at);
        }
        return at;
    }

    /** Takes a member that has them all, and leaves it these. */
    public static Member.Builder only(int includes, Member whole) {
        Member.Builder member = whole.toBuilder();
        if ((includes & FIELDS) == 0) {
            member.clearFields();
        }
        if ((includes & SPEED) == 0) {
            member.clearSpeed();
        }
        return (includes & HEADING) == 0 ? member.clearHeading() : member;
    }

    private static int write(int field, double value, byte[] out, int at) {
        out[at] = (byte) (field << 3 | WireFormat.WIRETYPE_FIXED64);
        DOUBLE.set(out, at + 1, value);
        return at + 1 + Double.BYTES;
    }
}
