package io.starling.cluster.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.rows.Columns;
import io.starling.api.rows.FieldSet;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.model.FieldParser;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import io.starling.model.SpacePrefix;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One write as a table applies it. An instance is refilled for each row, from a {@link Sheet} or from its <i>spelled</i>
 * form. That form needs no legend, so failed writes travel in it. The logs of formats 3 and 4 hold it too.
 *
 * <pre>
 * head:    flags 1 (the op in the low bits), the id's length 1, seq 6, lon 4, lat 4, speed 4, heading 4, ttl 4
 * then:    the id, and as the flags say: epoch 8 and seq 8, ttl 8, fix time 8, a payload's length 1 or 4 and the payload
 * payload: an update's tags as a LabelRecord, a Mark with sorted lists, a StoredObject or a Forget
 * last:    only in a failed write, a byte and then an update's FieldValues, if it has any
 * </pre>
 *
 * The numbers of a usual report all lie in the head, so it is read in a few words. What an op lacks is 0, and a forget's
 * id means nothing.
 */
public final class Row {
    /** The first format whose rows are spelled so. {@link EarlierRows} reads those before it. */
    public static final int FIRST_FORMAT = 3;

    /** Later than any snapshot. */
    public static final long NO_FIX_TIME = Long.MAX_VALUE / 1000;

    /** A mark, a restore or a forget is <i>dear</i>: it takes a table about as long as so many reports. */
    public static final int REPORTS_PER_DEAR_ROW = 10;

    /** Where a row's id starts. */
    public static final int ID = 28;

    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    static final int SEQ_SHIFT = 16;
    static final int PLACE = 8;
    static final int MOTION = 16;
    static final int TTL = 24;

    static final int WIDE_ORDER = 8;
    static final int WIDE_TTL = 16;
    static final int FIX_TIME = 32;
    static final int PAYLOAD = 64;
    static final int WIDE_PAYLOAD = 128;
    static final int MOST_NARROW_PAYLOAD = 255;

    private static final int OP = 7;
    private static final int HALF_TURN_E7 = 1_800_000_000;
    private static final long MOST_TTL_MICROS = Limits.TTL_SECONDS * 1_000_000L;

    /** A row means what it meant in the release that logged it. Like the limit, this is set by the row's batch. */
    public int format = Level.ofThisRelease();

    /** A {@link GrowthLimit}. */
    public int limit;

    /** See {@link Columns#MOST_IDS}. */
    public long mostIds = Long.MAX_VALUE;

    /** The number of a {@link Write.Op}. */
    public int op;

    /** Its entry names it by a handle that has passed the check. Its id is filled in only where it is needed. */
    public boolean byHandle;

    /** A newer report of its request came before it, so the later writes await that one. */
    public boolean followsNewer;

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
    /** The same before it was moved into snapshot time. Events give this one. */
    public long sentFixTime = NO_FIX_TIME;

    public boolean hasPayload;
    public int payloadOffset;
    public int payloadLength;

    /** Whether a report replaces its object's fields, and with what. */
    public boolean hasFields;

    public final FieldSet fields = new FieldSet();

    /** For a removal that a table makes by itself. No batch gives its format, so it follows no later rule at any level. */
    public static Row ofTheTable() {
        var row = new Row();
        row.format = Level.SIX;
        return row;
    }

    /** Whether the release that logged this row had that rule. */
    public boolean follows(RowRule rule) {
        return format >= rule.since;
    }

    private static int idLength(byte[] bytes, int row) {
        return bytes[row + 1];
    }

    /** Where the row that starts here ends, or -1 unless it is whole by {@code limit}. */
    public static int end(byte[] bytes, int row, int limit) {
        if (limit - row <= ID) {
            return -1;
        }
        int idLength = idLength(bytes, row);
        if (idLength < 1 || idLength > SpacePrefix.ID_BYTES) {
            return -1;
        }
        int end = row + ID + idLength;
        int flags = bytes[row] & ~OP;
        if (flags == PAYLOAD && end < limit) {
            end += 1 + Byte.toUnsignedInt(bytes[end]);
        } else if (flags != 0) {
            end = endOfRest(bytes, flags, end, limit);
        }
        return end <= limit ? end : -1;
    }

    private static int endOfRest(byte[] bytes, int flags, int from, int limit) {
        int end = from + wideBytes(flags);
        if ((flags & PAYLOAD) == 0) {
            return end;
        } else if ((flags & WIDE_PAYLOAD) == 0) {
            return end < limit ? end + 1 + Byte.toUnsignedInt(bytes[end]) : Integer.MAX_VALUE;
        }
        int length = end + Integer.BYTES <= limit ? (int) INT.get(bytes, end) : -1;
        return length >= 0 && length <= limit - end ? end + Integer.BYTES + length : Integer.MAX_VALUE;
    }

    /** Reads a row that has an {@link #end}. The offsets that it sets are those of the array. */
    public void read(byte[] bytes, int row) {
        long first = (long) LONG.get(bytes, row);
        long place = (long) LONG.get(bytes, row + PLACE);
        long motion = (long) LONG.get(bytes, row + MOTION);
        int flags = (byte) first;
        op = flags & OP;
        idOffset = row + ID;
        idLength = (byte) (first >> Byte.SIZE);
        epoch = 0;
        seq = first >>> SEQ_SHIFT;
        lonE7 = (int) place;
        latE7 = (int) (place >> Integer.SIZE);
        speedMicros = (int) motion;
        headingE7 = (int) (motion >> Integer.SIZE);
        ttlMicros = Integer.toUnsignedLong((int) INT.get(bytes, row + TTL));
        fixTime = NO_FIX_TIME;
        hasFields = false;
        hasPayload = (flags & PAYLOAD) != 0;
        payloadOffset = idOffset + idLength + (hasPayload ? 1 : 0);
        payloadLength = (flags & ~OP) == PAYLOAD ? Byte.toUnsignedInt(bytes[payloadOffset - 1]) : 0;
        if ((flags & ~(OP | PAYLOAD)) != 0) {
            readRest(bytes, flags);
        }
    }

    /** Reads all that {@link #spell} gave. */
    public void readFailed(byte[] spelled) {
        read(spelled, 0);
        int end = hasPayload ? payloadOffset + payloadLength : ID + idLength + wideBytes(spelled[0]);
        hasFields = end < spelled.length && new FieldParser().read(spelled, end + 1, spelled.length, fields);
    }

    /** Reads one that {@link RowWriter} made. The offsets that it sets are those of the sheet's texts. */
    public void read(Sheet sheet, int row) {
        op = (int) Math.max(-1, Math.min(OP, sheet.get(Columns.KIND, row, Write.Op.UPDATE_VALUE)));
        byHandle = sheet.has(Columns.HANDLE, row);
        mostIds = sheet.get(Columns.MOST_IDS, row, Long.MAX_VALUE);
        long id = sheet.get(Columns.ID, row, 0);
        idOffset = Sheet.textStart(id);
        idLength = Sheet.textLength(id);
        epoch = sheet.get(Columns.EPOCH, row, 0);
        seq = sheet.get(Columns.SEQ, row, 0);
        lonE7 = (int) sheet.get(Columns.LON_E7, row, 0);
        latE7 = (int) sheet.get(Columns.LAT_E7, row, 0);
        speedMicros = (int) sheet.get(Columns.SPEED_MICROS, row, ObjectState.NO_SPEED);
        headingE7 = (int) sheet.get(Columns.HEADING_E7, row, ObjectState.NO_HEADING);
        ttlMicros = sheet.get(Columns.TTL_MICROS, row, 0);
        fixTime = sheet.get(Columns.FIX_MILLIS, row, NO_FIX_TIME);
        long payload = sheet.get(op == Write.Op.UPDATE_VALUE ? Columns.LIST : Columns.PAYLOAD, row);
        hasPayload = payload != Sheet.ABSENT;
        payloadOffset = hasPayload ? Sheet.textStart(payload) : 0;
        payloadLength = Sheet.textLength(payload);
        hasFields = sheet.uses(Columns.FIELD_NAMES) && op == Write.Op.UPDATE_VALUE && fields.read(sheet, row);
    }

    /** Its spelled form. Takes the array that it was read from. */
    public ByteString spell(byte[] bytes) {
        int idBytes = Math.max(1, idLength);
        int flags = op
                | ((epoch | seq >>> (Long.SIZE - SEQ_SHIFT)) == 0 ? 0 : WIDE_ORDER)
                | (ttlMicros >>> Integer.SIZE == 0 ? 0 : WIDE_TTL)
                | (fixTime == NO_FIX_TIME ? 0 : FIX_TIME)
                | (hasPayload ? PAYLOAD : 0)
                | (payloadLength > MOST_NARROW_PAYLOAD ? WIDE_PAYLOAD : 0);
        int fieldsBytes = hasFields ? 1 + fields.encodedBytes() : 0;
        byte[] spelled = new byte[ID + idBytes + wideBytes(flags) + Integer.BYTES + payloadLength + fieldsBytes];
        ByteBuffer out = ByteBuffer.wrap(spelled).order(ByteOrder.LITTLE_ENDIAN);
        out.putLong(seq << SEQ_SHIFT | idBytes << Byte.SIZE | flags);
        out.putInt(lonE7).putInt(latE7).putInt(speedMicros).putInt(headingE7).putInt((int) ttlMicros);
        out.put(bytes, idOffset, idLength).position(ID + idBytes);
        if ((flags & WIDE_ORDER) != 0) {
            out.putLong(epoch).putLong(seq);
        }
        if ((flags & WIDE_TTL) != 0) {
            out.putLong(ttlMicros);
        }
        if ((flags & FIX_TIME) != 0) {
            out.putLong(fixTime);
        }
        if ((flags & WIDE_PAYLOAD) != 0) {
            out.putInt(payloadLength);
        } else if (hasPayload) {
            out.put((byte) payloadLength);
        }
        int end = out.put(bytes, payloadOffset, payloadLength).position();
        return UnsafeByteOperations.unsafeWrap(spelled, 0, hasFields ? fields.encode(spelled, end + 1) : end);
    }

    private static int wideBytes(int flags) {
        return (flags & WIDE_ORDER) * 2 + (flags & WIDE_TTL) / 2 + (flags & FIX_TIME) / 4;
    }

    /** No gateway writes one that is not. */
    public boolean isInRange() {
        return (seq | epoch | ttlMicros | fixTime | (MOST_TTL_MICROS - ttlMicros) | (NO_FIX_TIME - fixTime)) >= 0
                && isWithin(lonE7, -HALF_TURN_E7, HALF_TURN_E7)
                && isWithin(latE7, -HALF_TURN_E7 / 2, HALF_TURN_E7 / 2)
                && isWithin(speedMicros, ObjectState.NO_SPEED, Limits.STORED_SPEED * 1_000_000)
                && (isWithin(headingE7, -HALF_TURN_E7, HALF_TURN_E7) || headingE7 == ObjectState.NO_HEADING);
    }

    /** Parses the payload, in the array that the row was read from. Throws {@link Malformed} if it cannot. */
    public <T> T payload(byte[] bytes, Parser<T> parser) {
        try {
            return parser.parseFrom(bytes, payloadOffset, payloadLength);
        } catch (InvalidProtocolBufferException e) {
            throw new Malformed("a row's payload cannot be read", e);
        }
    }

    private void readRest(byte[] bytes, int flags) {
        int at = idOffset + idLength;
        if ((flags & WIDE_ORDER) != 0) {
            epoch = (long) LONG.get(bytes, at);
            seq = (long) LONG.get(bytes, at + Long.BYTES);
            at += 2 * Long.BYTES;
        }
        if ((flags & WIDE_TTL) != 0) {
            ttlMicros = (long) LONG.get(bytes, at);
            at += Long.BYTES;
        }
        if ((flags & FIX_TIME) != 0) {
            fixTime = (long) LONG.get(bytes, at);
            at += Long.BYTES;
        }
        if ((flags & PAYLOAD) != 0) {

            boolean wide = (flags & WIDE_PAYLOAD) != 0;
            payloadLength = wide ? (int) INT.get(bytes, at) : Byte.toUnsignedInt(bytes[at]);
            payloadOffset = at + (wide ? Integer.BYTES : 1);
        }
    }

    private static boolean isWithin(int value, int least, int most) {
        return value >= least && value <= most;
    }
}
