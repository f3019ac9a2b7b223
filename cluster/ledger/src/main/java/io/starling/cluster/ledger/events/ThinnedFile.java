package io.starling.cluster.ledger.events;

import io.starling.cluster.env.Disk;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.model.SpacePrefix;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Copies files that follow each other into an unfinished one, without some spaces' events. It runs on the lane. */
final class ThinnedFile {
    /** A file up to this snapshot, and the spaces that lose their events in it. */
    record Source(EventFile file, long end, Set<Integer> losers) {}

    final List<Source> sources;
    final EventFile file;
    final SpaceTally tally = new SpaceTally();

    private final EventRecord.Builder unwritten = EventRecord.newBuilder();
    private long unwrittenBytes;

    ThinnedFile(List<Source> sources) {
        this.sources = sources;
        EventFile first = sources.get(0).file;
        file = EventFile.unfinished(first.shard, first.after, "thinned-");
    }

    /** Whether the log still has all sources as they were. Only the actor may ask. */
    boolean isCurrentIn(EventLog log) {
        Set<EventFile> closed = log.closedFiles().collect(Collectors.toSet());
        return sources.stream().allMatch(source -> source.file.through == source.end && closed.contains(source.file));
    }

    /** Returns false if a source breaks off. */
    boolean write(Disk disk) {
        for (Source source : sources) {
            if (!source.file.readAll(disk, source.end, record -> add(disk, record, source.losers))) {
                return false;
            }
        }
        flush(disk);
        return true;
    }

    /** Small remainders share a record. A file's first record may begin before that file. */
    private void add(Disk disk, EventRecord record, Set<Integer> losers) {
        long reached = Math.max(file.through, unwritten.getThrough());
        var kept = EventRecord.newBuilder();
        record.getThinnedMap().forEach(this::noteThinned);
        for (EventRun run : record.getRunsList()) {
            int space = SpacePrefix.spaceOf(run.getChannel());
            if (losers.contains(space)) {
                noteThinned(space, run.getSnapshot());
            } else if (run.getSnapshot() > reached) {
                kept.addRuns(run);
                unwrittenBytes += run.getSerializedSize();
            }
        }
        Pieces.join(unwritten.setFormat(record.getFormat()), kept.build());
        if (!record.getMore()) {
            unwritten.setThrough(record.getThrough());
            if (unwrittenBytes >= EventLog.RECORD_BYTES) {
                flush(disk);
            }
        }
    }

    private void noteThinned(int thinnedSpace, long last) {
        unwritten.putThinned(thinnedSpace, Math.max(last, unwritten.getThinnedOrDefault(thinnedSpace, 0)));
    }

    private void flush(Disk disk) {
        if (unwritten.getThrough() != 0) {
            EventRecord record = unwritten.setAfter(file.through).build();
            file.appendCopy(disk, record);
            tally.add(record);
            unwritten.clear();
            unwrittenBytes = 0;
        }
    }
}
