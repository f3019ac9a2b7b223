package io.starling.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.api.Varints;
import io.starling.api.rows.FieldSet;
import io.starling.api.v1.FieldValues;
import io.starling.api.v1.Forget;
import io.starling.api.v1.Mark;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One {@link Write} after another, read where it lies. Parsing each into a message would be a quarter of a node's
 * garbage, so an update makes no object here. The getters mean what the message's do, but a speed or heading of -1 is absent.
 */
public final class WriteFields {
    /** By field number. */
    private static final int[] TYPES = wireTypes();

    /** For each field number that fits a tag of one byte, that tag, or a value that no byte has. */
    private static final int[] SHORT_TAGS = IntStream.range(0, 16)
            .map(number -> number > 0 && number < TYPES.length ? number << 3 | TYPES[number] : Integer.MAX_VALUE)
            .toArray();

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final Fields field = new Fields();
    /** By field number, and left over from an earlier write unless present. */
    private final long[] numbers = new long[TYPES.length];

    private final TagFields tags = new TagFields();
    private final FieldParser fieldParser = new FieldParser();
    private final FieldSet fields = new FieldSet();
    /** One bit for each field number. */
    private int present;

    private int idStart;
    private int idEnd;
    private int tagsStart;
    private int tagsEnd;
    private int fieldsStart;
    private int fieldsEnd;
    private boolean validFields;
    private Forget forget = Forget.getDefaultInstance();
    private Mark mark = Mark.getDefaultInstance();
    private StoredObject stored = StoredObject.getDefaultInstance();

    public static WriteFields of(Write write) {
        byte[] bytes = write.toByteArray();
        return new WriteFields().read(bytes, 0, bytes.length);
    }

    /** Moves to another write. Throws {@link BadInput} if the bytes are none. */
    public WriteFields read(byte[] bytes, int from, int to) {
        present = 0;
        idStart = from;
        idEnd = from;

        try {
            for (field.open(bytes, readShortFields(bytes, from, to), to);
                    field.next();
                    present |= 1 << field.number()) {
                readField();
            }
        } catch (Cursor.Broken | InvalidProtocolBufferException broken) {
            throw noWrite(broken);
        }
        dropIfUnknown(Write.SPEED_FIELD_NUMBER);
        dropIfUnknown(Write.HEADING_FIELD_NUMBER);
        return this;
    }

    /**
     * Reads the numbers, the id and short tags, in any order, up to the first field that is anything else. It keeps its
     * place in a register, which {@link Fields} cannot. Returns where it stopped.
     */
    private int readShortFields(byte[] bytes, int from, int to) {
        int at = from;
        int seen = 0;
        while (at < to && bytes.length - at > Long.BYTES) {
            int tag = bytes[at];
            int number = tag >> 3 & 15;
            long word = (long) WORD.get(bytes, at + 1);
            int end;
            if (tag != SHORT_TAGS[number]) {
                break;
            } else if ((tag & 7) == WireFormat.WIRETYPE_FIXED64) {
                numbers[number] = word;
                end = at + 1 + Long.BYTES;
            } else if ((tag & 7) == WireFormat.WIRETYPE_VARINT && Varints.length(word) <= Long.BYTES) {
                numbers[number] = Varints.value(word);
                end = at + 1 + Varints.length(word);
            } else {
                end = at + 2 + (byte) word;
                if ((byte) word < 0
                        || end > to
                        || (seen & 1 << number) != 0
                        || !readTexts(number, bytes, at + 2, end)) {
                    break;
                }
            }
            if (end > to) {
                break;
            }
            seen |= 1 << number;
            at = end;
        }
        present = seen;
        return at;
    }

    /** Returns whether the field is the id or the tags. */
    private boolean readTexts(int number, byte[] bytes, int from, int to) {
        if (number == Write.ID_FIELD_NUMBER) {
            readId(bytes, from, to);
        } else if (number == Write.TAGS_FIELD_NUMBER) {
            readTags(bytes, from, to);
        }
        return number == Write.ID_FIELD_NUMBER || number == Write.TAGS_FIELD_NUMBER;
    }

    /** Phones send -1 for a speed or heading that they do not know. */
    private void dropIfUnknown(int number) {
        if (real(number) == -1) {

            present &= ~(1 << number);
        }
    }

    /** The id is a range of these, in valid UTF-8. */
    public byte[] bytes() {
        return field.bytes();
    }

    public int idStart() {
        return idStart;
    }

    public int idLength() {
        return idEnd - idStart;
    }

    public String getId() {
        return new String(bytes(), idStart, idLength(), StandardCharsets.UTF_8);
    }

    public int getOpValue() {
        return (int) whole(Write.OP_FIELD_NUMBER);
    }

    public long getEpoch() {
        return whole(Write.EPOCH_FIELD_NUMBER);
    }

    public boolean hasSeq() {
        return has(Write.SEQ_FIELD_NUMBER);
    }

    public long getSeq() {
        return whole(Write.SEQ_FIELD_NUMBER);
    }

    public boolean hasLon() {
        return has(Write.LON_FIELD_NUMBER);
    }

    public double getLon() {
        return real(Write.LON_FIELD_NUMBER);
    }

    public boolean hasLat() {
        return has(Write.LAT_FIELD_NUMBER);
    }

    public double getLat() {
        return real(Write.LAT_FIELD_NUMBER);
    }

    public boolean hasSpeed() {
        return has(Write.SPEED_FIELD_NUMBER);
    }

    public double getSpeed() {
        return real(Write.SPEED_FIELD_NUMBER);
    }

    public boolean hasHeading() {
        return has(Write.HEADING_FIELD_NUMBER);
    }

    public double getHeading() {
        return real(Write.HEADING_FIELD_NUMBER);
    }

    public boolean hasTtlSeconds() {
        return has(Write.TTL_SECONDS_FIELD_NUMBER);
    }

    public double getTtlSeconds() {
        return real(Write.TTL_SECONDS_FIELD_NUMBER);
    }

    public boolean hasTags() {
        return has(Write.TAGS_FIELD_NUMBER);
    }

    /** Valid only if the write has tags. */
    public TagFields tags() {
        return tags;
    }

    /** The tags as they were given, which is the slow way to get them. */
    List<String> tagsAsGiven() {
        try {
            return Tags.parser()
                    .parseFrom(bytes(), tagsStart, tagsEnd - tagsStart)
                    .getValuesList();
        } catch (InvalidProtocolBufferException broken) {
            throw noWrite(broken);
        }
    }

    public boolean hasFields() {
        return has(Write.FIELDS_FIELD_NUMBER);
    }

    /** Valid only if the write has fields, and has passed its checks. */
    public FieldSet fields() {
        return fields;
    }

    boolean hasValidFields() {
        return validFields;
    }

    Map<String, Double> fieldsAsGiven() {
        try {
            return FieldValues.parser()
                    .parseFrom(bytes(), fieldsStart, fieldsEnd - fieldsStart)
                    .getValuesMap();
        } catch (InvalidProtocolBufferException broken) {
            throw noWrite(broken);
        }
    }

    public boolean hasFixTime() {
        return has(Write.FIX_TIME_FIELD_NUMBER);
    }

    public long getFixTime() {
        return whole(Write.FIX_TIME_FIELD_NUMBER);
    }

    public boolean hasForget() {
        return has(Write.FORGET_FIELD_NUMBER);
    }

    public Forget getForget() {
        return hasForget() ? forget : Forget.getDefaultInstance();
    }

    public boolean hasMark() {
        return has(Write.MARK_FIELD_NUMBER);
    }

    public Mark getMark() {
        return hasMark() ? mark : Mark.getDefaultInstance();
    }

    public boolean hasStored() {
        return has(Write.STORED_FIELD_NUMBER);
    }

    public StoredObject getStored() {
        return hasStored() ? stored : StoredObject.getDefaultInstance();
    }

    private void readField() throws InvalidProtocolBufferException {
        int number = field.number();
        int type = field.type();
        if (number >= TYPES.length || type != TYPES[number]) {
            throw unknownField();
        }
        if (type != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            numbers[number] = field.value();
        } else if (number == Write.ID_FIELD_NUMBER) {
            readId(bytes(), field.start(), field.end());
        } else {
            readMessage();
        }
    }

    private static int[] wireTypes() {
        List<FieldDescriptor> fields = Write.getDescriptor().getFields();
        int[] types = new int[fields.size() + 1];
        fields.forEach(known -> types[known.getNumber()] = known.getLiteType().getWireType());
        return types;
    }

    /** A newer client's field may be a condition, so to skip it could apply what must not be applied. */
    static BadInput unknownField() {
        return new BadInput("the write has fields that this server does not know");
    }

    private static BadInput noWrite(Exception broken) {
        return BadInput.of("the entry is no valid Write: %s", String.valueOf(broken.getMessage()));
    }

    private void readId(byte[] bytes, int from, int to) {
        idStart = from;
        idEnd = to;
        if (!Utf8.isValid(bytes, from, to)) {
            throw new Cursor.Broken("its id is not in UTF-8");
        }
    }

    /** No encoder writes a message field twice, and merging very many would take long. */
    private void readMessage() throws InvalidProtocolBufferException {
        if (has(field.number())) {
            throw new Cursor.Broken("it has field " + field.number() + " twice");
        }
        switch (field.number()) {
            case Write.TAGS_FIELD_NUMBER -> readTags(bytes(), field.start(), field.end());
            case Write.FIELDS_FIELD_NUMBER -> {
                fieldsStart = field.start();
                fieldsEnd = field.end();
                validFields = fieldParser.read(bytes(), fieldsStart, fieldsEnd, fields) && FieldRules.areValid(fields);
            }
            case Write.FORGET_FIELD_NUMBER -> forget = Forget.parseFrom(content());
            case Write.MARK_FIELD_NUMBER -> mark = Mark.parseFrom(content());
            default -> stored = StoredObject.parseFrom(content());
        }
    }

    private void readTags(byte[] bytes, int from, int to) {
        tagsStart = from;
        tagsEnd = to;
        tags.read(bytes, from, to);
    }

    private ByteString content() {
        return UnsafeByteOperations.unsafeWrap(bytes(), field.start(), field.end() - field.start());
    }

    private boolean has(int number) {
        return (present & 1 << number) != 0;
    }

    private double real(int number) {
        return Double.longBitsToDouble(whole(number));
    }

    private long whole(int number) {
        return has(number) ? numbers[number] : 0;
    }
}
