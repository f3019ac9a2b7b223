package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.model.ObjectState;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The layout of one object's change, which is the same in a shard's history and on the wire, so that routing a change
 * is one copy.
 *
 * <p>A row is a flag byte and the key. Unless the object left, the body follows: place, speed and heading as four ints,
 * then varints for epoch, seq, the report's age at the snapshot, and its time to live or 0. The id and the labels come
 * last, each behind its length, when their flags are set.
 */
final class Rows {
    static final int LEFT = 1;
    static final int HAS_ID = 2;
    static final int HAS_LABELS = 4;

    /** Room for all of a row but its labels. */
    static final int MAX_BYTES = 1 + 4 + 16 + 4 * 10 + 1 + 255 + 5;

    private Rows() {}

    static ByteBuffer allocate(int bytes) {
        return wrap(new byte[bytes]);
    }

    static ByteBuffer wrap(byte[] array) {
        return ByteBuffer.wrap(array).order(ByteOrder.LITTLE_ENDIAN);
    }

    static void putBody(ByteBuffer out, ObjectState object, long snapshot) {
        out.putInt(object.lonE7).putInt(object.latE7).putInt(object.speedMicros).putInt(object.headingE7);
        putVarint(out, object.epoch);
        putVarint(out, object.seq);
        putVarint(out, snapshot - object.reported);
        putVarint(out, object.expires == ObjectState.NEVER ? 0 : object.expires - object.reported + 1);
    }

    static void putId(ByteBuffer out, ObjectState object) {
        out.put((byte) object.idLength).put(object.idBytes, object.idOffset, object.idLength);
    }

    static void putLabels(ByteBuffer out, ByteString labels) {
        putVarint(out, labels.size());
        labels.copyTo(out);
    }

    /** Gives the next row to the sink. {@code scratch} has room for any id. */
    static void apply(ByteBuffer in, long snapshot, ObjectState scratch, RegionSink sink) {
        int flags = in.get();
        scratch.key = in.getInt();
        if ((flags & LEFT) != 0) {
            sink.remove(scratch.key);
            return;
        }
        scratch.lonE7 = in.getInt();
        scratch.latE7 = in.getInt();
        scratch.speedMicros = in.getInt();
        scratch.headingE7 = in.getInt();
        scratch.epoch = varint(in);
        scratch.seq = varint(in);
        scratch.reported = snapshot - varint(in);
        long life = varint(in);
        scratch.expires = life == 0 ? ObjectState.NEVER : scratch.reported + life - 1;
        scratch.idLength = 0;
        if ((flags & HAS_ID) != 0) {
            scratch.idLength = Byte.toUnsignedInt(in.get());
            in.get(scratch.idBytes, 0, scratch.idLength);
        }
        scratch.labels = (flags & HAS_LABELS) == 0 ? null : labels(in);
        sink.put(scratch);
    }

    private static ByteString labels(ByteBuffer in) {
        long size = varint(in);
        if (size < 0 || size > in.remaining()) {
            throw new IllegalArgumentException("A feed row claims " + size + " bytes of labels past its end");
        }
        return ByteString.copyFrom(in, (int) size);
    }

    private static void putVarint(ByteBuffer out, long value) {
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            out.put((byte) (rest | 0x80));
        }
        out.put((byte) rest);
    }

    private static long varint(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = in.get();
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
