package io.starling.cluster.ledger.events;

import io.starling.cluster.env.Disk;
import io.starling.cluster.ledger.fences.Spill;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.model.Invariant;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** Turns one step's events into a {@link PieceFile}, on the thread that takes the step. */
final class DiskSpill implements Spill {
    // For the node's other files, which go on growing meanwhile.
    private static final long KEPT_FREE_BYTES = 32 << 20;
    private static final int KEPT_FREE_PARTS = 32;

    private final Disk disk;
    private final String aside;
    private final String kept;
    private final String finalName;
    private final Pieces pieces;
    private final EventRecord.Builder unwritten = EventRecord.newBuilder();
    private int unwrittenBytes;
    private long size;

    DiskSpill(Disk disk, int shard, EventRecord head) {
        this.disk = disk;
        aside = PieceFile.UNFINISHED + shard + "-aside";
        kept = PieceFile.UNFINISHED + shard + "-kept";
        finalName = PieceFile.nameOf(shard, head);
        pieces = new Pieces(head.toBuilder().setFormat(DiskFormat.CURRENT).build(), this::append);
    }

    @Override
    public void putAside(EventRun run) {
        for (EventRecord part : Pieces.of(EventRecord.newBuilder().addRuns(run).build())) {
            unwritten.addRuns(part.getRuns(0).toBuilder().clearSkipped().clearContinued());
            unwrittenBytes += part.getSerializedSize();
            if (unwrittenBytes >= Pieces.BYTES) {
                write();
            }
        }
    }

    private void append(EventRecord piece) {
        demandRoom(piece.getSerializedSize());
        PieceFile.append(disk, kept, piece);
    }

    /** A step can neither pause nor go back. So without room the node stops, and leaves the disk as the step found it. */
    private void demandRoom(long bytes) {
        if (disk.freeBytes() - bytes < Math.min(KEPT_FREE_BYTES, disk.capacityBytes() / KEPT_FREE_PARTS)) {
            List.of(aside, kept).forEach(disk::delete);
            throw new IllegalStateException(
                    "The fence events of one step need more than the " + (disk.freeBytes() >> 20)
                            + " MB that this node's disk has free. No write is lost. Free some room, and start the node again.");
        }
    }

    private void write() {
        demandRoom(unwrittenBytes);
        try (Disk.File open = disk.open(aside)) {
            size = Records.append(open, size, ByteBuffer.wrap(unwritten.build().toByteArray()));
        }
        unwritten.clear();
        unwrittenBytes = 0;
    }

    @Override
    public void forEach(Consumer<EventRun> reader) {
        write();
        try (Disk.File open = disk.open(aside)) {
            for (var records = new Records.Reader(open, 0); records.offset() < size; ) {
                ByteBuffer bytes = records.next();
                Invariant.check(
                        bytes != null, "The file %s is damaged at byte %d. Check the disk.", aside, records.offset());
                EventFile.parse(bytes).getRunsList().forEach(reader);
            }
        }
    }

    @Override
    public void keep(EventRun run) {
        pieces.add(run);
    }

    @Override
    public void end() {
        pieces.end();
        disk.delete(aside);
        PieceFile.finish(disk, kept, finalName);
    }
}
