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

/**
 * Notes the changes of many queries, and then encodes each as a {@code Change} straight from the object table, into one
 * buffer that is used again and again. The delay lets it fetch all their objects at once.
 */
final class ChangeWriter {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The most that a member takes besides its labels. */
    private static final int MEMBER_BYTES = 72 + Limits.ID_BYTES;

    private static final int KEPT_BYTES = 1 << 17;
    private static final int MOST_EVENTS = 512;

    // In place of a field's number.
    private static final int END = 0;
    private static final int UNFINISHED_END = -1;

    private final Fleet fleet;

    /** Two longs each: the field's number with the slot, and the metres. An end has the count for a slot, and then the tag. */
    private long[] events = {};

    private int eventLongs;
    private int endedLongs;
    private final IntArrayList slotsWithIds = new IntArrayList();
    private final IntArrayList slots = new IntArrayList();
    private final IntArrayList leftKeys = new IntArrayList();
    private byte[] bytes = {};
    private int length;

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    ChangeWriter(Fleet fleet) {
        this.fleet = fleet;
    }

    void reset() {
        add(Packed.of(Change.RESET_FIELD_NUMBER, 0), 0);
    }

    void entered(int slot, double meters) {
        add(Packed.of(Change.ENTERED_FIELD_NUMBER, slot), Double.doubleToRawLongBits(meters));
        slots.add(slot);
        slotsWithIds.add(slot);
    }

    void moved(int slot, double meters) {
        add(Packed.of(Change.MOVED_FIELD_NUMBER, slot), Double.doubleToRawLongBits(meters));
    }

    void left(int slot) {
        add(Packed.of(Change.LEFT_FIELD_NUMBER, slot), 0);
        slots.add(slot);
    }

    /** Whether the present change is empty. */
    boolean isEmpty() {
        return eventLongs == endedLongs;
    }

    /** Ends one query's change, and starts the next. */
    void end(long tag, int count, double lastMeters, boolean complete) {
        add(Packed.of(complete ? END : UNFINISHED_END, count), Double.doubleToRawLongBits(lastMeters));
        add(tag, 0);
        endedLongs = eventLongs;
    }

    /** Whether more objects would no longer stay in the cache from their fetch until they are encoded. */
    boolean isFull() {
        return eventLongs >= 2 * MOST_EVENTS;
    }

    /** Hands the ended changes to the sink. */
    void flush(PartialSink sink) {
        fetch();
        for (int at = 0; at < eventLongs; at += 2) {
            int field = Packed.high(events[at]);
            int value = Packed.low(events[at]);
            double meters = Double.longBitsToDouble(events[at + 1]);
            if (field <= END) {
                at += 2;
                writeLeftKeys();
                sink.partial(events[at], value, meters, field == END, bytes, 0, length);
                length = 0;
            } else if (field == Change.LEFT_FIELD_NUMBER) {
                leftKeys.add(fleet.table.key(value));
            } else if (field == Change.RESET_FIELD_NUMBER) {
                reserve(2);
                length = varintField(length, field, 1);
            } else {
                member(field, value, meters);
            }
        }
        eventLongs = 0;
        endedLongs = 0;
    }

    /** Lets go of a buffer that one large result has grown. */
    void trim() {
        if (bytes.length > KEPT_BYTES) {
            bytes = new byte[KEPT_BYTES];
            events = new long[0];
        }
    }

    private void add(long first, long second) {
        if (eventLongs == events.length) {
            events = Arrays.copyOf(events, 2 * eventLongs + 2);
        }
        events[eventLongs++] = first;
        events[eventLongs++] = second;
    }

    /** An object can enter or leave a nearest result with no report of its own, so its record may be cold. */
    private void fetch() {
        long sum = 0;
        for (int i = 0; i < slots.size(); i++) {
            sum += fleet.table.touch(slots.getInt(i));
        }
        for (int i = 0; i < slotsWithIds.size(); i++) {
            sum += fleet.ids.touch(slotsWithIds.getInt(i));
        }
        touched = sum;
        slots.clear();
        slotsWithIds.clear();
    }

    private void writeLeftKeys() {
        if (leftKeys.isEmpty()) {
            return;
        }
        reserve(6 + 5 * leftKeys.size());
        int body = tag(length, Change.LEFT_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED) + 1;
        int at = body;
        for (int i = 0; i < leftKeys.size(); i++) {
            at = varint(at, Integer.toUnsignedLong(leftKeys.getInt(i)));
        }
        close(body, at);
        leftKeys.clear();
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
