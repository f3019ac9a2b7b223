package io.starling.cluster.ledger.table;

import io.starling.cluster.feed.ShardWatcher;
import io.starling.model.ObjectState;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Takes marks off their objects when their time has come. It is a binary heap of each object's earliest such time. */
final class MarkExpiry {
    private static final int LEAST_ENTRIES = 16;

    /** If over one slot in so many is due, a pass over all is quicker than drawing them from the heap. */
    private static final int DRAWN_PARTS = 16;

    private long[] times = {};
    private int[] slots = {};
    private int size;

    /** For each slot, its place in the heap plus one, or 0. */
    private int[] places = {};

    private record Successor(int number, long due) {}

    /** Takes when the slot's first mark expires now, or {@link ObjectState#NEVER}. */
    void onChange(int slot, long due) {
        int place = slot < places.length ? places[slot] - 1 : -1;
        if (place < 0 && due != ObjectState.NEVER) {
            makeRoom(slot);
            sift(size++, slot, due);
        } else if (place >= 0 && due != ObjectState.NEVER) {
            sift(place, slot, due);
        } else if (place >= 0) {
            places[slot] = 0;
            if (place < --size) {
                sift(place, slots[size], times[size]);
            }
        }
    }

    /** Returns whether any mark expired. */
    boolean expire(Table table, long snapshot, @Nullable ShardWatcher watcher) {
        long now = table.markClock.timeAt(snapshot);
        if (size == 0 || times[0] > now) {
            return false;
        }
        // Marks that expire together were often added together, and then share their sets.
        var successors = new Int2ObjectOpenHashMap<Successor>();
        for (int slot : takeDue(now)) {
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
        }
        if (size == 0) {
            times = new long[0];
            slots = new int[0];
            places = new int[0];
        }
        return true;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** How many objects lose a mark by this time of the {@link MarkClock}. */
    int countDue(long now) {
        return countDue(0, now);
    }

    long bytes() {
        return (long) times.length * (Long.BYTES + Integer.BYTES) + (long) places.length * Integer.BYTES;
    }

    private int countDue(int place, long now) {
        return place >= size || times[place] > now
                ? 0
                : 1 + countDue(2 * place + 1, now) + countDue(2 * place + 2, now);
    }

    /** In the order of the slots, which is that of their records in memory. */
    private int[] takeDue(long now) {
        int[] due = new int[countDue(now)];
        if (due.length < places.length / DRAWN_PARTS) {
            for (int i = 0; i < due.length; i++) {
                due[i] = slots[0];
                onChange(slots[0], ObjectState.NEVER);
            }
            Arrays.sort(due);
            return due;
        }
        long[] earlierTimes = times;
        times = new long[size - due.length];
        slots = new int[times.length];
        size = 0;
        for (int slot = 0, found = 0; slot < places.length; slot++) {
            long time = places[slot] == 0 ? ObjectState.NEVER : earlierTimes[places[slot] - 1];
            places[slot] = 0;
            if (time <= now) {
                due[found++] = slot;
            } else if (time != ObjectState.NEVER) {
                sift(size++, slot, time);
            }
        }
        return due;
    }

    private void makeRoom(int slot) {
        if (size == times.length) {
            times = Arrays.copyOf(times, LEAST_ENTRIES + size + size / 2);
            slots = Arrays.copyOf(slots, times.length);
        }
        if (slot >= places.length) {
            places = Arrays.copyOf(places, LEAST_ENTRIES + slot + slot / 2);
        }
    }

    /** Puts the slot into the heap, whose given place is vacant. */
    private void sift(int vacant, int slot, long time) {
        int place = vacant;
        for (; place > 0 && times[(place - 1) / 2] > time; place = (place - 1) / 2) {
            put(place, slots[(place - 1) / 2], times[(place - 1) / 2]);
        }
        for (int child = 2 * place + 1; child < size; child = 2 * place + 1) {
            child += child + 1 < size && times[child + 1] < times[child] ? 1 : 0;
            if (times[child] >= time) {
                break;
            }
            put(place, slots[child], times[child]);
            place = child;
        }
        put(place, slot, time);
    }

    private void put(int place, int slot, long time) {
        times[place] = time;
        slots[place] = slot;
        places[slot] = place + 1;
    }
}
