package io.starling.client.internal.watches;

import io.starling.client.internal.transport.Loop;
import java.util.function.LongSupplier;

/**
 * Which snapshots are fresh, on this process's clock alone. An ordinary pong is true of the whole cluster, so it holds for the
 * queries of every stream, and for those that have none. A local one has passed late writes, and holds only for the queries of its
 * own stream that are not marked.
 */
final class Freshness {
    /** The promised 500 ms less one tick, so that listeners too have heard by then. */
    static final long NANOS = 500 * Loop.MILLI - Loop.TICK_NANOS;

    /**
     * The oldest snapshots that are fresh at one moment. Each is the highest number if none is.
     *
     * @param lastingNanos a pong counts only if it lasts beyond this time, which is the present unless some pings are void
     * @param own lacks none of this client's own late writes
     * @param least is needed whatever any pong has said
     * @param usual will do for any query that is not marked
     * @param warnedNanos when the cluster last took back what pongs had said
     */
    record Floors(long lastingNanos, long own, long least, long usual, long warnedNanos) {
        /** For the queries of a stream with these local pongs. */
        long with(Pongs local, boolean hasCentres) {
            return Math.min(usual(hasCentres), Math.max(least, local.floor(lastingNanos)));
        }

        /** For a query that has left its stream, whose local pongs kept it fresh until then. */
        long withGrace(long untilNanos, boolean hasCentre) {
            return lastingNanos < untilNanos && warnedNanos < untilNanos - NANOS ? least : usual(hasCentre);
        }

        /** Only a query's own stream knows how far its centre is behind its snapshot. */
        private long usual(boolean hasCentre) {
            return hasCentre ? Long.MAX_VALUE : usual;
        }
    }

    final Pongs pongs = new Pongs();

    private volatile long staleBefore;
    private volatile long warnedNanos = Pings.NEVER;
    private final LongSupplier ownFloor;
    private final LongSupplier voidPingAgeNanos;

    /**
     * @param ownFloor the oldest snapshot that lacks none of this client's own late writes
     * @param voidPingAgeNanos the pong of a ping of that age may have passed one of them
     */
    Freshness(LongSupplier ownFloor, LongSupplier voidPingAgeNanos) {
        this.ownFloor = ownFloor;
        this.voidPingAgeNanos = voidPingAgeNanos;
    }

    /** A pong may have passed a write while nobody heard its gateway. Any stream can bring the word that it has failed. */
    void onStaleBefore(long snapshot, long nowNanos) {
        if (snapshot > staleBefore) {
            staleBefore = snapshot;
            warnedNanos = nowNanos;
        }
    }

    long warnedNanos() {
        return warnedNanos;
    }

    long staleBefore() {
        return staleBefore;
    }

    Floors at(long nowNanos) {
        long own = ownFloor.getAsLong();
        long least = Math.max(staleBefore, own);
        long lastingNanos = nowNanos + Math.max(0, NANOS - voidPingAgeNanos.getAsLong());
        return new Floors(lastingNanos, own, least, Math.max(least, pongs.floor(lastingNanos)), warnedNanos);
    }
}
