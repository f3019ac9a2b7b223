package io.starling.index.results;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import io.starling.api.Varints;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.index.labels.LabelTable;
import io.starling.index.objects.IdTable;
import io.starling.index.objects.Motion;
import io.starling.index.objects.ObjectTable;
import io.starling.index.objects.RegionObjects;
import io.starling.model.Limits;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Encodes one {@code Change} at a time, straight from the object table, into a buffer that is used again and again. */
final class ChangeEncoder {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The most that a member takes besides its labels. */
    private static final int MEMBER_BYTES = 96 + Limits.ID_BYTES;

    private static final int KEPT_BYTES = 1 << 17;

    private final ObjectTable table;
    private final IdTable ids;
    private final LabelTable labels;
    private final IntArrayList leftKeys = new IntArrayList();
    private byte[] bytes = new byte[MEMBER_BYTES];
    private int length;

    ChangeEncoder(RegionObjects fleet) {
        table = fleet.table;
        ids = fleet.ids;
        labels = fleet.labels;
    }

    byte[] bytes() {
        return bytes;
    }

    int length() {
        return length;
    }

    void begin(boolean reset) {
        length = varintField(bytes, 0, Change.RESET_FIELD_NUMBER, reset ? 1 : 0);
    }

    void left(int slot) {
        leftKeys.add(table.key(slot));
    }

    /** The field is the one for members that entered, or that moved. */
    void member(int field, int slot, long metersBits) {
        byte[] tags = labels.encoding(table.labels(slot));
        byte[] out = reserve(MEMBER_BYTES + tags.length);
        int body = tag(out, length, field, WIRETYPE_LENGTH_DELIMITED) + 1;
        int at = varintField(out, body, Member.KEY_FIELD_NUMBER, Integer.toUnsignedLong(table.key(slot)));
        if (field == Change.ENTERED_FIELD_NUMBER) {
            at = ids.write(slot, out, tag(out, at, Member.ID_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED));
        }
        at = varintField(out, at, Member.EPOCH_FIELD_NUMBER, table.epoch(slot));
        at = varintField(out, at, Member.SEQ_FIELD_NUMBER, table.seq(slot));
        at = fixed32Field(out, at, Member.LON_E7_FIELD_NUMBER, Place.lon(table.place(slot)));
        at = fixed32Field(out, at, Member.LAT_E7_FIELD_NUMBER, Place.lat(table.place(slot)));
        at = fixed64Field(out, at, Member.METERS_FIELD_NUMBER, metersBits);
        at = fixed64Field(out, at, Member.REPORTED_FIELD_NUMBER, table.reported(slot));
        System.arraycopy(tags, 0, out, at, tags.length);
        at += tags.length;
        // A field that is 0 is written and then left behind, which takes no branch.
        int speedClass = Motion.speedClass(table.motion(slot));
        out[tag(out, at, Member.SPEED_CLASS_FIELD_NUMBER, WIRETYPE_VARINT)] = (byte) speedClass;
        close(body, at + (2 & -speedClass >> 31));
    }

    void end() {
        if (leftKeys.isEmpty()) {
            return;
        }
        byte[] out = reserve(16 + 5 * leftKeys.size());
        int body = tag(out, length, Change.LEFT_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED) + 1;
        int at = body;
        for (int i = 0; i < leftKeys.size(); i++) {
            at = varint(out, at, Integer.toUnsignedLong(leftKeys.getInt(i)));
        }
        close(body, at);
        leftKeys.clear();
    }

    void trim() {
        trimFrom(KEPT_BYTES);
    }

    void trimFrom(int largeBytes) {
        bytes = bytes.length > largeBytes ? new byte[KEPT_BYTES] : bytes;
    }

    /** Writes a field's length in the one byte left before its body, and shifts the body if that is not enough. */
    private void close(int body, int end) {
        int size = end - body;
        if (size <= Byte.MAX_VALUE) {
            bytes[body - 1] = (byte) size;
            length = end;
        } else {
            System.arraycopy(bytes, body, bytes, body + (31 - Integer.numberOfLeadingZeros(size)) / 7, size);
            length = Varints.put(bytes, body - 1, size) + size;
        }
    }

    private byte[] reserve(int more) {
        if (length + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + more));
        }
        return bytes;
    }

    private static int varintField(byte[] out, int at, int field, long value) {
        return at + ((varint(out, tag(out, at, field, WIRETYPE_VARINT), value) - at) & (int) ((value | -value) >> 63));
    }

    /** It may write eight bytes, whatever the length. Numbers of any usual size take no branch. */
    private static int varint(byte[] out, int at, long value) {
        if (value >>> 56 != 0) {
            return Varints.put(out, at, value);
        }
        long halves = (value & 0xFFFFFFFL) | (value & 0xFFFFFFF0000000L) << 4;
        long quarters = (halves & 0x3FFF00003FFFL) | (halves & 0xFFFC0000FFFC000L) << 2;
        long groups = (quarters & 0x7F007F007F007FL) | (quarters & 0x3F803F803F803F80L) << 1;
        int more = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) & -Byte.SIZE;
        LONGS.set(out, at, groups | (0x80808080808080L & ((1L << more) - 1)));
        return at + 1 + (more >> 3);
    }

    private static int fixed32Field(byte[] out, int at, int field, int value) {
        INTS.set(out, tag(out, at, field, WIRETYPE_FIXED32), value);
        return at + 5;
    }

    private static int fixed64Field(byte[] out, int at, int field, long value) {
        LONGS.set(out, tag(out, at, field, WIRETYPE_FIXED64), value);
        return at + (9 & (int) ((value | -value) >> 63));
    }

    /** Every field number here is below 16, so a tag is one byte. */
    private static int tag(byte[] out, int at, int field, int wireType) {
        out[at] = (byte) (field << 3 | wireType);
        return at + 1;
    }
}
