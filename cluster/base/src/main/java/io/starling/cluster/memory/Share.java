package io.starling.cluster.memory;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What one actor may keep of a node's limit: all that the others leave, and an even share whatever they keep. So an
 * actor that has taken more must give it up when another needs it. Only that actor's thread may use it.
 */
public final class Share {
    private final AtomicLongArray used;
    private final int actor;
    private final long whole;
    private long most;

    /** @param used what each actor keeps, the same array for all */
    public Share(AtomicLongArray used, int actor, long whole) {
        this.used = used;
        this.actor = actor;
        this.whole = whole;
        most = whole;
    }

    /** As of the last {@link #settle}. */
    public long most() {
        return most;
    }

    /** Tells the others what this actor keeps, and learns what they do. It is meant for once a turn. */
    public void settle(long own) {
        if (used.get(actor) != own) {
            used.set(actor, own);
        }
        long left = whole;
        for (int other = 0; other < used.length(); other++) {
            left -= other == actor ? 0 : used.get(other);
        }
        most = Math.max(left, whole / used.length());
    }
}
