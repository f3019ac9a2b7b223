package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Writes;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.tickets.TicketBook;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.CutNotice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;

/** Where a request begins and ends. On its caller's thread, it is either refused, or packed and queued for the actor. */
final class Entrance implements Piece.Listener {
    private static final int UNAVAILABLE_RETRY_MS = 250;
    private static final String PAST_DEADLINE =
            "The writes came after the deadline that their sender gave. Send them again, with a later one.";

    private final Env env;
    private final SpaceLimits limits;
    private final Lease lease;
    private final Excuses excuses;
    private final Packers packers;
    private final RequestQueue queue;
    private final TicketBook book;
    private final FailedWrites failures;
    private final Credit credit;
    private final HeldWrites held;
    private final Takeovers takeovers;
    private final Admission admission;
    private final StampClock clock = new StampClock();
    private final LongSupplier stampTime = this::stampTime;
    private final LongAdder offered = new LongAdder();

    private final DoubleConsumer answered;
    private final DoubleConsumer refused;
    private final DoubleConsumer failed;
    private final DoubleConsumer ackSeconds;
    private final DoubleConsumer openRows;

    Entrance(
            Env env,
            SpaceLimits limits,
            Lease lease,
            Excuses excuses,
            Packers packers,
            RequestQueue queue,
            TicketBook book,
            FailedWrites failures,
            Credit credit) {
        this.credit = credit;
        held = new HeldWrites(book);
        takeovers = new Takeovers(env);
        this.env = env;
        this.limits = limits;
        this.lease = lease;
        this.excuses = excuses;
        this.packers = packers;
        this.queue = queue;
        this.book = book;
        this.failures = failures;
        admission = new Admission(env.room());
        answered = env.meters().counter("writes_total", "Writes that were let in and answered.");
        refused = env.meters().counter("writes_refused_total", "Writes refused at the door.");
        failed = env.meters().counter("writes_failed_total", "Writes that were let in, but ended refused or unknown.");
        ackSeconds = env.meters().histogram("write_ack_seconds", "Time from a request's arrival to its reply.");
        openRows = env.meters().gauge("writes_open", "Writes that wait for their outcome.");
    }

    /** Any thread may call it. */
    void offer(Writes request, Arrival arrival, Consumer<ByteString> reply) {
        if (request.givenUpNanos() > 0 || request.waitingNanos() > 0) {
            takeOver(
                    request,
                    arrival,
                    taken -> reply.accept(WriteReply.newBuilder()
                            .setNumber(request.number())
                            .setTakenOver(taken)
                            .build()
                            .toByteString()));
            return;
        }
        limits.admit(request)
                .ifPresentOrElse(
                        account -> offer(account, request, arrival, reply), () -> refuseForLimit(request, reply));
    }

    /** These writes are not to apply, so they use up none of their space's rate. */
    private void takeOver(Writes request, Arrival arrival, Consumer<Boolean> onVerdict) {
        Optional<Account> account = limits.accountOf(request);
        if (account.isEmpty() || !arrival.isAwaited()) {
            onVerdict.accept(false);
            return;
        }
        long now = env.nanos();
        if (request.waitingNanos() > 0) {
            failures.onNamed(account.get().name(), request, sentNanos(request, arrival, now));
        } else {
            failures.onGivenUp(account.get().name(), request, now - request.givenUpNanos());
        }
        takeovers.confirm(onVerdict);
    }

    private long sentNanos(Writes request, Arrival arrival, long nowNanos) {
        return nowNanos - Math.max(clock.ageNanos(request.stamp(), nowNanos), nowNanos - arrival.earliestNanos());
    }

    private void refuseForLimit(Writes request, Consumer<ByteString> reply) {
        reply.accept(EncodedReply.refusal(request, stampTime, request.whyNotAll(), Piece.RETRY_AFTER_MS));
    }

    private void offer(Account account, Writes request, Arrival arrival, Consumer<ByteString> reply) {
        int count = request.count();
        long now = env.nanos();
        long ageNanos = clock.ageNanos(request.stamp(), now);
        long sentNanos = now - ageNanos;
        long triedNanos = sentNanos - request.heldNanos() + Math.min(0, arrival.earliestNanos() - sentNanos);
        if (arrival.isAwaited()) {
            held.onRequest(account.name(), request, sentNanos, now);
            if (!request.settled().isEmpty()) {
                book.settle(account.name(), request);
            }
        }

        if (count == 0) {
            reply.accept(newReply(request).finish());
            return;
        }
        if (request.admitted() == 0) {
            onRefused(account, request, arrival, triedNanos);
            refuseForLimit(request, reply);
            return;
        }
        offered.add(count);
        Optional<String> outage = lease.refusalOfWrites(now);
        Optional<String> refusal = outage.or(arrival::refusal);
        Optional<String> behindFailure = request.turn().refusal();
        boolean givenUp = request.stamp().isGivenUp(ageNanos);
        if (refusal.isEmpty()
                && behindFailure.isEmpty()
                && !givenUp
                && admission.hasRoom(arrival.kind() == Arrival.Kind.LIVE)) {
            letIn(
                    request,
                    new Request(account, arrival, request, sentNanos, now, newReply(request), reply),
                    triedNanos);
            if (request.admitted() < count) {
                onRefused(account, request, arrival, triedNanos);
            }
            return;
        }
        request.turn().fail();
        account.giveBackWrites(request.admitted());
        refused.accept(count);
        onRefused(account, request, arrival, triedNanos);
        reply.accept(EncodedReply.refusal(
                request,
                stampTime,
                refusal.orElse(givenUp ? PAST_DEADLINE : behindFailure.orElseGet(excuses::forBacklog)),
                outage.isPresent() ? UNAVAILABLE_RETRY_MS : Piece.RETRY_AFTER_MS));
    }

    private void onRefused(Account account, Writes request, Arrival arrival, long triedNanos) {
        if (arrival.isAwaited()) {
            failures.onRefused(account.name(), request, triedNanos, env.nanos());
        }
    }

    private EncodedReply newReply(Writes request) {
        return new EncodedReply(request, stampTime).granting(credit.ofSendersNanos());
    }

    private void letIn(Writes writes, Request request, long triedNanos) {
        List<Piece> pieces = new ArrayList<>(1);
        for (SortedRows rows : packers.pack(writes, request)) {
            if (rows.count() == 0) { // None of its writes is valid.
                answered.accept(rows.writes());
                packers.recycle(rows);
            } else {
                var piece = new Piece(request, rows, this);
                piece.ticket = request.isLive()
                        ? book.open(request.account.name(), triedNanos, writes.senderName())
                                .of(writes)
                        : null;
                pieces.add(piece);
            }
        }
        request.expect(pieces.size());
        pieces.forEach(piece -> admission.charge(piece.rows.writes(), piece.memoryBytes));
        if (!pieces.isEmpty()) {
            queue.add(pieces);
        }
    }

    @Override
    public void onAnswered(Piece piece, long snapshot) {
        long now = env.nanos();
        int writes = piece.rows.writes();
        long tookNanos = now - piece.request.admittedNanos;
        limits.onAnswered(piece, now);
        admission.charge(-writes, -piece.memoryBytes);
        answered.accept(writes);
        ackSeconds.accept(tookNanos / 1e9);
        failed.accept(snapshot != 0 ? piece.refusedRows() : writes);
        if (piece.ticket != null) {
            failures.onAnswered(piece, piece.ticket, snapshot != 0, now);
        }
        packers.recycle(piece.rows);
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

    void onCut(Cut cut) {
        takeovers.onCut(cut);
    }

    void onNotice(long cluster, CutNotice notice) {
        clock.onCut(cluster, notice.getSnapshot(), env.nanos());
        openRows.accept((double) admission.writes());
    }
}
