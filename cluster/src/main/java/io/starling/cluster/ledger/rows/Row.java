package io.starling.cluster.ledger.rows;

import io.starling.api.Cursor;
import io.starling.api.v1.Write;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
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
    private static final int HALF_TURN_E7 = 1_800_000_000;
    private static final long MOST_TTL_MICROS = Limits.TTL_SECONDS * 1_000_000L;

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

    /**
     * Reads the next row. The offsets that it sets are those of the cursor's array.
     *
     * @throws Cursor.Broken if no whole row follows
     */
    public void read(Cursor in) {
        int flags = in.oneByte();
        op = flags & OP_MASK;
        idLength = in.oneByte();
        idOffset = in.skip(idLength);
        epoch = 0;
        seq = 0;
        if (op == Write.Op.UPDATE_VALUE || op == Write.Op.REMOVE_VALUE) {
            seq = in.varint();
            epoch = (flags & EPOCH) == 0 ? 0 : in.varint();
        }
        boolean inRange = idLength >= 1 && idLength <= Limits.ID_BYTES && (seq | epoch) >= 0;
        if (op == Write.Op.UPDATE_VALUE) {
            inRange &= readReport(in, flags);
        }
        if (!inRange) {
            throw new Cursor.Broken("a field is out of range");
        }
        hasPayload = (flags & PAYLOAD) != 0;
        long length = hasPayload ? in.varint() : 0;
        payloadOffset = in.skip(length);
        payloadLength = (int) length;
    }

    /** Returns whether all is in range. */
    private boolean readReport(Cursor in, int flags) {
        lonE7 = in.fixed32();
        latE7 = in.fixed32();
        speedMicros = (flags & SPEED) == 0 ? ObjectState.NO_SPEED : in.fixed32();
        headingE7 = (flags & HEADING) == 0 ? ObjectState.NO_HEADING : in.fixed32();
        ttlMicros = (flags & TTL) == 0 ? 0 : in.varint();
        return Box.GLOBE.contains(lonE7, latE7)
                && ((flags & SPEED) == 0 || (speedMicros >= 0 && speedMicros <= Limits.SPEED * 1_000_000))
                && ((flags & HEADING) == 0 || (headingE7 >= -HALF_TURN_E7 && headingE7 <= HALF_TURN_E7))
                && ttlMicros >= 0
                && ttlMicros <= MOST_TTL_MICROS;
    }
}
