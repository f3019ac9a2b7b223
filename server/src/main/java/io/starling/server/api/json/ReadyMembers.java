package io.starling.server.api.json;

import io.starling.api.ChangeReader;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Turns members into JSON as they arrive, all but their age, which depends on the line. A large result is then nearly
 * written by the time that it is whole, and a line that repeats a result costs little more than a copy.
 *
 * <p>A ready member is one array: when it reported, where its fields end, its encoded fields with the id's first, and its
 * JSON up to the age.
 */
public final class ReadyMembers {
    private static final int FIELDS_END_AT = Long.BYTES;
    private static final int FIELDS_AT = FIELDS_END_AT + Integer.BYTES;
    private static final byte[] NO_HEAD = new byte[FIELDS_AT];

    private final MemberJson made = new MemberJson();
    private final MemberFields fields = new MemberFields();

    /** The member that has entered at the reader. */
    public byte[] entered(ChangeReader member, boolean measured) {
        return make(member.bytes(), member.idStart(), member, measured);
    }

    public byte[] moved(byte[] before, ChangeReader member, boolean measured) {
        return make(before, FIELDS_AT, member, measured);
    }

    public static MemberFields fieldsOf(byte[] member) {
        return new MemberFields()
                .read(member, FIELDS_AT, ByteBuffer.wrap(member).getInt(FIELDS_END_AT));
    }

    static void write(byte[] member, long snapshot, MemberJson out) {
        ByteBuffer head = ByteBuffer.wrap(member);
        out.add(member, head.getInt(FIELDS_END_AT), member.length);
        out.end(head.getLong(0), snapshot);
    }

    private byte[] make(byte[] idSource, int idStart, ChangeReader member, boolean measured) {
        made.size = 0;
        made.add(NO_HEAD);
        made.add(idSource, idStart, idStart + ChangeReader.ID_HEADER_BYTES + idSource[idStart + 1]);
        made.add(member.bytes(), member.start(), member.idStart());
        made.add(member.bytes(), member.idEnd(), member.end());
        int fieldsEnd = made.size;
        made.start(fields.read(made.bytes, FIELDS_AT, fieldsEnd), measured);
        byte[] ready = Arrays.copyOf(made.bytes, made.size);
        ByteBuffer.wrap(ready).putLong(fields.reported).putInt(fieldsEnd);
        return ready;
    }
}
