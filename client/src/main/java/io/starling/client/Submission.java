package io.starling.client;

import com.google.protobuf.CodedOutputStream;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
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
    private final int[] idHashes;
    int unsettled;

    Submission(List<Write> writes, Consumer<WriteResults> callback, long submittedNanos) {
        this.callback = callback;
        this.submittedNanos = submittedNanos;
        unsettled = writes.size();
        results = new WriteResults(writes.size());
        starts = new int[writes.size() + 1];
        idHashes = new int[writes.size()];
        int index = 0;
        for (Write write : writes) {
            idHashes[index] = write.getId().hashCode();
            int size = CodedOutputStream.computeMessageSize(WriteRequest.WRITES_FIELD_NUMBER, write);
            starts[index + 1] = Math.addExact(starts[index], size);
            index++;
        }
        encoded = new byte[starts[index]];
        var out = CodedOutputStream.newInstance(encoded);
        try {
            for (Write write : writes) {
                out.writeMessage(WriteRequest.WRITES_FIELD_NUMBER, write);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    int size() {
        return idHashes.length;
    }

    /** Two ids with one hash are kept in order like one object's writes, which costs only time. */
    int idHash(int index) {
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
