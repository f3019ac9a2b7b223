package io.starling.cluster.ledger.events;

import io.starling.cluster.env.Disk;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.model.SpacePrefix;
import java.util.List;

/** Copies files that follow each other into an unfinished one, without one space's events. It runs on the lane. */
final class ThinnedFile {
    final EventFile file;
    final SpaceTally tally = new SpaceTally();

    private final List<EventFile> sources;
    private final int space;
    private final EventRecord.Builder unwritten = EventRecord.newBuilder();
    private long unwrittenBytes;

    ThinnedFile(List<EventFile> sources, int space) {
        this.sources = sources;
        this.space = space;
        file = EventFile.unfinished(sources.get(0).shard, sources.get(0).after, "thinned-");
    }

    /** Takes where each source ends. Returns false if one breaks off. */
    boolean write(Disk disk, List<Long> ends) {
        for (int i = 0; i < sources.size(); i++) {
            if (!sources.get(i).readAll(disk, ends.get(i), record -> add(disk, record))) {
                return false;
            }
        }
        flush(disk);
        return true;
    }

    /** Small remainders share a record. A file's first record may begin before that file. */
    private void add(Disk disk, EventRecord record) {
        long reached = Math.max(file.through, unwritten.getThrough());
        var kept = EventRecord.newBuilder();
        record.getThinnedMap().forEach(this::noteThinned);
        for (EventRun run : record.getRunsList()) {
            if (SpacePrefix.spaceOf(run.getChannel()) == space) {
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
