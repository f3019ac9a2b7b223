package io.starling.cluster.storage;

import io.starling.cluster.env.Disk;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed records, one after another in a file.
 *
 * <p>A record is its payload's length, the CRC32C of the payload, the CRC32C of those eight bytes, and the payload.
 * The header's own checksum keeps a damaged length from being trusted, and zeros from passing as an empty record.
 */
public final class Records {
    public static final int HEADER_BYTES = 12;

    private Records() {}

    /**
     * Writes one record, whose payload is what remains of the parts, in one call and without a sync. The parts'
     * positions do not move.
     *
     * @return the offset after the record
     */
    public static long append(Disk.File file, long offset, ByteBuffer... parts) {
        ByteBuffer record = ByteBuffer.allocate(framedBytes(parts));
        frame(record, parts);
        file.write(offset, record.flip());
        return offset + record.limit();
    }

    /** The room that {@link #frame} needs for these parts. */
    public static int framedBytes(ByteBuffer... parts) {
        int bytes = HEADER_BYTES;
        for (ByteBuffer part : parts) {
            bytes = Math.addExact(bytes, part.remaining());
        }
        return bytes;
    }

    /** Puts one record into a buffer, for callers that write several at once. The parts' positions do not move. */
    public static void frame(ByteBuffer into, ByteBuffer... parts) {
        int start = into.position();
        into.position(start + HEADER_BYTES);
        for (ByteBuffer part : parts) {
            into.put(part.duplicate());
        }
        seal(into.slice(start, into.position() - start));
    }

    /** Fills in the header of a record whose payload is in place. The buffer is a fresh slice of just that record. */
    public static void seal(ByteBuffer record) {
        int length = record.limit() - HEADER_BYTES;
        record.putInt(length).putInt(checksum(record.slice(HEADER_BYTES, length)));
        record.putInt(checksum(record.slice(0, 8)));
    }

    private static boolean isHeader(ByteBuffer bytes, int at) {
        return bytes.getInt(at) >= 0 && bytes.getInt(at + 8) == checksum(bytes.slice(at, 8));
    }

    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    /** Reads records up to the file's end or to the first damaged one. */
    public static final class Reader {
        private static final int SEARCHED_BYTES = 64 << 10;

        private final Disk.File file;
        private final long size;
        private long offset;

        /** Starts at a record's offset, and reads no further than the file's present size. */
        public Reader(Disk.File file, long offset) {
            this.file = file;
            this.size = file.size();
            this.offset = offset;
        }

        /** Returns the next payload in a new heap buffer, or null if no whole record follows. */
        public @Nullable ByteBuffer next() {
            if (size - offset < HEADER_BYTES) {
                return null;
            }
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
            file.read(offset, header);
            int length = header.getInt(0);
            if (!isHeader(header, 0) || length > size - offset - HEADER_BYTES) {
                return null;
            }
            ByteBuffer payload = ByteBuffer.allocate(length);
            file.read(offset + HEADER_BYTES, payload);
            if (header.getInt(4) != checksum(payload.slice(0, length))) {
                return null;
            }
            offset += HEADER_BYTES + length;
            return payload.clear();
        }

        /** Once {@link #next} has returned null: goes on to the next sound header, and returns whether there is one. */
        public boolean skipDamage() {
            ByteBuffer window = ByteBuffer.allocate(SEARCHED_BYTES);
            file.read(offset, window.limit(HEADER_BYTES));
            long start = offset + (isHeader(window, 0) ? (long) HEADER_BYTES + window.getInt(0) : 1);
            for (; size - start >= HEADER_BYTES; start += SEARCHED_BYTES - HEADER_BYTES) {
                file.read(start, window.clear());
                for (int at = 0; at + HEADER_BYTES <= window.position(); at++) {
                    if (isHeader(window, at)) {
                        offset = start + at;
                        return true;
                    }
                }
            }
            return false;
        }

        /** The offset after the last record that was returned. */
        public long offset() {
            return offset;
        }

        /**
         * Once {@link #next} has returned null: whether bytes follow that are no record. A power cut and a corrupt disk
         * look alike. Truncate to {@link #offset} and sync before appending, or whole records beyond the damage could
         * come back to life.
         */
        public boolean torn() {
            return offset < size;
        }
    }
}
