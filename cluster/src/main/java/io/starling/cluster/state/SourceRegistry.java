package io.starling.cluster.state;

import io.starling.cluster.wire.SourceRecord;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** The sources that the Raft log knows, registered or retired. */
public final class SourceRegistry {
    private final Map<String, SourceRecord> records = new TreeMap<>();

    public SourceRegistry copy() {
        var copy = new SourceRegistry();
        copy.records.putAll(records);
        return copy;
    }

    public void apply(SourceRecord change) {
        if (change.getPhase() == SourceRecord.Phase.FORGOTTEN) {
            records.remove(change.getName());
        } else {
            records.merge(
                    change.getName(),
                    change,
                    (before, next) -> next.toBuilder()
                            .putAllBookmarks(before.getBookmarksMap())
                            .putAllBookmarks(next.getBookmarksMap())
                            .build());
        }
    }

    /** An unknown source is one that has been retired for ever. */
    public SourceRecord named(String name) {
        SourceRecord known = records.get(name);
        return known != null ? known : SourceRecord.newBuilder().setName(name).build();
    }

    /** In the order of their names. As changes, they make this registry from nothing. */
    public Collection<SourceRecord> all() {
        return records.values();
    }
}
