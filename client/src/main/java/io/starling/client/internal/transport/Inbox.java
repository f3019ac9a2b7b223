package io.starling.client.internal.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Takes things to a loop. The first goes at once. While they keep coming, the loop looks for them itself, and nobody has to wake it. */
public final class Inbox<T> {
    private final Loop loop;
    private final long gatherNanos;
    private final Consumer<T> taker;

    // Guarded by this.
    private List<T> waiting = new ArrayList<>();
    private boolean due;
    private boolean closed;

    public Inbox(Loop loop, long gatherNanos, Consumer<T> taker) {
        this.loop = loop;
        this.gatherNanos = gatherNanos;
        this.taker = taker;
    }

    /** Any thread may call. Returns false once it is closed. */
    public synchronized boolean add(T thing) {
        if (!closed) {
            waiting.add(thing);
            due = due || loop.execute(this::take);
        }
        return !closed;
    }

    /** Must be the loop's last task. It hands over what still waits. */
    public void close() {
        synchronized (this) {
            closed = true;
        }
        take();
    }

    private void take() {
        List<T> taken;
        synchronized (this) {
            taken = waiting;
            waiting = new ArrayList<>();
            due = !taken.isEmpty() && !closed && loop.schedule(gatherNanos, this::take);
        }
        taken.forEach(taker);
    }
}
