package io.starling.cluster.sim;

/** One direction of a node's link to the network. All its connections share it, first come first served. */
final class Nic {
    private final World world;
    private double nanosPerByte;
    private long busyUntilNanos;
    long bytes;

    Nic(World world) {
        this.world = world;
    }

    void capacity(double megabitsPerSecond) {
        nanosPerByte = 8_000 / megabitsPerSecond;
    }

    boolean isFinite() {
        return nanosPerByte > 0;
    }

    void pass(long count, Runnable then) {
        if (isFinite()) {
            busyUntilNanos = Math.max(busyUntilNanos, world.nanos()) + (long) ((double) count * nanosPerByte);
            world.after(busyUntilNanos - world.nanos(), then);
        } else {
            then.run();
        }
    }
}
