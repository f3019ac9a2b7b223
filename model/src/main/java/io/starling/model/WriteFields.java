package io.starling.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.api.v1.Mark;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One {@link Write} after another, read where it lies. Parsing each into a message would be a quarter of a node's
 * garbage, so an update makes no object here. The getters mean what the message's do, but a speed or heading of -1 is absent.
 */
public final class WriteFields {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HIGH_BITS = 0x8080808080808080L;
    /** By field number. */
    private static final int[] TYPES = wireTypes();

    private static final int KEPT_TAG_SETS = 256;
    private static final int KEPT_TAG_SET_BYTES = 256;

    private final Fields field = new Fields();
    /** By field number. */
    private final long[] numbers = new long[Write.TTL_SECONDS_FIELD_NUMBER + 1];
    /** A fleet has few distinct sets of tags. */
    private final Map<ByteString, List<String>> tagSets = new HashMap<>();
    /** One bit for each field number. */
    private int present;

    private int idStart;
    private int idEnd;
    private List<String> tags = List.of();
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
        Arrays.fill(numbers, 0);
        try {
            for (field.open(bytes, from, to); field.next(); present |= 1 << field.number()) {
                readField();
            }
        } catch (Cursor.Broken | InvalidProtocolBufferException broken) {
            throw BadInput.of("the entry is no valid Write: %s", String.valueOf(broken.getMessage()));
        }
        dropIfUnknown(Write.SPEED_FIELD_NUMBER);
        dropIfUnknown(Write.HEADING_FIELD_NUMBER);
        return this;
    }

    /** Phones send -1 for a speed or heading that they do not know. */
    private void dropIfUnknown(int number) {
        if (real(number) == -1) {
            numbers[number] = 0;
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
        return (int) numbers[Write.OP_FIELD_NUMBER];
    }

    public long getEpoch() {
        return numbers[Write.EPOCH_FIELD_NUMBER];
    }

    public boolean hasSeq() {
        return has(Write.SEQ_FIELD_NUMBER);
    }

    public long getSeq() {
        return numbers[Write.SEQ_FIELD_NUMBER];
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

    public List<String> getTags() {
        return hasTags() ? tags : List.of();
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
            readId();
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

    private void readId() {
        idStart = field.start();
        idEnd = field.end();
        if (!isAscii(bytes(), idStart, idEnd) && !content().isValidUtf8()) {
            throw new Cursor.Broken("its id is not in UTF-8");
        }
    }

    /** Says no for a short text, which costs little to check the long way. */
    private static boolean isAscii(byte[] text, int from, int to) {
        if (to - from < Long.BYTES) {
            return false;
        }
        long allBits = (long) WORD.get(text, to - Long.BYTES);
        for (int at = from; at < to - Long.BYTES; at += Long.BYTES) {
            allBits |= (long) WORD.get(text, at);
        }
        return (allBits & HIGH_BITS) == 0;
    }

    /** No encoder writes a message field twice, and merging very many would take long. */
    private void readMessage() throws InvalidProtocolBufferException {
        if (has(field.number())) {
            throw new Cursor.Broken("it has field " + field.number() + " twice");
        }
        switch (field.number()) {
            case Write.TAGS_FIELD_NUMBER -> tags = tagSet(content());
            case Write.MARK_FIELD_NUMBER -> mark = Mark.parseFrom(content());
            default -> stored = StoredObject.parseFrom(content());
        }
    }

    private List<String> tagSet(ByteString encoded) throws InvalidProtocolBufferException {
        List<String> set = tagSets.get(encoded);
        if (set == null) {
            set = List.copyOf(Tags.parseFrom(encoded).getValuesList());
            if (tagSets.size() == KEPT_TAG_SETS) {
                tagSets.clear();
            }
            if (encoded.size() <= KEPT_TAG_SET_BYTES) {
                tagSets.put(ByteString.copyFrom(encoded.asReadOnlyByteBuffer()), set);
            }
        }
        return set;
    }

    private ByteString content() {
        return UnsafeByteOperations.unsafeWrap(bytes(), field.start(), field.end() - field.start());
    }

    private boolean has(int number) {
        return (present & 1 << number) != 0;
    }

    private double real(int number) {
        return Double.longBitsToDouble(numbers[number]);
    }
}
