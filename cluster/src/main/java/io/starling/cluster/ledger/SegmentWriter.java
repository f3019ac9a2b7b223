package io.starling.cluster.ledger;

import com.google.protobuf.CodedOutputStream;
import io.starling.cluster.env.Disk;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Writes and syncs the records of the shared log. It runs on the log's lane. */
final class SegmentWriter {
    private static final int MOST_KEPT_BUFFER_BYTES = 4 << 20;

    private final Disk disk;
    private Disk.@Nullable File file;
    private long offset;
    private ByteBuffer payload = ByteBuffer.allocate(0);
    private ByteBuffer framed = ByteBuffer.allocate(0);

    SegmentWriter(Disk disk) {
        this.disk = disk;
    }

    /** A segment's first record may come with a spare segment, whose file it then takes over. */
    void write(LogRecord record, @Nullable Long spare) {
        if (spare != null) {
            disk.rename(LedgerFiles.segment(spare), LedgerFiles.segment(record.getSegment()));
        }
        Disk.File open = file != null ? file : disk.open(LedgerFiles.segment(record.getSegment()));
        int bytes = frame(record);
        open.write(offset, framed);
        open.sync();
        if (record.getLast()) {
            open.close();
        }
        file = record.getLast() ? null : open;
        offset = record.getLast() ? 0 : offset + bytes;
    }

    private int frame(LogRecord record) {
        int size = record.getSerializedSize();
        if (size > payload.capacity() || payload.capacity() > Math.max(MOST_KEPT_BUFFER_BYTES, 8L * size)) {
            payload = ByteBuffer.allocate(size + size / 2);
            framed = ByteBuffer.allocate(payload.capacity() + Records.HEADER_BYTES);
        }
        try {
            record.writeTo(CodedOutputStream.newInstance(payload.array(), 0, size));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Records.frame(framed.clear(), payload.clear().limit(size));
        return framed.flip().limit();
    }
}
