package io.starling.cluster.ledger.table;

import io.starling.cluster.wire.LabelRecord;
import io.starling.cluster.wire.LabelRecord.Changes;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * When an object's marks, their drops and their fields last changed. The times are only as exact as {@link Losses} needs them,
 * so objects still share their sets, and a cluster that was never recovered stores none.
 */
final class ChangeTimes {
    final Names marks = new Names();
    final Names drops = new Names();

    /** Those that were set and those that were dropped. */
    final Names fields = new Names();

    static final class Names {
        private final Map<String, Long> times = new TreeMap<>();

        boolean isBefore(String name, long snapshot) {
            return times.getOrDefault(name, 0L) < snapshot;
        }

        void raise(Iterable<String> names, long snapshot) {
            if (snapshot != 0) {
                names.forEach(name -> times.merge(name, snapshot, Math::max));
            }
        }

        void retain(Set<String> names) {
            times.keySet().retainAll(names);
        }

        private void addTo(Map<Long, Changes.Builder> byTime, BiConsumer<Changes.Builder, String> list) {
            times.forEach((name, time) -> list.accept(byTime.computeIfAbsent(time, key -> Changes.newBuilder()), name));
        }
    }

    ChangeTimes(LabelRecord record) {
        for (Changes changes : record.getChangesList()) {
            marks.raise(changes.getMarksList(), changes.getSince());
            drops.raise(changes.getDropsList(), changes.getSince());
            fields.raise(changes.getFieldsList(), changes.getSince());
        }
    }

    void addTo(LabelRecord.Builder record) {
        Map<Long, Changes.Builder> byTime = new TreeMap<>();
        marks.addTo(byTime, Changes.Builder::addMarks);
        drops.addTo(byTime, Changes.Builder::addDrops);
        fields.addTo(byTime, Changes.Builder::addFields);
        byTime.forEach((time, changes) -> record.addChanges(changes.setSince(time)));
    }
}
