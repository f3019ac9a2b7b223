package io.starling.cluster.queries.mirrors;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.PackedMember;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Member;
import io.starling.index.objects.Motion;
import io.starling.model.Invariant;
import io.starling.model.ObjectState;
import io.starling.model.SpacePrefix;

/** Turns the members of a {@linkplain MirrorKey#sourceQuery source's} result back into the objects that its hosts hold. */
final class MemberRows {
    private final byte[] spacePrefix;
    private final ObjectState object = new ObjectState();
    private final Cursor cursor = new Cursor();

    MemberRows(int space) {
        spacePrefix = SpacePrefix.bytes(space);
        object.expires = ObjectState.NEVER; // The hosts report an expiry as a leave.
    }

    /** The object lies in the member's array, and is valid until the next call. */
    ObjectState objectOf(PackedMember member) {
        if (member.stateBytes == 0) {
            Invariant.check(false, "A mirror's object %d has moved without its speed and heading", member.key);
        }
        object.key = member.key;
        object.idBytes = member.bytes();
        object.idOffset = member.idAt + 1;
        object.idLength = Math.max(0, member.idBytes - 1);
        object.lonE7 = member.lonE7;
        object.latE7 = member.latE7;
        object.epoch = member.epoch();
        object.seq = member.seq;
        object.reported = member.reported;
        object.speedMicros = Motion.derivedSpeedIn(member.speedClass);
        object.headingE7 = ObjectState.NO_HEADING;
        object.fields.clear();
        readState(member.bytes(), member.labelsAt(), member.stateAt + member.stateBytes);
        return object;
    }

    /** The tags and marks come before what the query includes. */
    private void readState(byte[] bytes, int from, int to) {
        int labelsEnd = from;
        for (cursor.open(bytes, from, to); cursor.hasMore(); ) {
            int field = WireFormat.getTagFieldNumber((int) cursor.varint());
            switch (field) {
                case Member.TAGS_FIELD_NUMBER, Member.MARKS_FIELD_NUMBER -> {
                    cursor.skip(cursor.varint());
                    labelsEnd = cursor.position();
                }
                case Member.FIELDS_FIELD_NUMBER -> {
                    int start = cursor.skip(cursor.varint());
                    object.fields.decode(bytes, start, cursor.position());
                }
                case Member.SPEED_FIELD_NUMBER -> object.speedMicros = (int) Math.round(nextDouble() * 1e6);
                case Member.HEADING_FIELD_NUMBER -> object.headingE7 = WriteRows.headingE7(nextDouble());
                default -> Invariant.check(false, "A mirror's object has the unknown field %d", field);
            }
        }
        ByteString labels = UnsafeByteOperations.unsafeWrap(bytes, from, labelsEnd - from);
        // Results leave out the hidden tag of a space.
        object.labels = spacePrefix.length == 0 ? labels : SpacePrefix.labels(spacePrefix, 0, labels);
    }

    private double nextDouble() {
        return Double.longBitsToDouble(cursor.fixed64());
    }
}
