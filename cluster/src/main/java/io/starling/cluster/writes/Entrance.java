package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.CutNotice;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;

/** Where a request begins and ends. On its caller's thread, it is either refused, or packed and queued for the actor. */
final class Entrance implements PackedRequest.Listener {
    private static final int UNAVAILABLE_RETRY_MS = 250;
    private static final String OVERLOADED = "The cluster is overloaded. Send the writes again after the delay.";
    private static final String PAST_DEADLINE =
            "The writes came after the deadline that their sender gave. Send them again, with a later one.";

    private final Env env;
    private final Lease lease;
    private final Packers packers;
    private final RequestQueue queue;
    private final MissingWrites missing;
    private final Admission admission;
    private final StampClock clock = new StampClock();
    private final LongSupplier stampTime = this::stampTime;
    private final LongAdder offered = new LongAdder();

    private final DoubleConsumer answered;
    private final DoubleConsumer refused;
    private final DoubleConsumer failed;
    private final DoubleConsumer ackSeconds;
    private final DoubleConsumer openRows;

    Entrance(Env env, Lease lease, Packers packers, RequestQueue queue, MissingWrites missing) {
        this.env = env;
        this.lease = lease;
        this.packers = packers;
        this.queue = queue;
        this.missing = missing;
        admission = new Admission(env.room(), env.nanos());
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
            reply.accept(new EncodedReply(request, stampTime).finish());
            return;
        }
        long now = env.nanos();
        offered.add(count);
        long ageNanos = clock.ageNanos(request.stamp(), now);
        long sentNanos = now - ageNanos;
        Optional<String> outage = lease.refusal(now);
        Optional<String> refusal = outage.or(arrival::refusal);
        boolean givenUp = request.stamp().isGivenUp(ageNanos);
        if (refusal.isEmpty() && !givenUp && admission.admit(count, arrival.kind() == Arrival.Kind.LIVE)) {
            letIn(request, arrival, sentNanos, now, reply);
            return;
        }
        refused.accept(count);
        if (arrival.isAwaited()) {
            // Other refusals may follow a pause of this node, after which even a new request seems as old as the pause.
            boolean byArrival = ageNanos == 0 && (refusal.isEmpty() || arrival.kind() == Arrival.Kind.DELAYED);
            missing.onRefused(request, byArrival ? arrival.earliestNanos() : sentNanos, now);
        }
        reply.accept(EncodedReply.refusal(
                request,
                stampTime,
                refusal.orElse(givenUp ? PAST_DEADLINE : OVERLOADED),
                outage.isPresent() ? UNAVAILABLE_RETRY_MS : PackedRequest.RETRY_AFTER_MS));
    }

    private void letIn(Writes request, Arrival arrival, long sentNanos, long nowNanos, Consumer<ByteString> reply) {
        var outcomes = new EncodedReply(request, stampTime);
        SortedRows rows = packers.pack(request, arrival.kind() == Arrival.Kind.LIVE, outcomes);
        var packed = new PackedRequest(arrival, sentNanos, nowNanos, rows, outcomes, this, reply);
        admission.onPacked(rows.bytes(), packed.surcharge());
        if (!packed.isLive()) {
            admission.addLoad(packed.writes() + packed.surcharge());
        }
        if (rows.count() == 0) {
            packed.reply(0); // None of its writes is valid.
        } else {
            queue.add(packed);
        }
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
            failed.accept(request.refusedRows());
            missing.onSettled(request, now);
        } else if (request.rows.count() > 0) {
            failed.accept(request.writes());
            missing.onFailed(request, now);
        }
        packers.recycle(request.rows, request.writes());
    }

    /** The time for senders' stamps, or 0. A node that refuses may be far behind the cuts, and gives none. */
    long stampTime() {
        long now = env.nanos();
        return lease.refusal(now).isPresent() ? 0 : clock.millis(now);
    }

    /** The writes that have come since the last call, whether or not they were let in. */
    long takeOffered() {
        return offered.sumThenReset();
    }

    void onNotice(long cluster, CutNotice notice) {
        clock.onCut(cluster, notice.getSnapshot(), env.nanos());
        admission.onAbsorbed(notice.getAbsorbed(), env.nanos());
        openRows.accept((double) admission.rows());
    }
}
