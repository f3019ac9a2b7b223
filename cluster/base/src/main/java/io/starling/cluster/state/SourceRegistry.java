package io.starling.cluster.state;

import io.starling.cluster.wire.RegisteredSources;
import io.starling.cluster.wire.SourceRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The sources that the Raft log knows, registered or retired. */
public final class SourceRegistry {
    private final Map<String, SourceRecord> records = new TreeMap<>();

    /** No forgotten source had changed after this snapshot. */
    private long floor;

    public SourceRegistry copy() {
        var copy = new SourceRegistry();
        copy.records.putAll(records);
        copy.floor = floor;
        return copy;
    }

    public void apply(SourceRecord change) {
        if (change.getPhase() == SourceRecord.Phase.FORGOTTEN) {
            records.remove(change.getName());
            floor = Math.max(floor, change.getSince());
        } else {
            records.merge(
                    change.getName(),
                    change,
                    (before, next) -> next.toBuilder()
                            .putAllBookmarks(before.getBookmarksMap())
                            .putAllBookmarks(next.getBookmarksMap())
                            .putAllBookmarksSeen(before.getBookmarksSeenMap())
                            .putAllBookmarksSeen(next.getBookmarksSeenMap())
                            .build());
        }
    }

    /** Retires all others. Each keeps its bookmarks. */
    public void registerOnly(RegisteredSources told) {
        records.replaceAll((name, each) -> each.toBuilder()
                .setPhase(SourceRecord.Phase.RETIRED)
                .clearParts()
                .build());
        for (SourceRecord each : told.getSourcesList()) {
            apply(each.toBuilder()
                    .setPhase(SourceRecord.Phase.REGISTERED)
                    .setSince(told.getSnapshot())
                    .build());
        }
    }

    /** An unknown source is retired, and may be the one that was forgotten last. */
    public SourceRecord named(String name) {
        SourceRecord known = records.get(name);
        return known != null
                ? known
                : SourceRecord.newBuilder()
                        .setName(name)
                        .setSince(floor)
                        .setFloor(floor)
                        .build();
    }

    /** In the order of their names. */
    public Collection<SourceRecord> all() {
        return records.values();
    }

    /** The changes that make this registry from nothing. */
    public List<SourceRecord> whole() {
        List<SourceRecord> changes = new ArrayList<>(all());
        if (floor != 0) {
            changes.add(SourceRecord.newBuilder()
                    .setPhase(SourceRecord.Phase.FORGOTTEN)
                    .setSince(floor)
                    .build());
        }
        return changes;
    }
}
