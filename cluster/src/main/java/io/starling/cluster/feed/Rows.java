package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.model.ObjectState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * Writes rows at the ledger, and reads them at the host. A piece has those of one region at one snapshot.
 *
 * <p>A row is a flag byte and the key. Unless the object left, place, speed and heading follow as four ints, and seq and
 * expiry as two longs. Then come those whose flags are set: the epoch, the report's snapshot if it is not the rows' own,
 * the id behind a byte with its length, and the labels behind an int with theirs. If that int is negative, it says how
 * far back in the piece the same labels stand, so objects that share long labels cost here what they cost in the table.
 */
final class Rows {
    static final int HAS_ID = 1;
    static final int HAS_LABELS = 2;

    private static final int LEFT = 4;
    private static final int HAS_EPOCH = 8;
    private static final int HAS_REPORTED = 16;

    private static final int KEY = 1;
    private static final int LON = 5;
    private static final int LAT = 9;
    private static final int SPEED = 13;
    private static final int HEADING = 17;
    private static final int SEQ = 21;
    private static final int EXPIRES = 29;
    private static final int EXTRAS = 37;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Rows() {}

    static void writeLeave(Buffer buffer, int key) {
        int at = buffer.reserve(LON);
        buffer.bytes[at] = LEFT;
        INT.set(buffer.bytes, at + KEY, key);
    }

    /** @param names which of {@link #HAS_ID} and {@link #HAS_LABELS} the row is to have */
    static void write(Buffer buffer, ObjectState object, long snapshot, int names) {
        int flags = names | (object.epoch != 0 ? HAS_EPOCH : 0) | (object.reported != snapshot ? HAS_REPORTED : 0);
        int at = buffer.reserve(EXTRAS);
        byte[] out = buffer.bytes;
        out[at] = (byte) flags;
        INT.set(out, at + KEY, object.key);
        INT.set(out, at + LON, object.lonE7);
        INT.set(out, at + LAT, object.latE7);
        INT.set(out, at + SPEED, object.speedMicros);
        INT.set(out, at + HEADING, object.headingE7);
        LONG.set(out, at + SEQ, object.seq);
        LONG.set(out, at + EXPIRES, object.expires);
        if (flags != 0) {
            writeExtras(buffer, object, flags);
        }
    }

    /** Most rows have no extras, and for so few bytes a call would cost more than the copying. */
    static void copy(byte[] in, int from, byte[] out, int to, int length) {
        if (length != EXTRAS) {
            System.arraycopy(in, from, out, to, length);
            return;
        }
        for (int at = 0; at < EXPIRES; at += Long.BYTES) {
            LONG.set(out, to + at, (long) LONG.get(in, from + at));
        }
        LONG.set(out, to + EXPIRES, (long) LONG.get(in, from + EXPIRES));
    }

    static boolean isLeave(byte[] in, int at) {
        return (in[at] & LEFT) != 0;
    }

    /** Reads the row at this offset, or the key of a leave, and returns where the next one starts. */
    static int read(byte[] in, int at, long snapshot, ObjectState scratch) {
        int flags = in[at];
        scratch.key = (int) INT.get(in, at + KEY);
        if ((flags & LEFT) != 0) {
            return at + LON;
        }
        scratch.lonE7 = (int) INT.get(in, at + LON);
        scratch.latE7 = (int) INT.get(in, at + LAT);
        scratch.speedMicros = (int) INT.get(in, at + SPEED);
        scratch.headingE7 = (int) INT.get(in, at + HEADING);
        scratch.seq = (long) LONG.get(in, at + SEQ);
        scratch.expires = (long) LONG.get(in, at + EXPIRES);
        scratch.epoch = 0;
        scratch.reported = snapshot;
        scratch.idLength = 0;
        scratch.labels = null;
        return flags == 0 ? at + EXTRAS : readExtras(in, at + EXTRAS, flags, scratch);
    }

    private static void writeExtras(Buffer buffer, ObjectState object, int flags) {
        if ((flags & HAS_EPOCH) != 0) {
            buffer.addLong(object.epoch);
        }
        if ((flags & HAS_REPORTED) != 0) {
            buffer.addLong(object.reported);
        }
        if ((flags & HAS_ID) != 0) {
            int at = buffer.reserve(1 + object.idLength);
            buffer.bytes[at] = (byte) object.idLength;
            System.arraycopy(object.idBytes, object.idOffset, buffer.bytes, at + 1, object.idLength);
        }
        if ((flags & HAS_LABELS) != 0) {
            ByteString labels = Objects.requireNonNull(object.labels);
            buffer.addInt(labels.size());
            buffer.add(labels);
        }
    }

    private static int readExtras(byte[] in, int from, int flags, ObjectState into) {
        int at = from;
        if ((flags & HAS_EPOCH) != 0) {
            into.epoch = (long) LONG.get(in, at);
            at += Long.BYTES;
        }
        if ((flags & HAS_REPORTED) != 0) {
            into.reported = (long) LONG.get(in, at);
            at += Long.BYTES;
        }
        if ((flags & HAS_ID) != 0) {
            into.idBytes = in;
            into.idLength = Byte.toUnsignedInt(in[at]);
            into.idOffset = at + 1;
            at += 1 + into.idLength;
        }
        if ((flags & HAS_LABELS) != 0) {
            int length = (int) INT.get(in, at);
            int labels = at + Math.min(length, 0);
            into.labels = ByteString.copyFrom(in, labels + Integer.BYTES, (int) INT.get(in, labels));
            at += Integer.BYTES + Math.max(length, 0);
        }
        return at;
    }
}
