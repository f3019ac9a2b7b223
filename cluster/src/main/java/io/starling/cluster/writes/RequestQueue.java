package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.Mail;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.CutNotice;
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

    /** A smaller request takes no spare rows, since it could hold far more memory than it is charged. */
    private static final int LEAST_WRITES_FOR_SPARES = 32;

    private final Env env;
    private final Lease lease;
    private final Runnable onArrivals;
    private final Admission admission;
    private final Refusals refusals = new Refusals();
    private final Spares<Packer> packers;
    private final Spares<SortedRows> spareRows;
    private final Queue<PackedRequest> arrived = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicBoolean announced = new AtomicBoolean();
    private final LongAdder offered = new LongAdder();

    private volatile CutNotice newestCut = CutNotice.getDefaultInstance();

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
        admission = new Admission(env.room(), env.nanos());
        packers = new Spares<>(Packer::new, Packer::capacity, env.room());
        spareRows = new Spares<>(SortedRows::new, SortedRows::capacity, env.room());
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
            // A balancer may go on giving an unready node its share, though no sender stays there.
            if (arrival.isAwaited() && lease.hasServed() && !(request.isBalanced() && lease.isCutOff())) {
                refusals.onRefused(now);
                if (arrival.isLateAndPassed()) {
                    refusals.onDelayed(request, arrival, now);
                }
                announce();
            }
            reply.accept(EncodedReply.refusal(
                    request,
                    outage.or(arrival::refusal)
                            .orElse("The cluster is overloaded. Send the writes again after the delay."),
                    outage.isPresent() ? UNAVAILABLE_RETRY_MS : PackedRequest.RETRY_AFTER_MS));
            return;
        }
        if (arrival.passer() != 0 && arrival.kind() == Arrival.Kind.LIVE && count > 0) {
            refusals.onPassedInTime(request, arrival.passer());
        }
        var outcomes = new EncodedReply(request);
        SortedRows rows = count < LEAST_WRITES_FOR_SPARES ? new SortedRows() : spareRows.take();
        Packer packer = packers.take();
        packer.pack(request, arrival.kind() == Arrival.Kind.LIVE, newestCut, rows, outcomes);
        packers.give(packer);
        var packed = new PackedRequest(arrival, now, rows, outcomes, this, reply);
        int size = rows.bytes();
        admission.onPacked(size, packed.surcharge());
        if (!packed.isLive()) {
            admission.addLoad(packed.writes() + packed.surcharge());
        }
        if (size == 0) {
            packed.reply(0); // None of its writes is valid.
            return;
        }
        arrived.add(packed);
        long waiting = bytes.addAndGet(size);
        if (waiting >= Mail.ENOUGH_BYTES && waiting - size < Mail.ENOUGH_BYTES) {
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

    /** A gateway that is cut off is unready and hangs up, so its refusals count only if a sender stays. */
    boolean keepsRefusing(long nowNanos) {
        return lease.isCutOff() ? senderStays(nowNanos) : refusals.keepComing(nowNanos);
    }

    boolean senderStays(long nowNanos) {
        return refusals.senderStays(nowNanos);
    }

    void drainTo(GatewayLog writer) {
        announced.set(false);
        for (PackedRequest request = arrived.poll(); request != null; request = arrived.poll()) {
            bytes.addAndGet(-request.rows.bytes());
            writer.add(request);
        }
    }

    /** Comes before the lease has had the cut, and so before any request is let in. */
    void prepare(CutNotice notice) {
        newestCut = notice;
    }

    /** Comes after the lease has had the cut. */
    void onNotice(CutNotice notice) {
        unavailable |= lease.isCutOff();
        if (unavailable && lease.refusal(env.nanos()).isEmpty()) {
            unavailable = false;
            refusals.end();
        }
        admission.onAbsorbed(notice.getAbsorbed(), env.nanos());
        openRows.accept((double) admission.rows());
    }

    @Override
    public void onAnswered(PackedRequest request, long snapshot) {
        long now = env.nanos();
        admission.onReplied(
                request.writes() + request.surcharge(), request.rows.bytes(), request.admittedNanos, snapshot);
        if (!request.isLive()) {
            admission.removeLoad(request.writes() + request.surcharge());
        }
        answered.accept(request.writes());
        ackSeconds.accept((now - request.admittedNanos) / 1e9);
        if (snapshot != 0) {
            refusals.onApplied();
            failed.accept(request.refusedRows());
        } else if (request.rows.bytes() > 0) {
            failed.accept(request.writes());
            if (request.isLive()) {
                refusals.onRefused(now);
                refusals.onFailed(request, now);
            }
        }
        if (request.writes() >= LEAST_WRITES_FOR_SPARES) {
            spareRows.give(request.rows);
        }
    }

    private void announce() {
        if (!announced.getAndSet(true)) {
            env.execute(onArrivals);
        }
    }
}
