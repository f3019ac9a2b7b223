package io.starling.cluster.ledger.events;

import com.google.common.collect.Range;
import io.starling.cluster.env.Disk;
import java.util.List;

/** Reads a file of events as a start would, which may rename it. */
public final class SyncedEvents {
    private SyncedEvents() {}

    /** The snapshots whose events it has. */
    public static List<Range<Long>> of(Disk disk, String name) {
        return EventFile.recover(disk, name).stream()
                .map(file -> Range.openClosed(file.after, file.through))
                .toList();
    }
}
