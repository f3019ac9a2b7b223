package io.starling.cluster.region;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The packed entries of a {@code PartialFrame}. Each holds, little-endian: the part (8 bytes), the member count with
 * its bits inverted while the result is incomplete (4), the farthest member's metres (8), the length of the encoded
 * {@code Change} (4), and that change.
 */
public final class PartialEntries {
    private static final int HEADER_BYTES = 24;

    private PartialEntries() {}

    static final class Writer {
        private static final int KEPT_BYTES = 1 << 21;

        private ByteBuffer buffer = ByteBuffer.allocate(0);

        void add(long part, int count, double lastMeters, boolean complete, byte[] change, int offset, int length) {
            if (buffer.remaining() < HEADER_BYTES + length) {
                int capacity = Math.max(2 * buffer.capacity(), buffer.position() + HEADER_BYTES + length);
                buffer = ByteBuffer.allocate(capacity)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .put(buffer.flip());
            }
            buffer.putLong(part)
                    .putInt(complete ? count : ~count)
                    .putDouble(lastMeters)
                    .putInt(length)
                    .put(change, offset, length);
        }

        int bytes() {
            return buffer.position();
        }

        ByteString take() {
            ByteString entries = ByteString.copyFrom(buffer.array(), 0, buffer.position());
            buffer = buffer.capacity() > KEPT_BYTES ? ByteBuffer.allocate(0) : buffer.clear();
            return entries;
        }
    }

    /** A cursor, which starts before the first entry. */
    public static final class Reader {
        private final byte[] bytes;
        private final ByteBuffer buffer;
        private int at;
        private int next;

        public Reader(ByteString entries) {
            Bytes shared = Bytes.of(entries);
            bytes = shared.array();
            buffer = ByteBuffer.wrap(bytes, 0, shared.to()).order(ByteOrder.LITTLE_ENDIAN);
            next = shared.from();
        }

        /** Where the next entry starts. */
        public int position() {
            return next;
        }

        /** Moves before the entry at a position that {@link #position} has given. */
        public void seek(int position) {
            next = position;
        }

        public boolean next() {
            at = next;
            if (at == buffer.limit()) {
                return false;
            }
            next = changeOffset() + changeLength();
            return true;
        }

        public long part() {
            return buffer.getLong(at);
        }

        public int count() {
            int count = buffer.getInt(at + 8);
            return count < 0 ? ~count : count;
        }

        public boolean complete() {
            return buffer.getInt(at + 8) >= 0;
        }

        public double lastMeters() {
            return buffer.getDouble(at + 12);
        }

        /** Holds every entry's change, and is never written again. */
        public byte[] bytes() {
            return bytes;
        }

        public int changeOffset() {
            return at + HEADER_BYTES;
        }

        public int changeLength() {
            return buffer.getInt(at + 20);
        }
    }
}
