package io.starling.index;

import io.starling.index.store.Room;

/** A room for one region, which notes the most that it was charged. */
public final class SmallRoom implements Room {
    long usedBytes;
    long mostUsedBytes;

    private final long limitBytes;

    public SmallRoom(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    @Override
    public long limitBytes() {
        return limitBytes;
    }

    @Override
    public long spareBytes(boolean large) {
        return (large ? limitBytes / 2 : limitBytes) - usedBytes;
    }

    @Override
    public void charge(long bytes) {
        usedBytes += bytes;
        mostUsedBytes = Math.max(mostUsedBytes, usedBytes);
    }
}
