package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.api.flow.Overload;
import io.starling.api.flow.Pacer;
import io.starling.api.flow.Window;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.HostLag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A gateway's live writes, or its loads: those that wait for a batch, and the window of those that have gone. A batch keeps
 * its place in the window until the ledger has got past it. Late region hosts set the pace besides.
 */
final class Lane {
    /** In the units of {@link Piece#weight}. */
    private static final int LEAST_WINDOW = 128 << 10;

    /** A piece more may bring a batch to 256 KiB. */
    static final int ENOUGH_WEIGHT = (256 << 10) - Piece.BOUNDS.bytes();

    /** All writes of a batch wait for its last byte, which on a full link takes long. */
    private static final int BATCHES_PER_WINDOW = 8;

    private static final int ENOUGH_ROWS = 8192 - Piece.BOUNDS.rows();

    /** Senders who keep to their credit wait for far less. */
    private static final long LIVE_WAIT_NANOS = Freshness.PROMISED_NANOS;

    /** It still has time for its answer once it is sent. */
    private static final long LOAD_WAIT_NANOS = MILLISECONDS.toNanos(2_000);

    final boolean live;
    final ArrayDeque<Piece> waiting = new ArrayDeque<>();

    /** Whether the gate has held pieces back from the last batch. */
    boolean awaitsTurn;

    private final Credit credit;
    private final Window window = new Window(LEAST_WINDOW);
    private final Pacer hosts = new Pacer(LEAST_WINDOW);
    private final Overload overload;
    private final ArrayDeque<Committed> unabsorbed = new ArrayDeque<>();

    private long snapshot;

    private record Committed(Window.Ticket ticket, long snapshot) {}

    Lane(boolean live, Credit credit) {
        this.live = live;
        this.credit = credit;
        overload = new Overload(live ? LIVE_WAIT_NANOS : LOAD_WAIT_NANOS);
    }

    boolean maySend() {
        return !waiting.isEmpty() && window.hasRoom() && hosts.hasRoom(snapshot);
    }

    /**
     * Takes the pieces for the next batch, which may be none.
     *
     * @param floorNanos results have been called fresh without waiting for what reached this machine before this time
     */
    List<Piece> take(long floorNanos, boolean onFullLinks, PlaceGate gate) {
        List<Piece> pieces = new ArrayList<>();
        var heldBack = new ArrayDeque<Piece>(0);
        for (int weight = 0, rows = 0; !waiting.isEmpty() && weight < ENOUGH_WEIGHT && rows < ENOUGH_ROWS; ) {
            Piece piece = waiting.removeFirst();
            Optional<String> behindFailure = piece.request.turn.refusal();
            if (piece.request.hasFailed()) {
                piece.followFailure();
            } else if (behindFailure.isPresent()) {
                piece.refuse(behindFailure.get());
            } else if (live && piece.request.arrival.earliestNanos() - floorNanos < 0) {
                piece.refuse("The writes waited while this node was out of touch. Send them again.");
            } else if (gate.holdsBack(piece)) {
                heldBack.push(piece);
            } else {
                pieces.add(piece);
                piece.request.begun = true;
                weight += piece.weight;
                rows += piece.rows.count();
            }
            if (weight >= Math.min(window.room(), window.size() / (live && onFullLinks ? BATCHES_PER_WINDOW : 1))) {
                break;
            }
        }
        heldBack.forEach(waiting::addFirst);
        awaitsTurn = !heldBack.isEmpty();
        return pieces;
    }

    Window.Ticket onSent(List<Piece> pieces, long nowNanos) {
        long weight = pieces.stream().mapToLong(piece -> piece.weight).sum();
        hosts.onSent(weight, snapshot + 1);
        return window.take(weight, nowNanos);
    }

    /** It applies at this snapshot or an earlier one. */
    void onCommitted(Window.Ticket ticket, long by, long nowNanos) {
        credit.onCommitted(nowNanos - ticket.nanos());
        unabsorbed.addLast(new Committed(ticket, by));
    }

    void onAnswered(OpenBatch batch, long nowNanos) {
        if (live) {
            credit.onAnswered(nowNanos - batch.madeNanos(), batch.madeNanos() - batch.admittedNanos(), nowNanos);
        }
    }

    void onVoid(Window.Ticket ticket, long nowNanos) {
        window.onFailed(ticket, credit.ofBatchesNanos(live), nowNanos);
    }

    void onNotice(CutNotice notice, long nowNanos) {
        snapshot = notice.getSnapshot();
        HostLag lag = notice.getHostLag();
        long reached = lag.getSnapshot() == 0 ? snapshot : lag.getSnapshot();
        hosts.onReport(
                reached,
                Math.min(snapshot, reached + lag.getMicros()),
                NANOSECONDS.toMicros(credit.ofHostsNanos(live)));
        while (!unabsorbed.isEmpty() && unabsorbed.getFirst().snapshot <= notice.getAbsorbed()) {
            window.onAnswered(unabsorbed.removeFirst().ticket, credit.ofBatchesNanos(live), nowNanos);
        }
    }

    /** Whether only a further cut can let those go that wait. */
    boolean awaitsCut() {
        return !waiting.isEmpty()
                && (awaitsTurn || !hosts.hasRoom(snapshot) || (!window.hasRoom() && !unabsorbed.isEmpty()));
    }

    /** Refuses what has waited for too long, but not the rest of a request. Call it several times a second. */
    void shed(String why, long nowNanos) {
        overload.onWait(waitNanos(nowNanos), nowNanos);
        while (overload.givesUp(waitNanos(nowNanos), nowNanos) && !waiting.getFirst().request.begun) {
            waiting.removeFirst().refuse(why);
        }
    }

    /** Of the oldest that waits, or 0. */
    long waitNanos(long nowNanos) {
        return waiting.isEmpty() ? 0 : nowNanos - waiting.getFirst().request.admittedNanos;
    }
}
