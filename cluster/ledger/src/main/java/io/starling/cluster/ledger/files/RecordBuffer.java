package io.starling.cluster.ledger.files;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.starling.cluster.env.Disk;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.LogRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Encodes messages as records, straight into the memory that the disk takes them from. One thread at a time may use it.
 * That memory is never given back, since only a collection would free it, so users drain it every few megabytes. */
final class RecordBuffer {

    /** That of {@code padding}, which every message that is stored this way has. Two bytes of length follow. */
    private static final int PADDING_TAG = LogRecord.PADDING_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private static final int MOST_SPARE_BYTES = 2 << 20;
    private static final int LEAST_PADDING = 3;
    private static final byte[] ZEROS = new byte[1 << 14];

    private final Disk disk;
    private final IntArrayList starts = new IntArrayList();
    private ByteBuffer bytes = ByteBuffer.allocate(0);

    RecordBuffer(Disk disk) {
        this.disk = disk;
    }

    int size() {
        return bytes.position();
    }

    void add(MessageLite message) {
        int start = size();
        int end = start + Records.HEADER_BYTES + message.getSerializedSize();
        int room = end + disk.blockBytes() + LEAST_PADDING;
        if (room > bytes.capacity()) {
            bytes = disk.newBuffer(Math.max(room, Math.min(2 * room, room + MOST_SPARE_BYTES)))
                    .put(bytes.flip());
        }
        try {
            CodedOutputStream out = CodedOutputStream.newInstance(
                    bytes.slice(start + Records.HEADER_BYTES, message.getSerializedSize()));
            message.writeTo(out);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        starts.add(start);
        bytes.position(end);
    }

    /** Writes and forgets the records, as whole blocks and without a sync. Returns the offset after them. */
    long drainTo(Disk.File file, long offset) {
        pad();
        int size = size();
        for (int i = 0; i < starts.size(); i++) {
            int end = i + 1 < starts.size() ? starts.getInt(i + 1) : size;
            Records.seal(bytes.slice(starts.getInt(i), end - starts.getInt(i)));
        }
        file.write(offset, bytes.flip());
        starts.clear();
        bytes.clear();
        return offset + size;
    }

    /** Lengthens the last record. So no later write touches its block, which a power cut could then tear. */
    private void pad() {
        if (size() % disk.blockBytes() != 0) {
            int length = Math.floorMod(-(size() + LEAST_PADDING), disk.blockBytes());
            bytes.put((byte) PADDING_TAG)
                    .put((byte) (length | 0x80))
                    .put((byte) (length >> 7))
                    .put(ZEROS, 0, length);
        }
    }
}
