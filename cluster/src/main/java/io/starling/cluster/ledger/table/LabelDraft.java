package io.starling.cluster.ledger.table;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Filter;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.wire.LabelRecord;
import io.starling.cluster.wire.LabelRecord.Drops;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** A {@link LabelSet} taken apart, to be read or changed. */
final class LabelDraft {
    /** Each with the first snapshot that lacks it, or {@link ObjectState#NEVER}. */
    final Map<String, Long> marks = new TreeMap<>();

    private final TreeSet<String> dropped;
    private Collection<String> tags;
    private Drops drops;
    private long keptFrom;

    LabelDraft(LabelSet set) {
        LabelRecord record;
        try {
            record = LabelRecord.parseFrom(set.encoded());
        } catch (InvalidProtocolBufferException e) {
            throw new Malformed("a set of labels cannot be read", e);
        }
        tags = record.getTagsList();
        for (int i = 0; i < record.getMarksCount(); i++) {
            marks.put(
                    record.getMarks(i),
                    i < record.getMarkExpiresCount() ? record.getMarkExpires(i) : ObjectState.NEVER);
        }
        dropped = new TreeSet<>(record.getDroppedList());
        drops = record.getDrops();
        keptFrom = record.getKeptFrom();
    }

    LabelSet build() {
        var record = LabelRecord.newBuilder()
                .addAllTags(tags)
                .addAllMarks(marks.keySet())
                .addAllDropped(dropped)
                .setDrops(drops)
                .setKeptFrom(keptFrom);
        if (marks.values().stream().anyMatch(expires -> expires != ObjectState.NEVER)) {
            record.addAllMarkExpires(marks.values());
        }
        return LabelSet.of(record.build().toByteString());
    }

    void setTags(List<String> given) {
        tags = new TreeSet<>(given);
    }

    /** The id will not count as gone before this snapshot. 0 leaves that to its record. */
    void keepFrom(long snapshot) {
        keptFrom = snapshot;
    }

    boolean matches(Filter filter) {
        return filter.getAllList().stream().allMatch(this::has)
                && (filter.getAnyCount() == 0 || filter.getAnyList().stream().anyMatch(this::has))
                && filter.getNoneList().stream().noneMatch(this::has);
    }

    /** Takes out the marks that this snapshot lacks. */
    LabelDraft at(long snapshot) {
        marks.values().removeIf(expires -> expires <= snapshot);
        return this;
    }

    /** No restore may add these marks any more. */
    void noteDrops(List<String> names) {
        if (drops == Drops.LISTED && dropped.addAll(names) && dropped.size() > Limits.TAGS) {
            dropped.clear();
            drops = Drops.UNKNOWN;
        }
    }

    /** Adds a backup's marks, but for those that were dropped. Returns false, and adds none, if it cannot. */
    boolean addMarksOf(StoredObject stored, long snapshot) {
        Map<String, Long> missing = new TreeMap<>();
        for (String mark : stored.getMarksList()) {
            long expires = stored.getMarkExpiresOrDefault(mark, ObjectState.NEVER);
            if (expires > snapshot && drops != Drops.ALL && !dropped.contains(mark) && !marks.containsKey(mark)) {
                missing.put(mark, expires);
            }
        }
        if (!missing.isEmpty() && (drops == Drops.UNKNOWN || marks.size() + missing.size() > Limits.TAGS)) {
            return false;
        }
        marks.putAll(missing);
        return true;
    }

    StoredObject addTo(StoredObject.Builder stored) {
        marks.forEach((mark, expires) -> {
            stored.addMarks(mark);
            if (expires != ObjectState.NEVER) {
                stored.putMarkExpires(mark, expires);
            }
        });
        return stored.addAllTags(tags).build();
    }

    private boolean has(String label) {
        return marks.containsKey(label) || tags.contains(label);
    }
}
