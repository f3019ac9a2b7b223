package io.starling.cluster.ledger.table;

import io.starling.cluster.feed.ShardWatcher;
import io.starling.model.ObjectState;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Takes marks off their objects when their time has come. It holds the earliest such time of each object. */
final class MarkExpiry {
    private static final int BYTES_PER_OBJECT = 64;

    private final TreeSet<Due> queue =
            new TreeSet<>(Comparator.comparingLong(Due::micros).thenComparingInt(Due::slot));

    private record Due(long micros, int slot) {}

    void onChange(int slot, LabelSet before, LabelSet after) {
        if (before.hasMarks()) {
            queue.remove(new Due(before.due(), slot));
        }
        if (after.hasMarks() && after.due() != ObjectState.NEVER) {
            queue.add(new Due(after.due(), slot));
        }
    }

    /** Returns whether any mark expired. */
    boolean expire(Table table, long snapshot, @Nullable ShardWatcher watcher) {
        boolean any = isDue(snapshot);
        while (isDue(snapshot)) {
            int slot = queue.first().slot; // New labels take it off the queue.
            table.relabel(slot, new LabelDraft(table.labels(slot)).at(snapshot).build(), snapshot, watcher);
        }
        return any;
    }

    long bytes() {
        return (long) queue.size() * BYTES_PER_OBJECT;
    }

    private boolean isDue(long micros) {
        return !queue.isEmpty() && queue.first().micros <= micros;
    }
}
