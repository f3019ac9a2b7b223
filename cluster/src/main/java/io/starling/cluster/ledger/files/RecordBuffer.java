package io.starling.cluster.ledger.files;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.starling.cluster.env.Disk;
import io.starling.cluster.storage.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Encodes messages as records, straight into an array that is used again. It belongs to one lane. */
final class RecordBuffer {
    private static final int MOST_KEPT_BYTES = 4 << 20;

    private byte[] bytes = new byte[0];
    private int size;

    int size() {
        return size;
    }

    void add(MessageLite message) {
        int length = message.getSerializedSize();
        int end = size + Records.HEADER_BYTES + length;
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, end + end / 2);
        }
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, end - length, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Records.seal(ByteBuffer.wrap(bytes).slice(size, end - size));
        size = end;
    }

    /** Writes and forgets the records, without a sync, and returns the offset after them. */
    long drainTo(Disk.File file, long offset) {
        file.write(offset, ByteBuffer.wrap(bytes, 0, size));
        long end = offset + size;
        if (bytes.length > Math.max(MOST_KEPT_BYTES, 8L * size)) {
            bytes = new byte[0];
        }
        size = 0;
        return end;
    }
}
