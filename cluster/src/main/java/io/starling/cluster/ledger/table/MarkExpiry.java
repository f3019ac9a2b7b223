package io.starling.cluster.ledger.table;

import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.fences.SlotTimers;
import io.starling.cluster.ledger.fences.Traits;
import io.starling.model.ObjectState;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Takes marks off their objects when their time has come. Each object has a timer for its earliest such time. */
final class MarkExpiry {
    private final SlotTimers timers = new SlotTimers();

    /** For each group of slots, no mark has expired after this snapshot. Copies may differ in it, and it is not stored. */
    private final long[] lastExpiries = new long[64];

    private record Successor(int number, long due) {}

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
            lastExpiries[slot % lastExpiries.length] = snapshot;
            Traits traits = table.fences.beforeRelabel(slot);
            int before = table.labelsNumber(slot);
            Successor known = successors.get(before);
            if (known == null) {
                LabelSet after = table.labelSets.get(before).at(now);
                table.relabel(slot, after, snapshot, watcher);
                successors.put(before, new Successor(table.labelsNumber(slot), after.due()));
            } else {
                table.replaceLabels(slot, table.labelSets.holdAgain(known.number), known.due);
                table.tellLabels(slot, snapshot, watcher);
            }
            table.fences.afterRelabel(slot, traits);
        }
        timers.freeIfEmpty();
        return true;
    }

    /** An image does not tell what has expired before it. */
    void onLoaded(long snapshot) {
        Arrays.fill(lastExpiries, snapshot);
    }

    boolean mayHaveExpiredSince(int found, long snapshot) {
        return found == IdIndex.ABSENT
                ? Arrays.stream(lastExpiries).anyMatch(last -> last >= snapshot)
                : lastExpiries[found % lastExpiries.length] >= snapshot;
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
