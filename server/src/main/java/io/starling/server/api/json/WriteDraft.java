package io.starling.server.api.json;

import com.fasterxml.jackson.core.JsonToken;
import com.google.common.hash.Hashing;
import com.google.protobuf.WireFormat;
import io.starling.api.Bytes;
import io.starling.api.v1.FieldValues;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.ReportVersion;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Write} that one line after another is read into. It makes no object for an update without fields. */
public final class WriteDraft {
    private static final int KEPT_BYTES = 16 << 10;

    // The fields of an entry in a protobuf map.
    private static final int ENTRY_KEY = 1;
    private static final int ENTRY_VALUE = 2;

    private final ByteBuilder id = new ByteBuilder();
    private final ByteBuilder tag = new ByteBuilder();
    private final ByteBuilder tags = new ByteBuilder();
    private final ByteBuilder encoded = new ByteBuilder();

    // The line's fields, whose meaning depends on an op that may come after them. NaN stands for null.
    private final List<String> fieldNames = new ArrayList<>();
    private final double[] fieldValues = new double[Limits.FIELDS];
    private final ByteBuilder fields = new ByteBuilder();

    /** By field number, which also gives each its bit in the two sets. */
    private final long[] numbers = new long[Integer.SIZE];

    private int present;
    private int doubles;
    private Mark.@Nullable Builder mark;

    void clear() {
        id.clear(KEPT_BYTES);
        tag.clear(KEPT_BYTES);
        tags.clear(KEPT_BYTES);
        encoded.clear(KEPT_BYTES);
        fieldNames.clear();
        present = 0;
        mark = null;
    }

    void setWhole(int field, long value) {
        numbers[field] = value;
        present |= 1 << field;
    }

    void setDouble(int field, double value) {
        setWhole(field, Double.doubleToRawLongBits(value));
        doubles |= 1 << field;
    }

    void readId(JsonInput in) throws IOException {
        in.utf8(id);
        present |= 1 << Write.ID_FIELD_NUMBER;
    }

    void readTags(JsonInput in, int most) throws IOException {
        for (int count = 0; in.nextText(count, most); count++) {
            in.utf8(tag.clear());
            delimited(Tags.VALUES_FIELD_NUMBER, tag.array(), tag.size(), tags);
        }
        present |= 1 << Write.TAGS_FIELD_NUMBER;
    }

    void readFields(JsonInput in) throws IOException {
        in.map(Limits.FIELDS, name -> {
            fieldValues[fieldNames.size()] = in.token() == JsonToken.VALUE_NULL ? Double.NaN : in.number();
            fieldNames.add(name);
        });
        present |= 1 << Write.FIELDS_FIELD_NUMBER;
    }

    /** Comes once the op is known, if the line has fields. */
    void placeFields(boolean ofMark) {
        present &= ofMark ? ~(1 << Write.FIELDS_FIELD_NUMBER) : -1;
        fields.clear();
        for (int index = 0; index < fieldNames.size(); index++) {
            String name = fieldNames.get(index);
            double value = fieldValues[index];
            if (ofMark && Double.isNaN(value)) {
                mark().addDropFields(name);
            } else if (ofMark) {
                mark().putSetFields(name, value);
            } else if (Double.isNaN(value)) {
                throw BadInput.of("fields.%s must be a number, but is null; leave it out to drop it", name);
            } else {
                byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
                delimited(ENTRY_KEY, utf8, utf8.length, tag.clear());
                tag.add(ENTRY_VALUE << 3 | WireFormat.WIRETYPE_FIXED64).fixed64(Double.doubleToRawLongBits(value));
                delimited(FieldValues.VALUES_FIELD_NUMBER, tag.array(), tag.size(), fields);
            }
        }
    }

    Mark.Builder mark() {
        if (mark == null) {
            mark = Mark.newBuilder();
            present |= 1 << Write.MARK_FIELD_NUMBER;
        }
        return mark;
    }

    public long idHash() {
        return Hashing.farmHashFingerprint64()
                .hashBytes(id.array(), 0, id.size())
                .asLong();
    }

    /** A mark has none. */
    public @Nullable ReportVersion version() {
        return whole(Write.OP_FIELD_NUMBER) == Write.Op.MARK_VALUE
                ? null
                : new ReportVersion(whole(Write.EPOCH_FIELD_NUMBER), whole(Write.SEQ_FIELD_NUMBER));
    }

    private long whole(int field) {
        return (present & 1 << field) == 0 ? 0 : numbers[field];
    }

    /** Writes the id as a JSON string. */
    public void quoteId(ByteBuilder out) {
        out.quoted(id.array(), 0, id.size());
    }

    /** Adds it to an encoded {@link WriteRequest}. */
    public void addTo(ByteBuilder request) {
        encode();
        delimited(WriteRequest.WRITES_FIELD_NUMBER, encoded.array(), encoded.size(), request);
    }

    Write build() {
        encode();
        return Encodings.parse(Write.parser(), new Bytes(encoded.array(), 0, encoded.size()).asString());
    }

    private void encode() {
        encoded.clear();
        for (int rest = present; rest != 0; rest &= rest - 1) {
            int field = Integer.numberOfTrailingZeros(rest);
            if ((doubles & 1 << field) != 0) {
                encoded.add(field << 3 | WireFormat.WIRETYPE_FIXED64).fixed64(numbers[field]);
            } else if (field == Write.ID_FIELD_NUMBER) {
                delimited(field, id.array(), id.size(), encoded);
            } else if (field == Write.TAGS_FIELD_NUMBER) {
                delimited(field, tags.array(), tags.size(), encoded);
            } else if (field == Write.FIELDS_FIELD_NUMBER) {
                delimited(field, fields.array(), fields.size(), encoded);
            } else if (field == Write.MARK_FIELD_NUMBER) {
                byte[] message = mark().build().toByteArray();
                delimited(field, message, message.length, encoded);
            } else {
                encoded.add(field << 3 | WireFormat.WIRETYPE_VARINT).varint(numbers[field]);
            }
        }
    }

    private static void delimited(int field, byte[] content, int length, ByteBuilder out) {
        out.add(field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED)
                .varint(length)
                .add(content, 0, length);
    }
}
