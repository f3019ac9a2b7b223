package io.starling.client;

import io.starling.api.v1.ListFencesRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.internal.gateways.Calls;
import io.starling.client.internal.transport.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Dates snapshots by this process's clock, for a stream that has no pings. Any read serves as one, since its snapshot has all
 * that was acknowledged before it left. Any thread may ask.
 */
final class SnapshotTimes {
    /** The cluster's time runs faster or slower by up to this part, while it catches up with the voters' clocks. */
    static final double CLOCK_DRIFT = 0.05;

    private static final long EVERY_NANOS = 1_000 * Loop.MILLI;

    /** No fence is likely to have this name, so the reply is small. */
    private static final ListFencesRequest PING =
            ListFencesRequest.newBuilder().setName("starling-ping").build();

    private record Pong(long snapshot, long askedNanos) {
        long earliestNanosOf(long other) {
            double gapNanos = 1000.0 * (other - snapshot);
            return askedNanos + (long) (gapNanos - CLOCK_DRIFT * Math.abs(gapNanos));
        }
    }

    private final Loop loop;
    private final Calls calls;
    private @Nullable Pong best;
    private long dueNanos;
    private boolean awaitsPong;

    SnapshotTimes(Loop loop, Calls calls) {
        this.loop = loop;
        this.calls = calls;
        dueNanos = loop.now();
    }

    /** The snapshot is as new as one of this long ago, or newer. It is 0 until a ping has been answered. */
    long ageNanos(long snapshot) {
        long now = loop.now();
        if (takeTurn(now)) {
            var unused = calls.call(
                            StarlingGrpc.getListFencesMethod(),
                            PING,
                            parts -> parts.get(0).getSnapshot())
                    .whenComplete((pong, failure) -> onPong(pong, now));
        }
        synchronized (this) {
            return best == null ? 0 : now - best.earliestNanosOf(snapshot);
        }
    }

    private synchronized boolean takeTurn(long now) {
        if (awaitsPong || now < dueNanos) {
            return false;
        }
        awaitsPong = true;
        dueNanos = now + EVERY_NANOS;
        return true;
    }

    /** A ping that was held up on its way says less than the one before. */
    private synchronized void onPong(@Nullable Long snapshot, long askedNanos) {
        awaitsPong = false;
        if (snapshot != null && (best == null || askedNanos > best.earliestNanosOf(snapshot))) {
            best = new Pong(snapshot, askedNanos);
        }
    }
}
