package io.starling.cluster.ledger.events;

import io.starling.cluster.env.Disk;
import io.starling.cluster.ledger.fences.Spill;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Reads and writes an {@link EventFile} that holds the {@link Pieces} of one record. It belongs to one thread. */
final class PieceFile {
    static final String SUFFIX = ".pieces";

    /** A start deletes the files whose names begin so. */
    static final String UNFINISHED = "unfinished-events-";

    /** The pieces that have been read so far. */
    private final List<Start> starts = new ArrayList<>();

    private record Start(long offset, EventRun run) {}

    /** A reader that can do without the first pieces. */
    interface Seeker extends Predicate<EventRecord> {
        /** Takes the piece's number, and its first run without the events. */
        boolean mayStartAt(int piece, EventRun run);
    }

    /** Hands the reader the pieces for as long as it returns true. Returns false if the file breaks off before that. */
    boolean read(Disk disk, String name, Predicate<EventRecord> reader) {
        int number = Math.max(0, starts.size() - 1);
        while (number > 0 && !(reader instanceof Seeker seeker && seeker.mayStartAt(number, starts.get(number).run))) {
            number--;
        }
        try (Disk.File open = disk.open(name)) {
            for (var records = new Records.Reader(open, number == 0 ? 0 : starts.get(number).offset); ; number++) {
                long offset = records.offset();
                EventRecord piece = EventFile.parse(records.next());
                if (piece.getRunsCount() == 0 || piece.getPiece() != number) {
                    return false;
                } else if (number == starts.size()) {
                    starts.add(new Start(
                            offset, piece.getRuns(0).toBuilder().clearEvents().build()));
                }
                if (!reader.test(piece) || !piece.getMore()) {
                    return true;
                }
            }
        }
    }

    /** Adds a piece to an unfinished file. The first starts it anew. */
    static void append(Disk disk, String name, EventRecord piece) {
        try (Disk.File open = disk.open(name)) {
            if (piece.getPiece() == 0) {
                open.truncate(0);
            }
            Records.append(open, open.size(), ByteBuffer.wrap(piece.toByteArray()));
        }
    }

    /** Makes a file with all pieces durable under its final name. */
    static List<EventFile> finish(Disk disk, String name, String finalName) {
        try (Disk.File open = disk.open(name)) {
            open.sync();
        }
        disk.rename(name, finalName);
        return EventFile.recover(disk, finalName);
    }

    /** The same for a peer's pieces, which become one record again if that is small enough. It is empty after damage. */
    static List<EventFile> finishFetched(Disk disk, String name, int shard, EventRecord last) {
        if (last.getPiece() > Spill.MOST_RECORD_BYTES / Pieces.BYTES) {
            return finish(disk, name, nameOf(shard, last));
        }
        EventRecord.Builder whole = last.toBuilder().clearRuns().clearPiece();
        boolean intact = new PieceFile().read(disk, name, piece -> {
            Pieces.join(whole, piece);
            return true;
        });
        if (!intact) {
            return List.of();
        }
        append(disk, name, whole.build());
        return finish(disk, name, EventFile.closedName(shard, last.getAfter(), last.getThrough()));
    }

    static String nameOf(int shard, EventRecord head) {
        return EventFile.closedName(shard, head.getAfter(), head.getThrough()) + SUFFIX;
    }
}
