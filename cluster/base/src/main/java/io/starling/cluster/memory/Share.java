package io.starling.cluster.memory;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What one actor may keep of a node's limit: all that the others leave, and an even share whatever they keep. So an
 * actor that has taken more must give it up when another needs it. Only that actor's thread may use it.
 */
public final class Share {
    private final AtomicLongArray usedBytes;
    private final int actor;
    private final long wholeBytes;
    private long mostBytes;

    /** @param usedBytes what each actor keeps, the same array for all */
    public Share(AtomicLongArray usedBytes, int actor, long wholeBytes) {
        this.usedBytes = usedBytes;
        this.actor = actor;
        this.wholeBytes = wholeBytes;
        mostBytes = wholeBytes;
    }

    /** As of the last {@link #settle}. */
    public long mostBytes() {
        return mostBytes;
    }

    /** Tells the others what this actor keeps, and learns what they do. It is meant for once a turn. */
    public void settle(long ownBytes) {
        if (usedBytes.get(actor) != ownBytes) {
            usedBytes.set(actor, ownBytes);
        }
        long leftBytes = wholeBytes;
        for (int other = 0; other < usedBytes.length(); other++) {
            leftBytes -= other == actor ? 0 : usedBytes.get(other);
        }
        mostBytes = Math.max(leftBytes, wholeBytes / usedBytes.length());
    }
}
