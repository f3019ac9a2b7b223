package io.starling.index.store;

/** What one region's covers and grids take of the {@link Room}. It charges in steps, since other threads do so too. */
public final class Allowance implements Room {
    private static final long STEP_BYTES = 16 << 10;

    private final Room room;
    private long chargedBytes;
    private long pendingBytes;

    public Allowance(Room room) {
        this.room = room;
    }

    @Override
    public long limitBytes() {
        return room.limitBytes();
    }

    @Override
    public long spareBytes(boolean large) {
        return room.spareBytes(large) - pendingBytes;
    }

    @Override
    public void charge(long bytes) {
        pendingBytes += bytes;
        if (Math.abs(pendingBytes) > STEP_BYTES) {
            room.charge(pendingBytes);
            chargedBytes += pendingBytes;
            pendingBytes = 0;
        }
    }

    public void giveBackAll() {
        room.charge(-chargedBytes);
        chargedBytes = 0;
        pendingBytes = 0;
    }
}
