package io.starling.cluster.env;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A flat folder of files. Calls block, and fail with {@link java.io.UncheckedIOException}. A power cut may lose or tear
 * any write since the file's last sync. Creating, renaming and deleting are durable on return.
 */
public interface Disk {
    /** The files' names, sorted. */
    List<String> list();

    /** Opens a file, and creates it if it is missing. */
    File open(String name);

    /**
     * Opens a file for writes that nobody will read soon, which may then pass by the page cache. Each must be of whole
     * {@linkplain #blockBytes blocks}, from the start of a {@link #newBuffer}.
     */
    default File openUncached(String name) {
        return open(name);
    }

    /** Opens a file to read what a start after a power cut would find, past any cache. One that is missing reads as empty. */
    default File reread(String name) {
        return list().contains(name) ? open(name) : new ReadOnlyFile();
    }

    /** A copy of a whole file of under 2 GiB, on the heap. */
    default ByteBuffer readWhole(String name) {
        try (File file = open(name)) {
            ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
            file.read(0, bytes);
            return bytes.clear();
        }
    }

    /** Where the folder is, if it is a real one. */
    default String place() {
        return "";
    }

    /** The size of the whole disk that the folder is on, or 0 if that is not known. */
    default long capacityBytes() {
        return 0;
    }

    /** What may still be written to that disk. */
    default long freeBytes() {
        return Long.MAX_VALUE;
    }

    default int blockBytes() {
        return 1;
    }

    /** It has room for at least so many bytes. */
    default ByteBuffer newBuffer(int bytes) {
        return ByteBuffer.allocate(bytes);
    }

    /** Replaces {@code to} in one step, if it exists. */
    void rename(String from, String to);

    void delete(String name);

    /** An open file, for one thread at a time. */
    interface File extends AutoCloseable {
        long size();

        /** Fills what remains of the buffer, or as much as the file holds. */
        void read(long offset, ByteBuffer into);

        /** Writes all that remains of the buffer. */
        void write(long offset, ByteBuffer from);

        void truncate(long size);

        void sync();

        @Override
        void close();
    }
}
