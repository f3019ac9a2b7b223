package io.starling.cluster.ledger.files;

import io.starling.cluster.env.Disk;
import io.starling.cluster.wire.LogRecord;
import java.util.List;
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

    /**
     * Writes records of one segment, syncs once, and notes where each starts. The first of a segment may come with a spare
     * segment, whose file it then takes over.
     */
    public void write(List<LogRecord> records, @Nullable Long spare, long[] offsets) {
        if (records.isEmpty()) {
            return;
        }
        long segment = records.get(0).getSegment();
        if (spare != null) {
            disk.rename(LedgerFiles.segment(spare), LedgerFiles.segment(segment));
        }
        Disk.File open = file != null ? file : disk.openUncached(LedgerFiles.segment(segment));
        for (int i = 0; i < records.size(); i++) {
            offsets[i] = offset;
            buffer.add(records.get(i));
            offset = buffer.drainTo(open, offset);
        }
        open.sync();
        file = open;
        if (records.get(records.size() - 1).getLast()) {
            open.close();
            file = null;
            offset = 0;
        }
    }
}
