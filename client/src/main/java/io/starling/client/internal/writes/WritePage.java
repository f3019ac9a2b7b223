package io.starling.client.internal.writes;

import io.starling.api.v1.WriteRequest;
import io.starling.client.WriteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/** The memory of a {@link WriteBuffer}, which it lends to its submissions in place of a copy. */
public final class WritePage {
    /** For a write that has no version, and so would come out of order if only it were refused and sent again. */
    public static final long ALONE = 1;

    /** The writes as fields of a {@link WriteRequest}. */
    public byte[] bytes;

    /** Where each write starts, and then where the last ends. */
    public int[] starts;

    /** For each write, the hash of its id above the bit {@link #ALONE}. */
    public long[] idHashes;

    /** How many submissions still read it. Writes may be appended meanwhile, but none changed. */
    public final AtomicInteger readers = new AtomicInteger();

    public WritePage(int writes, int byteCount) {
        bytes = new byte[byteCount];
        starts = new int[writes + 1];
        idHashes = new long[writes + 1];
    }

    /** Of the first so many writes. */
    public WritePage copy(int writes) {
        var copy = new WritePage(writes, starts[writes]);
        System.arraycopy(bytes, 0, copy.bytes, 0, starts[writes]);
        System.arraycopy(starts, 0, copy.starts, 0, writes + 1);
        System.arraycopy(idHashes, 0, copy.idHashes, 0, writes);
        return copy;
    }

    public void makeRoomForWrites() {
        starts = Arrays.copyOf(starts, 2 * starts.length);
        idHashes = Arrays.copyOf(idHashes, starts.length);
    }

    long memoryBytes() {
        return bytes.length + (long) starts.length * (Integer.BYTES + Long.BYTES);
    }
}
