package io.starling.index.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;

/** Small numbers, each with a time, which come out in the order of those. */
public final class Deadlines {
    public static final long NEVER = Long.MAX_VALUE;

    /** About what each takes. */
    public static final int BYTES = 64;

    /** It counts only while it is the one in the map. */
    private record Entry(long due, int key) {}

    private static final Comparator<Entry> ORDER = Comparator.comparingLong(Entry::due);

    private final Int2ObjectOpenHashMap<Entry> byKey = new Int2ObjectOpenHashMap<>(0);
    private PriorityQueue<Entry> queue = new PriorityQueue<>(1, ORDER);

    public int size() {
        return byKey.size();
    }

    public boolean has(int key) {
        return byKey.containsKey(key);
    }

    /** Adds the key, or brings its time forward. A time that has moved back is found when the earlier one comes. */
    public void setBy(int key, long due) {
        Entry known = byKey.get(key);
        if (known == null || due < known.due) {
            var entry = new Entry(due, key);
            byKey.put(key, entry);
            queue.add(entry);
            dropVoidEntries();
        }
    }

    public void remove(int key) {
        byKey.remove(key);
        dropVoidEntries();
    }

    /** No time is earlier. */
    public long first() {
        return queue.isEmpty() ? NEVER : queue.element().due;
    }

    /** Takes out those that are due by then. The action may add them again, for later. */
    public void takeDue(long time, IntConsumer action) {
        while (first() <= time) {
            Entry entry = queue.remove();
            if (byKey.remove(entry.key, entry)) {
                action.accept(entry.key);
            }
        }
    }

    private void dropVoidEntries() {
        if (queue.size() > 2 * byKey.size() + 8) {
            queue = new PriorityQueue<>(1 + byKey.size(), ORDER);
            queue.addAll(byKey.values());
        }
    }
}
