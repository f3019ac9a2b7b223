package io.starling.cluster.ledger.events;

import io.starling.cluster.env.Disk;
import io.starling.cluster.wire.EventRecord;
import io.starling.model.SpacePrefix;
import java.util.Map;
import java.util.TreeMap;

/** What one {@link EventFile} has of each space. */
final class SpaceTally {
    final Map<Integer, Long> bytes = new TreeMap<>();

    /** As in {@link EventRecord}. */
    final Map<Integer, Long> thinned = new TreeMap<>();

    /** A damaged file counts as empty, and so is left to its repair. */
    static SpaceTally of(Disk disk, EventFile file, long end) {
        var tally = new SpaceTally();
        return file.readAll(disk, end, tally::add) ? tally : new SpaceTally();
    }

    void add(EventRecord record) {
        record.getRunsList()
                .forEach(run ->
                        bytes.merge(SpacePrefix.spaceOf(run.getChannel()), (long) run.getSerializedSize(), Long::sum));
        record.getThinnedMap().forEach((space, last) -> thinned.merge(space, last, Math::max));
    }
}
