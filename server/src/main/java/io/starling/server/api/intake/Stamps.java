package io.starling.server.api.intake;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * When a connection's bytes may have reached the node that passed them on. While old bytes keep coming, the rest of a
 * live sender's backlog is still there, so it holds the intake's time as it would in this node's own socket.
 */
final class Stamps implements Backlog {
    /** After this long without bytes, nobody waits for the passing node. */
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Time enough to work off what the sockets held when a caller read on. */
    private static final long EXCUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Connection connection;
    private long stampNanos = Long.MIN_VALUE;
    private long heardNanos;
    private boolean firstOfRead = true;
    private volatile long excusedNanos = Long.MIN_VALUE;

    Stamps(Connection connection) {
        this.connection = connection;
    }

    void onRead() {
        firstOfRead = true;
    }

    /** Requests of one read may be taken later than they are decoded, so all count from its first stamp. */
    void onStamp(long nanos) {
        if (firstOfRead) {
            firstOfRead = false;
            heardNanos = connection.loop().clock.getAsLong();
            stampNanos = Math.min(nanos, heardNanos);
            connection.track(this);
        }
    }

    /** Any thread may call. */
    void onCallerStalled() {
        excusedNanos = connection.loop().clock.getAsLong() + EXCUSE_NANOS;
    }

    /** Only the passing node can tell a caller who does not read from a link that is slow. */
    boolean hasCallerStalled() {
        return connection.loop().clock.getAsLong() < excusedNanos;
    }

    long earliestNanos() {
        return stampNanos;
    }

    /** Whether results may have been called fresh for a time after these bytes had reached the passing node. */
    boolean areLate() {
        return stampNanos < connection.loop().mostVouchedNanos(connection);
    }

    @Override
    public OptionalLong waitingSince(long polledNanos) {
        boolean waits = connection.isOpen()
                && !connection.liveWriters().isEmpty()
                && !areLate()
                && polledNanos - stampNanos <= connection.patienceNanos()
                && (!connection.isReading() || polledNanos - heardNanos <= SILENCE_NANOS);
        return waits ? OptionalLong.of(stampNanos + Allowance.NANOS) : OptionalLong.empty();
    }
}
