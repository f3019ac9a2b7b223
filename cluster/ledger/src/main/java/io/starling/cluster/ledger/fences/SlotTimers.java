package io.starling.cluster.ledger.fences;

import io.starling.model.ObjectState;
import java.util.Arrays;

/** At most one time for each slot, in a binary heap by time and then by slot. */
public final class SlotTimers {
    private static final int LEAST_ENTRIES = 16;
    /** If over one slot in so many is due, a pass over all is quicker than drawing them from the heap. */
    private static final int DRAWN_PARTS = 16;

    private long[] times = {};
    private int[] slots = {};
    private int size;
    /** For each slot, its place in the heap plus one, or 0. */
    private int[] places = {};

    /** {@link ObjectState#NEVER} takes the slot's timer away. */
    public void set(int slot, long due) {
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

    public boolean isEmpty() {
        return size == 0;
    }

    /** Or {@link ObjectState#NEVER}. */
    public long firstTime() {
        return size == 0 ? ObjectState.NEVER : times[0];
    }

    int firstSlot() {
        return slots[0];
    }

    public int countDue(long now) {
        return countDue(0, now);
    }

    public long bytes() {
        return (long) times.length * (Long.BYTES + Integer.BYTES) + (long) places.length * Integer.BYTES;
    }

    public void freeIfEmpty() {
        if (size == 0) {
            times = new long[0];
            slots = new int[0];
            places = new int[0];
        }
    }

    private int countDue(int place, long now) {
        return place >= size || times[place] > now
                ? 0
                : 1 + countDue(2 * place + 1, now) + countDue(2 * place + 2, now);
    }

    /** In the order of the slots, which is that of their records in memory. */
    public int[] takeDue(long now) {
        int[] due = new int[countDue(now)];
        if (due.length < places.length / DRAWN_PARTS) {
            for (int i = 0; i < due.length; i++) {
                due[i] = slots[0];
                set(slots[0], ObjectState.NEVER);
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
        for (; place > 0 && !isBefore((place - 1) / 2, slot, time); place = (place - 1) / 2) {
            put(place, slots[(place - 1) / 2], times[(place - 1) / 2]);
        }
        for (int child = 2 * place + 1; child < size; child = 2 * place + 1) {
            child += child + 1 < size && isBefore(child + 1, slots[child], times[child]) ? 1 : 0;
            if (!isBefore(child, slot, time)) {
                break;
            }
            put(place, slots[child], times[child]);
            place = child;
        }
        put(place, slot, time);
    }

    private boolean isBefore(int place, int slot, long time) {
        return times[place] < time || (times[place] == time && slots[place] < slot);
    }

    private void put(int place, int slot, long time) {
        times[place] = time;
        slots[place] = slot;
        places[slot] = place + 1;
    }
}
