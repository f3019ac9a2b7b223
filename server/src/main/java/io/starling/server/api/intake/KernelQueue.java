package io.starling.server.api.intake;

/** When a socket's queue in the kernel was last known to be empty. Only its loop may call. */
final class KernelQueue {
    private final Loop loop;
    private long emptyNanos;
    private long touchedTurn;
    private boolean keptEmpty;

    /** @param emptyNanos a time before which nothing can have arrived */
    KernelQueue(Loop loop, long emptyNanos) {
        this.loop = loop;
        this.emptyNanos = emptyNanos;
        touchedTurn = loop.turn();
    }

    /** The earliest at which what is read next may have arrived. */
    long emptyNanos() {
        return keptEmpty ? Math.max(emptyNanos, loop.polledNanos()) : emptyNanos;
    }

    /** Whether the loop's polls speak for it. If not, its owner is a {@link Backlog}. */
    boolean isKeptEmpty() {
        return keptEmpty;
    }

    /** From now on the polls say nothing, until one that began after this call has passed it by. */
    void doubt() {
        emptyNanos = emptyNanos();
        keptEmpty = false;
        touchedTurn = loop.turn();
    }

    /** A read that began at this time took all that there was. */
    void onEmptied(long readNanos, boolean polled) {
        emptyNanos = readNanos;
        keptEmpty = polled;
    }

    /** A poll has looked at the socket. Had it held anything, it would have been read in this turn. */
    void onPolled() {
        keptEmpty |= touchedTurn < loop.turn();
    }
}
