package io.starling.client;

import io.starling.api.v1.WriteRequest;
import java.util.function.Consumer;

/** The writes of one call, encoded as fields of a {@link WriteRequest} so that the caller's objects can die young. */
final class Submission {
    /** What a write and a call take besides the encoding, roughly. */
    private static final int BYTES_PER_WRITE = 32;

    private static final int BYTES_PER_CALL = 300;

    final byte[] encoded;
    final WriteResults results;
    final Consumer<WriteResults> callback;
    final long submittedNanos;
    private final int[] starts;
    private final long[] idHashes;
    int unsettled;

    /** The starts end with the end of the last write. */
    Submission(byte[] encoded, int[] starts, long[] idHashes, Consumer<WriteResults> callback, long submittedNanos) {
        this.encoded = encoded;
        this.starts = starts;
        this.idHashes = idHashes;
        this.callback = callback;
        this.submittedNanos = submittedNanos;
        unsettled = idHashes.length;
        results = new WriteResults(unsettled);
    }

    int size() {
        return idHashes.length;
    }

    /**
     * Two ids with one hash are kept in order like one object's writes, which costs a round trip. At 32 bits that would
     * befall one large request in a hundred.
     */
    long idHash(int index) {
        return idHashes[index];
    }

    int start(int index) {
        return starts[index];
    }

    int length(int index) {
        return starts[index + 1] - starts[index];
    }

    long memoryBytes() {
        return encoded.length + (long) size() * BYTES_PER_WRITE + BYTES_PER_CALL;
    }
}
