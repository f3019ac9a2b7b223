package io.starling.cluster.region;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.cluster.changes.NetChange;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * What a host says of its parts, packed. Each entry holds, little-endian: the part's id (6 bytes), the kind (2), the
 * member count (4), a measure (8), the length of an encoded {@code Change} (4), and that change.
 */
@SuppressWarnings("EnumOrdinal") // The kind travels as one.
public final class PartialEntries {
    public static final int HEADER_BYTES = 24;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final Kind[] KINDS = Kind.values();
    private static final byte[] EMPTY = new byte[0];

    public enum Kind {
        /** After this change the part's result is whole. The measure is the metres to its farthest member. */
        WHOLE,
        /** After this change it is not, and another entry will follow. */
        UNFINISHED,
        /** The part waits to be asked for the next piece of its first result. */
        AWAITING_PULL,
        /** The last entry has left out the part's changes, and the next is a reset. */
        PUT_OFF,
        /** The part is one of the host's dearest. The measure is the share of the thread that it takes. */
        DEAR,
        /** The host is short of time, and has ended the part. The measure is the same. */
        EVICTED,
        /** The host has no memory for the part, and has ended it. */
        REFUSED,
        /** The part was wanted only once, and ends with this frame. */
        ENDED
    }

    private PartialEntries() {}

    static final class Writer {
        final SessionBuffer buffer = new SessionBuffer();

        void add(long part, Kind kind, int count, double measure, byte[] change, int offset, int length) {
            int at = buffer.extend(HEADER_BYTES + length);
            byte[] bytes = buffer.array();
            LONGS.set(bytes, at, (long) kind.ordinal() << PartIds.BITS | part);
            INTS.set(bytes, at + 8, count);
            LONGS.set(bytes, at + 12, Double.doubleToRawLongBits(measure));
            INTS.set(bytes, at + 20, length);
            System.arraycopy(change, offset, bytes, at + HEADER_BYTES, length);
        }

        void add(long part, Kind kind, double measure) {
            add(part, kind, 0, measure, EMPTY, 0, 0);
        }

        int size() {
            return buffer.size();
        }
    }

    /** A cursor, which starts before the first entry. */
    public static final class Reader {
        private static final int LINE_BYTES = 64;
        private static final int FETCHED_BYTES = 48 << 10;

        private byte[] bytes = EMPTY;
        private int at;
        private int next;
        private int end;

        public Reader open(ByteString entries) {
            Bytes shared = Bytes.of(entries);
            bytes = shared.array();
            next = shared.from();
            end = shared.to();
            return this;
        }

        /** Moves onto the one entry that starts here. */
        public Reader at(byte[] source, int position) {
            bytes = source;
            at = position;
            next = position + size();
            end = next;
            return this;
        }

        public boolean next() {
            at = next;
            if (at == end) {
                return false;
            }
            next = at + size();
            return true;
        }

        /** Reads a byte of each line that lies a little ahead, since each entry's length leads to the next. */
        public long fetch() {
            long sum = 0;
            int last = Math.min(end, next + FETCHED_BYTES);
            for (int line = next; line < last; line += LINE_BYTES) {
                sum += bytes[line];
            }
            return sum;
        }

        public long part() {
            return (long) LONGS.get(bytes, at) & PartIds.MASK;
        }

        public Kind kind() {
            return KINDS[bytes[at + PartIds.BITS / Byte.SIZE]];
        }

        public int count() {
            return (int) INTS.get(bytes, at + 8);
        }

        public double measure() {
            return Double.longBitsToDouble((long) LONGS.get(bytes, at + 12));
        }

        public byte[] bytes() {
            return bytes;
        }

        public int position() {
            return at;
        }

        /** With its header. */
        public int size() {
            return HEADER_BYTES + changeLength();
        }

        public boolean isReset() {
            return NetChange.isReset(bytes, changeOffset(), changeLength());
        }

        public int changeOffset() {
            return at + HEADER_BYTES;
        }

        public int changeLength() {
            return (int) INTS.get(bytes, at + 20);
        }
    }
}
