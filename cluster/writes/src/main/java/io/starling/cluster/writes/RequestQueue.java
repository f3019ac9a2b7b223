package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Beat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Carries packed requests from their callers' threads to the actor, which it seldom has to wake. */
final class RequestQueue {
    private final Env env;
    private final Runnable onArrivals;
    private final Queue<List<Piece>> arrived = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicBoolean announced = new AtomicBoolean();

    /** Callers may race to set these, since only the length of rounds rests on them. */
    private volatile boolean cameSinceBeat;

    private volatile long firstNanos;
    private volatile long lastNanos;

    /** {@code onArrivals} runs on the actor's thread, for the first request and for each batch's worth. */
    RequestQueue(Env env, Runnable onArrivals) {
        this.env = env;
        this.onArrivals = onArrivals;
    }

    /** Takes the pieces of one request, which so catch the same round. Any thread may call it. */
    void add(List<Piece> request) {
        int size = bytesOf(request);
        arrived.add(request);
        lastNanos = env.nanos();
        if (!cameSinceBeat) {
            firstNanos = lastNanos;
            cameSinceBeat = true;
        }
        long waiting = bytes.addAndGet(size);
        if (waiting >= Mail.ENOUGH_BYTES && waiting - size < Mail.ENOUGH_BYTES) {
            announced.set(false);
        }
        if (!announced.getAndSet(true)) {
            env.execute(onArrivals);
        }
    }

    /** About how many bytes of rows wait. */
    long bytes() {
        return bytes.get();
    }

    void drainTo(GatewayLog writer) {
        announced.set(false);
        for (List<Piece> request = arrived.poll(); request != null; request = arrived.poll()) {
            bytes.addAndGet(-bytesOf(request));
            request.forEach(writer::add);
        }
    }

    /** Says when the requests since the last beat came. */
    void describe(Beat.Builder beat) {
        if (cameSinceBeat) {
            beat.setFirstRequestMicros(microsSince(firstNanos)).setLastRequestMicros(microsSince(lastNanos));
            cameSinceBeat = false;
        }
    }

    private int microsSince(long nanos) {
        return Ints.saturatedCast(1 + NANOSECONDS.toMicros(env.nanos() - nanos));
    }

    private static int bytesOf(List<Piece> request) {
        int sum = 0;
        for (int i = 0; i < request.size(); i++) {
            sum += request.get(i).rows.bytes();
        }
        return sum;
    }
}
