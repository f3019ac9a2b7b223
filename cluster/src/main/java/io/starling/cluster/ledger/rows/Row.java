package io.starling.cluster.ledger.rows;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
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
 * row:     flags (the op in the low two bits), the id's length, the id, more flags and the {@link GrowthLimit} in two bytes, body
 * update:  seq, epoch?, lon, lat, speed?, heading?, ttl?, fix time?, payload? (the tags, as a LabelRecord)
 * remove:  seq, epoch?
 * mark:    ttl?, payload (a Mark, with sorted lists)
 * restore: payload (a StoredObject)
 * forget:  payload (a Forget); the op's bits are those of a restore, and the id means nothing
 * </pre>
 *
 * Places, speeds and headings take four bytes each. Other numbers, and a payload's length, are varints. A row of
 * format 1 lacks the two bytes, and the flag that announces them.
 */
public final class Row {
    /** Later than any snapshot. */
    public static final long NO_FIX_TIME = Long.MAX_VALUE / 1000;

    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final int EPOCH = 4;
    static final int SPEED = 8;
    static final int HEADING = 16;
    /** On a mark, which has no speed. */
    static final int SINCE_FORMAT_3 = SPEED;

    static final int TTL = 32;
    static final int PAYLOAD = 64;
    static final int MORE = 128;
    static final int FIX_TIME = 1 << (Byte.SIZE + GrowthLimit.BITS);
    static final int FORGET = FIX_TIME << 1;
    private static final int OP_MASK = 3;
    private static final int HALF_TURN_E7 = 1_800_000_000;
    private static final long MOST_TTL_MICROS = Limits.TTL_SECONDS * 1_000_000L;

    /** The number of a {@link Write.Op}. */
    public int op;

    /** It is of format 1, and so means what it meant in the release that logged it. */
    public boolean old;

    /** A mark of format 2 adds nothing to an absent object if it has a condition, not even what that has already. */
    public boolean mayRenewAbsent;

    public int room;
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

    /** Milliseconds since 1970, or {@link #NO_FIX_TIME}. */
    public long fixTime;

    public boolean hasPayload;
    public int payloadOffset;
    public int payloadLength;

    /**
     * Reads the next row. The offsets that it sets are those of the cursor's array.
     *
     * @throws Cursor.Broken if no whole row follows
     */
    public void read(Cursor in) {
        int flags = Byte.toUnsignedInt(in.oneByte());
        idLength = in.oneByte();
        idOffset = in.skip(idLength);
        old = (flags & MORE) == 0;
        if (!old) {
            flags |= Byte.toUnsignedInt(in.oneByte()) << 8 | Byte.toUnsignedInt(in.oneByte()) << 16;
        }
        op = (flags & FORGET) == 0 ? flags & OP_MASK : Write.Op.FORGET_VALUE;
        room = flags >> Byte.SIZE & ((1 << GrowthLimit.BITS) - 1);
        mayRenewAbsent = (flags & SINCE_FORMAT_3) != 0;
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
        ttlMicros = (flags & TTL) == 0 ? 0 : in.varint();
        fixTime = (flags & FIX_TIME) == 0 ? NO_FIX_TIME : in.varint();
        if (!inRange || (ttlMicros | fixTime) < 0 || ttlMicros > MOST_TTL_MICROS || fixTime > NO_FIX_TIME) {
            throw new Cursor.Broken("a field is out of range");
        }
        hasPayload = (flags & PAYLOAD) != 0;
        long length = hasPayload ? in.varint() : 0;
        payloadOffset = in.skip(length);
        payloadLength = (int) length;
    }

    /** Parses the payload, in the array that the row was read from. Throws {@link Malformed} if it cannot. */
    public <T> T payload(byte[] bytes, Parser<T> parser) {
        try {
            return parser.parseFrom(bytes, payloadOffset, payloadLength);
        } catch (InvalidProtocolBufferException e) {
            throw new Malformed("a row's payload cannot be read", e);
        }
    }

    /** Returns whether all is in range. */
    private boolean readReport(Cursor in, int flags) {
        lonE7 = in.fixed32();
        latE7 = in.fixed32();
        speedMicros = (flags & SPEED) == 0 ? ObjectState.NO_SPEED : in.fixed32();
        headingE7 = (flags & HEADING) == 0 ? ObjectState.NO_HEADING : in.fixed32();
        return Box.GLOBE.contains(lonE7, latE7)
                && ((flags & SPEED) == 0 || (speedMicros >= 0 && speedMicros <= Limits.STORED_SPEED * 1_000_000))
                && ((flags & HEADING) == 0 || (headingE7 >= -HALF_TURN_E7 && headingE7 <= HALF_TURN_E7));
    }
}
