package io.starling.index;

import com.google.protobuf.WireFormat;
import io.starling.api.Varints;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.model.Limits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Encodes a {@code Change} straight from the object table, into one buffer that is used again and again. */
final class ChangeWriter {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The most that a member takes besides its labels. */
    private static final int MEMBER_BYTES = 72 + Limits.ID_BYTES;

    private static final int KEPT_BYTES = 1 << 17;

    private final Fleet fleet;
    private final IntArrayList leftKeys = new IntArrayList();
    private byte[] bytes = {};
    private int length;

    ChangeWriter(Fleet fleet) {
        this.fleet = fleet;
    }

    void reset() {
        reserve(2);
        length = varint(tag(length, Change.RESET_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT), 1);
    }

    void entered(int slot, double meters) {
        member(Change.ENTERED_FIELD_NUMBER, slot, meters);
    }

    void moved(int slot, double meters) {
        member(Change.MOVED_FIELD_NUMBER, slot, meters);
    }

    void left(int slot) {
        leftKeys.add(fleet.table.key(slot));
    }

    boolean isEmpty() {
        return length == 0 && leftKeys.isEmpty();
    }

    /** Hands the change to the sink, and starts the next. */
    void send(PartialSink sink, long tag, int count, double lastMeters, boolean complete) {
        if (!leftKeys.isEmpty()) {
            reserve(6 + 5 * leftKeys.size());
            int body = tag(length, Change.LEFT_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED) + 1;
            int at = body;
            for (int i = 0; i < leftKeys.size(); i++) {
                at = varint(at, Integer.toUnsignedLong(leftKeys.getInt(i)));
            }
            close(body, at);
            leftKeys.clear();
        }
        int sent = length;
        length = 0;
        sink.partial(tag, count, lastMeters, complete, bytes, 0, sent);
    }

    /** Lets go of a buffer that one large result has grown. */
    void trim() {
        if (bytes.length > KEPT_BYTES) {
            bytes = new byte[KEPT_BYTES];
        }
    }

    private void member(int field, int slot, double meters) {
        ObjectTable table = fleet.table;
        byte[] labels = fleet.labels.set(table.labels(slot)).encoded;
        reserve(MEMBER_BYTES + labels.length);
        int body = tag(length, field, WireFormat.WIRETYPE_LENGTH_DELIMITED) + 1;
        int at = varintField(body, Member.KEY_FIELD_NUMBER, Integer.toUnsignedLong(table.key(slot)));
        if (field == Change.ENTERED_FIELD_NUMBER) {
            int idLength = fleet.ids.length(slot);
            at = varint(tag(at, Member.ID_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED), idLength);
            fleet.ids.copy(slot, bytes, at);
            at += idLength;
        }
        at = varintField(at, Member.EPOCH_FIELD_NUMBER, table.epoch(slot));
        at = varintField(at, Member.SEQ_FIELD_NUMBER, table.seq(slot));
        at = fixed32Field(at, Member.LON_E7_FIELD_NUMBER, Packed.lon(table.place(slot)));
        at = fixed32Field(at, Member.LAT_E7_FIELD_NUMBER, Packed.lat(table.place(slot)));
        at = fixed64Field(at, Member.METERS_FIELD_NUMBER, Double.doubleToRawLongBits(meters));
        at = fixed64Field(at, Member.REPORTED_FIELD_NUMBER, table.reported(slot));
        System.arraycopy(labels, 0, bytes, at, labels.length);
        close(body, varintField(at + labels.length, Member.SPEED_CLASS_FIELD_NUMBER, table.speedClass(slot)));
    }

    /** Writes a field's length in the one byte left before its body, and shifts the body if that is not enough. */
    private void close(int body, int end) {
        int size = end - body;
        int shift = (31 - Integer.numberOfLeadingZeros(size | 1)) / 7;
        if (shift > 0) {
            System.arraycopy(bytes, body, bytes, body + shift, size);
        }
        length = varint(body - 1, size) + size;
    }

    private void reserve(int more) {
        if (length + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + more));
        }
    }

    private int varintField(int at, int field, long value) {
        return value == 0 ? at : varint(tag(at, field, WireFormat.WIRETYPE_VARINT), value);
    }

    private int fixed32Field(int at, int field, int value) {
        INTS.set(bytes, tag(at, field, WireFormat.WIRETYPE_FIXED32), value);
        return at + 5;
    }

    private int fixed64Field(int at, int field, long value) {
        if (value == 0) {
            return at;
        }
        LONGS.set(bytes, tag(at, field, WireFormat.WIRETYPE_FIXED64), value);
        return at + 9;
    }

    /** Every field number here is below 16, so a tag is one byte. */
    private int tag(int at, int field, int wireType) {
        bytes[at] = (byte) (field << 3 | wireType);
        return at + 1;
    }

    private int varint(int start, long value) {
        return Varints.put(bytes, start, value);
    }
}
