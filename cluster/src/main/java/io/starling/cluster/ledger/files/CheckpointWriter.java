package io.starling.cluster.ledger.files;

import io.starling.cluster.env.Disk;
import io.starling.cluster.wire.CheckpointHead;
import io.starling.cluster.wire.ImagePart;
import java.util.List;

/** Replaces checkpoints, each in one step. It belongs to one lane. */
public final class CheckpointWriter {
    private static final int WRITE_BYTES = 128 << 10;

    private final Disk disk;
    private final RecordBuffer buffer = new RecordBuffer();

    public CheckpointWriter(Disk disk) {
        this.disk = disk;
    }

    public void write(CheckpointHead head, List<ImagePart> parts) {
        try (Disk.File file = disk.open(LedgerFiles.UNFINISHED_CHECKPOINT)) {
            file.truncate(0);
            long offset = 0;
            buffer.add(head);
            for (ImagePart part : parts) {
                if (buffer.size() >= WRITE_BYTES) {
                    offset = buffer.drainTo(file, offset);
                }
                buffer.add(part);
            }
            buffer.drainTo(file, offset);
            file.sync();
        }
        disk.rename(LedgerFiles.UNFINISHED_CHECKPOINT, LedgerFiles.checkpoint(head.getShard()));
    }

    public void delete(int shard) {
        String name = LedgerFiles.checkpoint(shard);
        if (disk.list().contains(name)) {
            disk.delete(name);
        }
    }
}
