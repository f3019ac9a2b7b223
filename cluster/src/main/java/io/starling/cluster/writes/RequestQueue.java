package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Lease;
import io.starling.cluster.ledger.Mail;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.Turn;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/** Admits and packs requests on their callers' threads, and keeps them for the actor, which it seldom has to wake. */
final class RequestQueue implements PackedRequest.Listener {
    private static final int UNAVAILABLE_RETRY_MS = 250;

    private final Env env;
    private final Lease lease;
    private final Runnable onArrivals;
    private final Admission admission;
    private final Refusals refusals = new Refusals();
    private final Packer.Pool packers = new Packer.Pool();
    private final Queue<PackedRequest> arrived = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicBoolean announced = new AtomicBoolean();
    private final LongAdder offered = new LongAdder();

    /** Whether it has refused for want of a lease. */
    private volatile boolean unavailable;

    private final DoubleConsumer answered;
    private final DoubleConsumer refused;
    private final DoubleConsumer failed;
    private final DoubleConsumer ackSeconds;
    private final DoubleConsumer openRows;

    /** {@code onArrivals} runs on the actor's thread. */
    RequestQueue(Env env, Lease lease, Runnable onArrivals) {
        this.env = env;
        this.lease = lease;
        admission = new Admission(env.nanos());
        this.onArrivals = onArrivals;
        answered = env.meters().counter("writes_total", "Writes that were let in and answered.");
        refused = env.meters().counter("writes_refused_total", "Writes refused at the door.");
        failed = env.meters().counter("writes_failed_total", "Writes that were let in, but ended refused or unknown.");
        ackSeconds = env.meters().histogram("write_ack_seconds", "Time from a request's arrival to its reply.");
        openRows = env.meters().gauge("writes_open", "Writes that wait for their outcome, or for late regions.");
    }

    /** Any thread may call it. */
    void offer(Writes request, Arrival arrival, Consumer<ByteString> reply) {
        int count = request.count();
        if (count == 0) {
            reply.accept(new EncodedReply(request).finish());
            return;
        }
        long now = env.nanos();
        offered.add(count);
        Optional<String> outage = lease.refusal(now);
        if (outage.isPresent()) {
            unavailable = true;
        }
        if (outage.isPresent()
                || arrival.refusal().isPresent()
                || !admission.admit(count, arrival.kind() == Arrival.Kind.LIVE)) {
            refused.accept(count);
            if ((arrival.kind() == Arrival.Kind.LIVE || arrival.kind() == Arrival.Kind.OVERDUE) && lease.hasServed()) {
                refusals.onRefused(now);
                announce();
            }
            reply.accept(EncodedReply.refusal(
                    request,
                    outage.or(arrival::refusal)
                            .orElse("The cluster is overloaded. Send the writes again after the delay."),
                    outage.isPresent() ? UNAVAILABLE_RETRY_MS : PackedRequest.RETRY_AFTER_MS));
            return;
        }
        Packer packer = packers.take();
        var packed = new PackedRequest(request, arrival, now, packer, this, reply);
        packers.give(packer);
        admission.onPacked(packed.bytes());
        if (packed.bytes() == 0) {
            packed.reply(0); // None of its writes is valid.
            return;
        }
        arrived.add(packed);
        long waiting = bytes.addAndGet(packed.bytes());
        if (waiting >= Mail.ENOUGH_BYTES && waiting - packed.bytes() < Mail.ENOUGH_BYTES) {
            announced.set(false);
        }
        announce();
    }

    /** About how many bytes of rows wait. */
    long bytes() {
        return bytes.get();
    }

    /** The writes that have come since the last call, whether or not they were let in. */
    long takeOffered() {
        return offered.sumThenReset();
    }

    boolean keepsRefusing(long nowNanos) {
        return refusals.keepComing(nowNanos);
    }

    void drainTo(GatewayLog writer) {
        announced.set(false);
        for (PackedRequest request = arrived.poll(); request != null; request = arrived.poll()) {
            bytes.addAndGet(-request.bytes());
            writer.add(request);
        }
    }

    /** Comes before the lease has had the cut, and so before any request is let in. */
    void prepare(Turn turn) {
        packers.onCut(turn.getSnapshot());
    }

    /** Comes after the lease has had the cut. */
    void onTurn(Turn turn) {
        if (unavailable && lease.refusal(env.nanos()).isEmpty()) {
            unavailable = false;
            refusals.end();
        }
        admission.onAbsorbed(turn.getAbsorbed(), env.nanos());
        openRows.accept((double) admission.rows());
    }

    @Override
    public void onAnswered(PackedRequest request, long snapshot) {
        long now = env.nanos();
        admission.onReplied(request.writes(), request.bytes(), request.admittedNanos, snapshot);
        answered.accept(request.writes());
        ackSeconds.accept((now - request.admittedNanos) / 1e9);
        if (snapshot != 0) {
            refusals.onApplied();
        } else if (request.bytes() > 0) {
            failed.accept(request.writes());
            if (request.isLive()) {
                refusals.onRefused(now);
            }
        }
    }

    private void announce() {
        if (!announced.getAndSet(true)) {
            env.execute(onArrivals);
        }
    }
}
