package io.starling.cluster.parts;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.api.ChangeReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * What a host says of its parts. Each entry holds, little-endian: the part's id (6 bytes), the kind and the form (1), the
 * length of a packed change, the member count, a measure, and that change. Those three numbers take 1, 2 and 0 bytes in the
 * usual entry of an area, 1, 2 and 4 in that of a nearest query, and 4, 4 and 8 in any other.
 */
@SuppressWarnings("EnumOrdinal") // The kind travels as one.
public final class PartialEntries {
    /** The measure of a refusal that is for lack of a road map, and not of memory. */
    public static final double LACKS_MAP = -1;

    // An entry's form is the length of its header.
    private static final int BRIEF_BYTES = 10;
    private static final int MEASURED_BYTES = 14;
    private static final int LONG_BYTES = 23;
    private static final int KIND_BITS = 3;

    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final Kind[] KINDS = Kind.values();
    private static final byte[] EMPTY = new byte[0];

    /** There can be no more than fit in {@link #KIND_BITS}. */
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

    public static final class Writer {
        public final SessionBuffer buffer = new SessionBuffer();

        public void add(long part, Kind kind, int count, double measure, byte[] change, int offset, int length) {
            boolean brief = length <= 0xFF && count == (char) count && measure == (float) measure;
            int header = !brief ? LONG_BYTES : measure == 0 ? BRIEF_BYTES : MEASURED_BYTES;
            int at = buffer.extend(header + length);
            byte[] bytes = buffer.array();
            LONGS.set(
                    bytes,
                    at,
                    ((long) length << Byte.SIZE | header << KIND_BITS | kind.ordinal()) << PartIds.BITS | part);
            if (header == LONG_BYTES) {
                INTS.set(bytes, at + 7, length);
                INTS.set(bytes, at + 11, count);
                LONGS.set(bytes, at + 15, Double.doubleToRawLongBits(measure));
            } else {
                CHARS.set(bytes, at + 8, (char) count);
            }
            if (header == MEASURED_BYTES) {
                INTS.set(bytes, at + BRIEF_BYTES, Float.floatToRawIntBits((float) measure));
            }
            System.arraycopy(change, offset, bytes, at + header, length);
        }

        public void add(long part, Kind kind, double measure) {
            add(part, kind, 0, measure, EMPTY, 0, 0);
        }

        /** Takes whole entries that another has written. */
        public void addAll(ByteString entries) {
            int at = buffer.extend(entries.size());
            entries.copyTo(buffer.array(), at);
        }

        public int size() {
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
            return KINDS[bytes[at + 6] & ((1 << KIND_BITS) - 1)];
        }

        public int count() {
            return headerBytes() == LONG_BYTES ? (int) INTS.get(bytes, at + 11) : (char) CHARS.get(bytes, at + 8);
        }

        public double measure() {
            return switch (headerBytes()) {
                case BRIEF_BYTES -> 0;
                case MEASURED_BYTES -> Float.intBitsToFloat((int) INTS.get(bytes, at + BRIEF_BYTES));
                default -> Double.longBitsToDouble((long) LONGS.get(bytes, at + 15));
            };
        }

        public byte[] bytes() {
            return bytes;
        }

        public int position() {
            return at;
        }

        /** With its header. */
        public int size() {
            return headerBytes() + changeLength();
        }

        public boolean isReset() {
            return ChangeReader.isReset(bytes, changeOffset(), changeLength());
        }

        public int changeOffset() {
            return at + headerBytes();
        }

        public int changeLength() {
            return headerBytes() == LONG_BYTES ? (int) INTS.get(bytes, at + 7) : Byte.toUnsignedInt(bytes[at + 7]);
        }

        private int headerBytes() {
            return Byte.toUnsignedInt(bytes[at + 6]) >>> KIND_BITS;
        }
    }
}
