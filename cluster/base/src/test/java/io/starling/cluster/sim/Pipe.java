package io.starling.cluster.sim;

/** A disk, or one direction of a node's link. All its users share it, first come first served. */
final class Pipe {
    private final World world;
    private double nanosPerByte;
    private long busyUntilNanos;
    long bytes;

    Pipe(World world) {
        this.world = world;
    }

    void capacity(double megabitsPerSecond) {
        nanosPerByte = 8_000 / megabitsPerSecond;
    }

    boolean isFinite() {
        return nanosPerByte > 0;
    }

    long bytesIn(long nanos) {
        return (long) Math.ceil((double) nanos / nanosPerByte);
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
