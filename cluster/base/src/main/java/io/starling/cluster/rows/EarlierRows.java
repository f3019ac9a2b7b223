package io.starling.cluster.rows;

import io.starling.api.Cursor;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.model.Limits;
import io.starling.model.ObjectState;

/**
 * Reads the rows of formats 1 and 2, which a log may hold until its copies have been checkpointed.
 *
 * <pre>
 * row:     flags (the op in the low two bits), the id's length, the id, more flags and a limit in two bytes, body
 * update:  seq, epoch?, lon, lat, speed?, heading?, ttl?, fix time?, payload?
 * remove:  seq, epoch?
 * mark:    ttl?, payload
 * restore: payload
 * forget:  payload; the op's bits are those of a restore
 * </pre>
 *
 * Places, speeds and headings take four bytes each. Other numbers, and a payload's length, are varints. A row of
 * format 1 lacks the two bytes, and the flag that announces them.
 */
public final class EarlierRows {
    private static final int OP = 3;
    private static final int EPOCH = 4;
    private static final int SPEED = 8;
    private static final int HEADING = 16;
    private static final int TTL = 32;
    private static final int PAYLOAD = 64;
    private static final int MORE = 128;
    private static final int NO_NEW_IDS = 1 << 21;
    private static final int FIX_TIME = 1 << 22;
    private static final int FORGET = 1 << 23;

    private EarlierRows() {}

    /**
     * Reads the next row. The offsets that it sets are those of the cursor's array.
     *
     * @throws Cursor.Broken if no whole row follows
     */
    public static void read(Cursor in, Row row) {
        int flags = Byte.toUnsignedInt(in.oneByte());
        row.idLength = in.oneByte();
        row.idOffset = in.skip(row.idLength);
        row.format = (flags & MORE) == 0 ? 1 : 2;
        if (row.format == 2) {
            flags |= Byte.toUnsignedInt(in.oneByte()) << 8 | Byte.toUnsignedInt(in.oneByte()) << 16;
        }
        row.op = (flags & FORGET) == 0 ? flags & OP : Write.Op.FORGET_VALUE;
        row.limit = GrowthLimit.of(ceilingBytes((flags & (NO_NEW_IDS - 1)) >> 8), (flags & NO_NEW_IDS) == 0);
        boolean placed = row.op == Write.Op.UPDATE_VALUE;
        row.seq = placed || row.op == Write.Op.REMOVE_VALUE ? in.varint() : 0;
        row.epoch = (flags & EPOCH) == 0 ? 0 : in.varint();
        row.lonE7 = placed ? in.fixed32() : 0;
        row.latE7 = placed ? in.fixed32() : 0;
        row.speedMicros = placed && (flags & SPEED) != 0 ? in.fixed32() : ObjectState.NO_SPEED;
        row.headingE7 = placed && (flags & HEADING) != 0 ? in.fixed32() : ObjectState.NO_HEADING;
        row.ttlMicros = (flags & TTL) == 0 ? 0 : in.varint();
        row.fixTime = (flags & FIX_TIME) == 0 ? Row.NO_FIX_TIME : in.varint();
        if (row.idLength < 1 || row.idLength > Limits.ID_BYTES || !row.isInRange()) {
            throw new Cursor.Broken("a field is out of range");
        }
        row.hasPayload = (flags & PAYLOAD) != 0;
        long length = row.hasPayload ? in.varint() : 0;
        row.payloadOffset = in.skip(length);
        row.payloadLength = (int) length;
    }

    /** A restore's payload, without what its release did not know. That kept such fields in its log, and ignored them. */
    public static StoredObject stored(Row row, byte[] bytes) {
        StoredObject stored = row.payload(bytes, StoredObject.parser());
        if (!row.follows(RowRule.ORIGINS_OF_EXPIRIES) && stored.getExpiryOriginsCount() > 0) {
            stored = stored.toBuilder().clearExpiryOrigins().build();
        }
        if (!row.follows(RowRule.ENDED_VISITS) && stored.getEndedVisitsCount() > 0) {
            stored = stored.toBuilder().clearEndedVisits().build();
        }
        if (row.format >= 5) {
            return stored;
        }
        var known = stored.toBuilder().clearFields().clearFieldsVersion().clearMarkFields();
        if (row.format <= 3) {
            known.clearInsist();
        }
        var key = stored.getKey().toBuilder();
        if (row.format <= 2) {
            known.clearMarkHolders();
            key.clearReason();
        }
        if (row.format == 1) {
            known.clearDerivedSpeedMicros().clearFixTime().clearMarkExpires();
            key.clearOperation();
        }
        return (stored.hasKey() ? known.setKey(key) : known).build();
    }

    /** The code is a floating-point number of KiB with a fraction of eight bits, or 0 for no ceiling. */
    private static long ceilingBytes(int code) {
        int shift = Math.max(0, (code >> 8) - 1);
        return code == 0 ? Long.MAX_VALUE : (long) (code - (shift << 8)) << (shift + 10);
    }
}
