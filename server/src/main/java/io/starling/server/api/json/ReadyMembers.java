package io.starling.server.api.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.starling.api.ChangeReader;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Turns members into JSON as they arrive, all but their age, which depends on the line. A large result is then nearly
 * written by the time that it is whole, and a line that repeats a result costs little more than a copy.
 *
 * <p>A ready member is one array: when it reported, where its fields end, its encoded fields with the id's first, and its
 * JSON without the closing brace.
 */
public final class ReadyMembers implements Closeable {
    private static final int FIELDS_END_AT = Long.BYTES;
    private static final int FIELDS_AT = FIELDS_END_AT + Integer.BYTES;
    private static final byte[] NO_HEAD = new byte[FIELDS_AT];
    private static final byte[] AGE = ",\"ageMs\":".getBytes(StandardCharsets.US_ASCII);
    private static final int MOST_ENDING_BYTES = AGE.length + 21;
    private static final int PIECE_BYTES = 4096;

    private final FastByteArrayOutputStream made = new FastByteArrayOutputStream(256);
    private final JsonGenerator json;
    private final ResultWriter writer;
    private final MemberFields fields = new MemberFields();

    public ReadyMembers() throws IOException {
        json = Json.generator(made);
        writer = new ResultWriter(json);
    }

    /** The member that has entered at the reader. */
    public byte[] entered(ChangeReader member, boolean measured) throws IOException {
        return make(member.bytes(), member.idStart(), member, measured);
    }

    public byte[] moved(byte[] before, ChangeReader member, boolean measured) throws IOException {
        return make(before, FIELDS_AT, member, measured);
    }

    public static MemberFields fieldsOf(byte[] member) {
        return new MemberFields()
                .read(member, FIELDS_AT, ByteBuffer.wrap(member).getInt(FIELDS_END_AT));
    }

    /** Writes the content of a JSON array. */
    static void write(Iterable<byte[]> members, long snapshot, OutputStream target) throws IOException {
        var out = new FastBufferedOutputStream(target, PIECE_BYTES);
        byte[] ending = Arrays.copyOf(AGE, MOST_ENDING_BYTES);
        boolean first = true;
        for (byte[] member : members) {
            if (!first) {
                out.write(',');
            }
            first = false;
            ByteBuffer head = ByteBuffer.wrap(member);
            int jsonAt = head.getInt(FIELDS_END_AT);
            out.write(member, jsonAt, member.length - jsonAt);
            int end = NumberOutput.outputLong(ResultWriter.ageMs(head.getLong(0), snapshot), ending, AGE.length);
            ending[end] = '}';
            out.write(ending, 0, end + 1);
        }
        out.flush();
    }

    /** Gives the generator's buffers back. */
    @Override
    public void close() throws IOException {
        json.close();
    }

    private byte[] make(byte[] idSource, int idStart, ChangeReader member, boolean measured) throws IOException {
        made.reset();
        made.write(NO_HEAD);
        made.write(idSource, idStart, ChangeReader.ID_HEADER_BYTES + idSource[idStart + 1]);
        made.write(member.bytes(), member.start(), member.idStart() - member.start());
        made.write(member.bytes(), member.idEnd(), member.end() - member.idEnd());
        int fieldsEnd = (int) made.position();
        json.writeStartObject();
        writer.timelessFields(fields.read(made.array, FIELDS_AT, fieldsEnd), measured);
        json.writeEndObject();
        json.flush();
        byte[] ready = Arrays.copyOf(made.array, (int) made.position() - 1);
        ByteBuffer.wrap(ready).putLong(fields.reported).putInt(fieldsEnd);
        return ready;
    }
}
