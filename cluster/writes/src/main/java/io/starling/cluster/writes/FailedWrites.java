package io.starling.cluster.writes;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.port.Door;
import io.starling.cluster.port.Tickets;
import io.starling.cluster.port.Writes;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.tickets.FailedRow;
import io.starling.cluster.tickets.LastWord;
import io.starling.cluster.tickets.TicketBook;
import io.starling.cluster.tickets.Voice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Gives tickets the rows of the live writes that have not applied here. Any thread may call it. */
final class FailedWrites implements Tickets {
    private static final int UNPLACED_OVERHEAD_BYTES = 500;

    /** A sender names the writes that still wait in it twice within this. */
    private static final long NAMED_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Env env;
    private final Voice voice;
    private final Accounts accounts;
    private final Packers packers;
    private final List<Unplaced> unplaced = new ArrayList<>();
    private int unplacedBytes;

    /** Writes to a space that this node does not know. Their rows need its number, so their ticket is blind meanwhile. */
    private record Unplaced(TicketBook.Entry blind, String space, Writes writes, long triedNanos, long failedNanos) {}

    FailedWrites(Env env, Voice voice, Accounts accounts, Packers packers) {
        this.env = env;
        this.voice = voice;
        this.accounts = accounts;
        this.packers = packers;
    }

    @Override
    public Ticket open(String space, long triedNanos) {
        TicketBook.Entry ticket = voice.book.open(space, triedNanos);
        return new Ticket() {
            @Override
            public void close() {
                ticket.close();
            }

            @Override
            public void fail() {
                ticket.fail(env.nanos() + Freshness.LAPSE_NANOS);
            }

            @Override
            public void fail(Writes writes) {
                ticket.setSender(writes.senderName());
                accounts.named(space)
                        .ifPresentOrElse(
                                account -> onRefused(ticket, space, writes.inSpace(account.number), env.nanos()),
                                () -> {
                                    fail();
                                    keep(new Unplaced(ticket, space, writes.copy(), triedNanos, env.nanos()));
                                });
            }
        };
    }

    @Override
    public void attach(Door door) {
        voice.attach(door);
    }

    @Override
    public void onClosing() {
        voice.onClosing();
    }

    @Override
    public void handOver(long patienceNanos, Runnable then) {
        LastWord.await(env, voice, patienceNanos, then);
    }

    private synchronized void keep(Unplaced lost) {
        if (voice.book.hasRoom(lost.space, unplacedBytes + bytesOf(lost))) {
            unplaced.add(lost);
            unplacedBytes += bytesOf(lost);
        }
    }

    /** Gives rows to the tickets whose spaces have become known. Returns whether others still need the list of spaces. */
    synchronized boolean place() {
        unplaced.removeIf(lost -> {
            accounts.named(lost.space).ifPresent(account -> {
                onRefused(lost.space, lost.writes.inSpace(account.number), lost.triedNanos, lost.failedNanos);
                lost.blind.close();
            });
            return lost.blind.isClosed();
        });
        unplacedBytes = unplaced.stream().mapToInt(FailedWrites::bytesOf).sum();
        return !unplaced.isEmpty();
    }

    private static int bytesOf(Unplaced lost) {
        return UNPLACED_OVERHEAD_BYTES + lost.writes.bytes();
    }

    /** Not all of the request was let in, so its writes have yet to be checked. */
    void onRefused(String space, Writes request, long triedNanos, long failedNanos) {
        onRefused(voice.book.open(space, triedNanos, request.senderName()), space, request, failedNanos);
    }

    /** Its sender gave it up by then. A renewal is also missing if its mark has expired since the first try. */
    void onGivenUp(String space, Writes request, long failedNanos) {
        onRefused(space, request, failedNanos - Freshness.PROMISED_NANOS, failedNanos);
        if (request.holdingNanos() > request.givenUpNanos() + Freshness.PROMISED_NANOS) {
            fail(
                    voice.book.open(space, env.nanos() - request.holdingNanos(), request.senderName()),
                    space,
                    request,
                    failedNanos + Freshness.LAPSE_NANOS,
                    SortedRows::pickMarks);
        }
    }

    /** They waited in their sender when it sent this request, or had been given up. */
    void onNamed(String space, Writes request, long sentNanos) {
        long lastsNanos = request.givenUpNanos() == 0 ? 0 : Freshness.LAPSE_NANOS - request.givenUpNanos();
        fail(
                voice.book.open(space, sentNanos - request.waitingNanos(), request.senderName()),
                space,
                request,
                env.nanos() + Math.max(lastsNanos, NAMED_NANOS),
                rows -> rows.pick(Masks.ALL));
    }

    private void onRefused(TicketBook.Entry ticket, String space, Writes request, long failedNanos) {
        fail(ticket, space, request, failedNanos + Freshness.LAPSE_NANOS, rows -> rows.pick(Masks.ALL));
    }

    private void fail(
            TicketBook.Entry ticket,
            String space,
            Writes request,
            long lapseNanos,
            Function<SortedRows, List<FailedRow>> pick) {
        if (ticket.of(request).isClosed()) {
            return;
        } else if (voice.book.hasRoom(space, request.bytes())) {
            request.admitOnly(request.count(), request.whyNotAll());
            SortedRows rows = packers.packRefused(request, voice.clock.micros(env.nanos()));
            ticket.fail(pick.apply(rows), lapseNanos);
            packers.recycle(rows);
        } else {
            ticket.fail(lapseNanos);
        }
    }

    /** The log no longer answers for the piece, so its sender may have had it applied elsewhere. */
    void onStranded(Piece piece) {
        if (piece.ticket != null && !piece.ticket.hasFailed()) {
            fail(piece, piece.ticket, Masks.ALL, env.nanos());
        }
    }

    /**
     * Takes a live piece that has its outcomes.
     *
     * @param byLedger if not, they are all {@code refused} or {@code unknown}
     */
    void onAnswered(Piece piece, TicketBook.Entry ticket, boolean byLedger, long nowNanos) {
        // If the request was too long on its way here, its sender's next one is presumably on that way now. But if the
        // ledger had it all already, the sender has found a quicker way.
        long wayNanos = piece.request.arrival.earliestNanos() - piece.request.sentNanos;
        if (wayNanos > Freshness.PROMISED_NANOS && piece.broughtNews()) {
            voice.book
                    .open(piece.request.account.name(), piece.request.sentNanos, ticket.sender())
                    .fail(nowNanos + Math.min(wayNanos + Freshness.GRACE_NANOS, Freshness.LAPSE_NANOS));
        }
        long failedShards = byLedger ? piece.staleShards : Masks.ALL;
        if (failedShards == 0) {
            ticket.close();
        } else {
            fail(piece, ticket, failedShards, nowNanos);
        }
    }

    /** In an overload the book is full, and to spell out rows for it would only take the time that the other writes need. */
    private void fail(Piece piece, TicketBook.Entry ticket, long ofShards, long nowNanos) {
        if (ticket.hasFailed() || ticket.isClosed()) {
            return;
        } else if (ofShards != Masks.ALL || voice.book.hasRoom(piece.request.account.name(), piece.rows.bytes())) {
            ticket.fail(piece.rows.pick(ofShards), nowNanos + Freshness.LAPSE_NANOS);
        } else {
            ticket.fail(nowNanos + Freshness.LAPSE_NANOS);
        }
    }
}
