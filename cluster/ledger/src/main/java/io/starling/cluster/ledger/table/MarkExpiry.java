package io.starling.cluster.ledger.table;

import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.fences.SlotTimers;
import io.starling.cluster.ledger.fences.Traits;
import io.starling.model.ObjectState;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Takes marks off their objects when their time has come. Each object has a timer for its earliest such time. */
final class MarkExpiry {
    private final SlotTimers timers = new SlotTimers();

    final RecentExpiries recent = new RecentExpiries();

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Successor(int number, long due, long[] expired) {}

    /** Takes when the slot's first mark expires now, or {@link ObjectState#NEVER}. */
    void onChange(int slot, long due) {
        timers.set(slot, due);
    }

    /** Returns whether any mark expired. */
    boolean expire(Table table, long snapshot, @Nullable ShardWatcher watcher) {
        long now = table.markClock.timeAt(snapshot);
        if (timers.firstTime() > now) {
            return false;
        }
        // Marks that expire together were often added together, and then share their sets.
        var successors = new Int2ObjectOpenHashMap<Successor>();
        for (int slot : timers.takeDue(now)) {
            Traits traits = table.fences.beforeRelabel(slot);
            int before = table.labelsNumber(slot);
            Successor known = successors.get(before);
            if (known == null) {
                LabelSet after = table.labelSets.get(before).at(now);
                long[] expired = table.labelSets.get(before).expiredAt(now);
                table.relabel(slot, after, snapshot, watcher);
                known = new Successor(table.labelsNumber(slot), after.due(), expired);
                successors.put(before, known);
            } else {
                table.replaceLabels(slot, table.labelSets.holdAgain(known.number), known.due);
                table.tellLabels(slot, snapshot, watcher);
            }
            recent.add(slot, known.expired, snapshot);
            table.fences.afterRelabel(slot, traits);
        }
        timers.freeIfEmpty();
        return true;
    }

    boolean isEmpty() {
        return timers.isEmpty();
    }

    /** How many objects lose a mark by this time of the {@link MarkClock}. */
    int countDue(long now) {
        return timers.countDue(now);
    }

    long bytes() {
        return timers.bytes();
    }
}
