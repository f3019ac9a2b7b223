package io.starling.client;

import io.starling.api.v1.WriteRequest;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/** The memory of a {@link WriteBuffer}, which it lends to its submissions in place of a copy. */
final class WritePage {
    /** For a write that has no version, and so would come out of order if only it were refused and sent again. */
    static final long ALONE = 1;

    /** The writes as fields of a {@link WriteRequest}. */
    byte[] bytes;

    /** Where each write starts, and then where the last ends. */
    int[] starts;

    /** For each write, the hash of its id above the bit {@link #ALONE}. */
    long[] idHashes;

    /** How many submissions still read it. Writes may be appended meanwhile, but none changed. */
    final AtomicInteger readers = new AtomicInteger();

    WritePage(int writes, int byteCount) {
        bytes = new byte[byteCount];
        starts = new int[writes + 1];
        idHashes = new long[writes + 1];
    }

    /** Of the first so many writes. */
    WritePage copy(int writes) {
        var copy = new WritePage(writes, starts[writes]);
        System.arraycopy(bytes, 0, copy.bytes, 0, starts[writes]);
        System.arraycopy(starts, 0, copy.starts, 0, writes + 1);
        System.arraycopy(idHashes, 0, copy.idHashes, 0, writes);
        return copy;
    }

    void makeRoomForWrites() {
        starts = Arrays.copyOf(starts, 2 * starts.length);
        idHashes = Arrays.copyOf(idHashes, starts.length);
    }

    long memoryBytes() {
        return bytes.length + (long) starts.length * (Integer.BYTES + Long.BYTES);
    }
}
