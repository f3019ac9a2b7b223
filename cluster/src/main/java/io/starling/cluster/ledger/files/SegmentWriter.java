package io.starling.cluster.ledger.files;

import io.starling.cluster.env.Disk;
import io.starling.cluster.wire.LogRecord;
import org.jspecify.annotations.Nullable;

/** Writes and syncs the records of the shared log. It runs on the log's lane. */
public final class SegmentWriter {
    private final Disk disk;
    private final RecordBuffer buffer;
    private Disk.@Nullable File file;
    private long offset;

    public SegmentWriter(Disk disk) {
        this.disk = disk;
        buffer = new RecordBuffer(disk);
    }

    /** Where the next record goes. It may be read between writes. */
    public long offset() {
        return offset;
    }

    /** A segment's first record may come with a spare segment, whose file it then takes over. */
    public void write(LogRecord record, @Nullable Long spare) {
        if (spare != null) {
            disk.rename(LedgerFiles.segment(spare), LedgerFiles.segment(record.getSegment()));
        }
        Disk.File open = file != null ? file : disk.openUncached(LedgerFiles.segment(record.getSegment()));
        buffer.add(record);
        long end = buffer.drainTo(open, offset);
        open.sync();
        if (record.getLast()) {
            open.close();
        }
        file = record.getLast() ? null : open;
        offset = record.getLast() ? 0 : end;
    }
}
