package io.starling.server.runtime;

import io.netty.channel.EventLoop;
import io.starling.server.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Decides how many loops carry one loop's sockets. It keeps them itself until they alone take half of its time, since each
 * message then needs one more change of threads. Only that loop's thread may use it.
 */
final class Carriers {
    private static final double FULL = 0.5;

    /** One goes when the others would be less busy than this, and that has lasted. */
    private static final double ROOMY = 0.3;

    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final EventLoop home;
    private final Endpoint endpoint;
    private final int most;
    private final Supplier<CarrierLoop> newLoop;
    private final List<CarrierLoop> made = new ArrayList<>();

    /** The home loop counts as one, and takes no share beside others. */
    private int count = 1;

    private long reviewedNanos;
    private long seenNanos;
    private long neededNanos;
    private boolean wasFull;

    Carriers(EventLoop home, Endpoint endpoint, int most, Supplier<CarrierLoop> newLoop, long nowNanos) {
        reviewedNanos = nowNanos;
        neededNanos = nowNanos;
        this.home = home;
        this.endpoint = endpoint;
        this.most = most;
        this.newLoop = newLoop;
    }

    /**
     * Follows each pass of the home loop.
     *
     * @param socketNanos all the time that it has worked, but for its actors' turns
     */
    void review(long socketNanos, long nowNanos) {
        if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
            balance(Math.max(0, (double) (socketNanos - seenNanos) / (nowNanos - reviewedNanos)), nowNanos);
            reviewedNanos = nowNanos;
            seenNanos = socketNanos;
        }
    }

    private void balance(double ownLoad, long nowNanos) {
        double busiest = count == 1 ? ownLoad : 0;
        double total = busiest;
        for (CarrierLoop loop : made) {
            double load = loop.load(nowNanos);
            busiest = Math.max(busiest, load);
            total += load;
        }
        if (total >= ROOMY * (count - 1)) {
            neededNanos = nowNanos;
        }
        // One full review may be a pause of the process, or may be from before the last change.
        boolean grows = wasFull && busiest > FULL && count < most;
        wasFull = busiest > FULL && !grows;
        if (grows) {
            count++;
        } else if (nowNanos - neededNanos > CALM_NANOS) {
            neededNanos = nowNanos;
            count--;
        }
        while (count > 1 && made.size() < count) {
            made.add(newLoop.get());
        }
        if (!made.isEmpty()) {
            endpoint.carryOn(count == 1 ? List.of(home) : made.subList(0, count));
        }
    }
}
