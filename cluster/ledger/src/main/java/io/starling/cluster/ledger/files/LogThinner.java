package io.starling.cluster.ledger.files;

import io.starling.cluster.env.Disk;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Takes needless facts out of a log that nobody writes, on a disk that may have no room for a whole segment. It works from a
 * segment's end: what is needed of the last records is synced in a new segment, and only then are they cut off. A replay
 * takes facts in any order and any number of times, so a crash loses nothing.
 */
public final class LogThinner {
    private static final int MOST_MOVED_BYTES = 2 << 20;

    private final Disk disk;
    private final Function<LogFact, Optional<LogFact>> neededOf;
    private long lastSegment;

    /** The function gives the part of a fact that must stay. */
    public LogThinner(Disk disk, Function<LogFact, Optional<LogFact>> neededOf) {
        this.disk = disk;
        this.neededOf = neededOf;
    }

    public void run() {
        List<Long> segments = disk.list().stream()
                .map(LedgerFiles::segmentNumber)
                .filter(number -> number >= 0)
                .toList();
        lastSegment = segments.stream().reduce(0L, Math::max);
        List<Long> wasteful = new ArrayList<>(segments);
        wasteful.removeIf(segment -> !cutTail(segment).wasteful);
        // One that found no room may find some once others have gone.
        while (wasteful.removeIf(this::thin)) {}
    }

    /** Where a segment's records begin, and where the last ends. */
    private static final class Layout {
        final LongArrayList bounds = LongArrayList.of(0);
        boolean wasteful;
    }

    /** No start reads what follows a torn record, or what an earlier segment has left in the file. */
    private Layout cutTail(long segment) {
        var layout = new Layout();
        StoredFiles.readSegment(disk, LedgerFiles.segment(segment), (bytes, offset) -> {
            long end = offset + Records.HEADER_BYTES + bytes.remaining();
            LogRecord record = LogRecord.parseFrom(bytes);
            if (record.getSegment() != segment) {
                return false;
            }
            layout.bounds.add(end);
            layout.wasteful |= bytesOf(needed(record)) < bytesOf(record.getFactsList());
            return !record.getLast();
        });
        cut(segment, layout.bounds.topLong());
        return layout;
    }

    /** Returns whether the segment has gone. */
    private boolean thin(long segment) {
        LongArrayList bounds = cutTail(segment).bounds;
        List<LogFact> moved = new ArrayList<>();
        long bytes = 0;
        for (int i = bounds.size() - 2; i >= 0; i--) {
            List<LogFact> facts = needed(StoredFiles.readLogRecord(disk, segment, bounds.getLong(i)));
            moved.addAll(0, facts);
            bytes += bytesOf(facts);
            if (i == 0 || bytes >= Math.min(MOST_MOVED_BYTES, disk.freeBytes() / 4)) {
                if (!moved.isEmpty() && !write(moved)) {
                    return false;
                }
                cut(segment, bounds.getLong(i));
                moved.clear();
                bytes = 0;
            }
        }
        return true;
    }

    private List<LogFact> needed(LogRecord record) {
        return record.getFactsList().stream()
                .flatMap(fact -> neededOf.apply(fact).stream())
                .toList();
    }

    private static long bytesOf(List<LogFact> facts) {
        return facts.stream().mapToLong(LogFact::getSerializedSize).sum();
    }

    /** Only trying tells whether they fit, since a file system may keep some room for privileged users. */
    private boolean write(List<LogFact> facts) {
        var record = LogRecord.newBuilder()
                .setFormat(DiskFormat.CURRENT)
                .setSegment(++lastSegment)
                .addAllFacts(facts)
                .setLast(true);
        try (Disk.File file = disk.open(LedgerFiles.segment(lastSegment))) {
            Records.append(file, 0, ByteBuffer.wrap(record.build().toByteArray()));
            file.sync();
            return true;
        } catch (UncheckedIOException noRoom) {
            disk.delete(LedgerFiles.segment(lastSegment));
            return false;
        }
    }

    private void cut(long segment, long bytes) {
        if (bytes == 0) {
            disk.delete(LedgerFiles.segment(segment));
            return;
        }
        try (Disk.File file = disk.open(LedgerFiles.segment(segment))) {
            file.truncate(bytes);
            file.sync();
        }
    }
}
