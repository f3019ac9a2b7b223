package io.starling.cluster.ledger.files;

import com.google.protobuf.MessageLite;
import io.starling.cluster.env.Disk;
import org.jspecify.annotations.Nullable;

/** Writes one checkpoint after another, slice by slice. Only {@link #add} does not block, and no two calls may overlap. */
public final class CheckpointWriter {
    /** A sync of the log may wait for so much. */
    private static final int SLICE_BYTES = 256 << 10;

    private final Disk disk;
    private final String draft;
    private final RecordBuffer buffer;
    private Disk.@Nullable File file;
    private long offset;

    /** Takes the name of the file until it is whole. */
    public CheckpointWriter(Disk disk, String draft) {
        this.disk = disk;
        this.draft = draft;
        buffer = new RecordBuffer(disk);
    }

    /** Copies the head, or after it the next part. Returns whether the slice has room for more. */
    public boolean add(MessageLite record) {
        buffer.add(record);
        return buffer.size() < SLICE_BYTES;
    }

    /** Those of the slice so far. */
    public int bytes() {
        return buffer.size();
    }

    public Disk.File writeSlice() {
        Disk.File open = file != null ? file : disk.openUncached(draft);
        if (file == null) {
            open.truncate(0);
        }
        file = open;
        offset = buffer.drainTo(open, offset);
        return open;
    }

    /** Writes the last slice, and replaces the shard's checkpoint in one step. */
    public void finish(int shard) {
        writeSlice().sync();
        abandon();
        disk.rename(draft, LedgerFiles.checkpoint(shard));
    }

    /** Follows a slice that has been written. */
    public void abandon() {
        if (file != null) {
            file.close();
        }
        file = null;
        offset = 0;
    }
}
