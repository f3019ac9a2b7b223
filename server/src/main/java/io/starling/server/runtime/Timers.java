package io.starling.server.runtime;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** One actor's scheduled tasks. They belong to no thread, so they move with the actor. */
final class Timers {
    static final long NEVER = Long.MAX_VALUE;

    private final PriorityQueue<Entry> entries = new PriorityQueue<>();
    private long added;

    private record Entry(long dueNanos, long order, Runnable task) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return Long.signum(dueNanos != other.dueNanos ? dueNanos - other.dueNanos : order - other.order);
        }
    }

    void add(long dueNanos, Runnable task) {
        entries.add(new Entry(dueNanos, added++, task));
    }

    void remove(Runnable task) {
        entries.removeIf(entry -> entry.task.equals(task));
    }

    /** Until the first is due. It is not positive if one is, and {@link #NEVER} if there is none. */
    long delayNanos(long nowNanos) {
        Entry first = entries.peek();
        return first == null ? NEVER : first.dueNanos - nowNanos;
    }

    @Nullable
    Runnable takeDue(long nowNanos) {
        return delayNanos(nowNanos) <= 0 ? entries.remove().task : null;
    }
}
