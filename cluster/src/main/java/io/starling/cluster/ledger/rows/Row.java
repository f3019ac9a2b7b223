package io.starling.cluster.ledger.rows;

import io.starling.api.v1.Write;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * One packed write, as read from an array. An instance is refilled for each row.
 *
 * <pre>
 * row:     flags (the op in the low two bits), the id's length, the id, body
 * update:  seq, epoch?, lon, lat, speed?, heading?, ttl?, payload? (the tags, as a Member)
 * remove:  seq, epoch?
 * mark:    payload (a Mark)
 * restore: payload (a StoredObject)
 * </pre>
 *
 * Places, speeds and headings take four bytes each. Other numbers, and a payload's length, are varints.
 */
public final class Row {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final int EPOCH = 4;
    static final int SPEED = 8;
    static final int HEADING = 16;
    static final int TTL = 32;
    static final int PAYLOAD = 64;
    private static final int OP_MASK = 3;
    private static final long MOST_TTL_MICROS = Limits.TTL_SECONDS * 1_000_000L;

    public byte[] bytes = new byte[0];

    /** The number of a {@link Write.Op}. */
    public int op;

    public int idOffset;
    public int idLength;
    public long epoch;
    public long seq;
    public int lonE7;
    public int latE7;
    public int speedMicros;
    public int headingE7;

    /** 0 for none. */
    public long ttlMicros;

    public boolean hasPayload;
    public int payloadOffset;
    public int payloadLength;

    private int at;
    private int end;

    /**
     * Reads the row that starts at {@code offset}, and returns where the next one starts.
     *
     * @throws Malformed if no whole row lies before {@code limit}
     */
    public int read(byte[] from, int offset, int limit) {
        bytes = from;
        at = offset;
        end = limit;
        int flags = from[take(1)];
        op = flags & OP_MASK;
        idLength = from[take(1)];
        Malformed.unless(idLength >= 1 && idLength <= Limits.ID_BYTES, "a row's id has a wrong length");
        idOffset = take(idLength);
        if (op == Write.Op.UPDATE_VALUE || op == Write.Op.REMOVE_VALUE) {
            seq = readCount();
            epoch = (flags & EPOCH) == 0 ? 0 : readCount();
        }
        if (op == Write.Op.UPDATE_VALUE) {
            lonE7 = readInt(-1_800_000_000, 1_800_000_000);
            latE7 = readInt(-900_000_000, 900_000_000);
            speedMicros = (flags & SPEED) == 0 ? ObjectState.NO_SPEED : readInt(0, Limits.SPEED * 1_000_000);
            headingE7 = (flags & HEADING) == 0 ? ObjectState.NO_HEADING : readInt(-1_800_000_000, 1_800_000_000);
            ttlMicros = (flags & TTL) == 0 ? 0 : readCount();
            Malformed.unless(ttlMicros <= MOST_TTL_MICROS, "a row's ttl is out of range");
        }
        hasPayload = (flags & PAYLOAD) != 0;
        long length = hasPayload ? readCount() : 0;
        payloadOffset = take(length);
        payloadLength = (int) length;
        return at;
    }

    private int take(long count) {
        Malformed.unless(count <= end - at, "a row is cut off");
        int start = at;
        at += (int) count;
        return start;
    }

    private int readInt(int least, int most) {
        int value = (int) INT.get(bytes, take(Integer.BYTES));
        Malformed.unless(value >= least && value <= most, "a row's place, speed or heading is out of range");
        return value;
    }

    private long readCount() {
        long value = 0;
        for (int shift = 0; shift < 63; shift += 7) {
            byte next = bytes[take(1)];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new Malformed("a row's number is over 63 bits");
    }
}
