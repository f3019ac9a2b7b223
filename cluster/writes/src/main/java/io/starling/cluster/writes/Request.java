package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Turn;
import io.starling.cluster.port.Writes;
import io.starling.cluster.spaces.Account;
import io.starling.model.Invariant;
import java.util.function.Consumer;

/** An admitted request. It has one reply, once each of its {@linkplain Piece pieces} has its outcomes. */
final class Request {
    /** Two megabytes, which is more than any of the clients sends at once. */
    private static final int MOST_USUAL_PIECES = 32;

    final Account account;
    final Arrival arrival;
    final Turn turn;
    final boolean byOperator;
    final long admittedNanos;

    /** When it left its sender, if its stamp tells, and else when it was let in. */
    final long sentNanos;

    final EncodedReply outcomes;
    final LedgerRefusals ledgerRefusals = new LedgerRefusals();

    private final Consumer<ByteString> reply;
    private int unanswered;
    private boolean large;

    /** Whether any of it has gone into a batch. */
    boolean begun;

    private boolean failed;

    Request(
            Account account,
            Arrival arrival,
            Writes writes,
            long sentNanos,
            long nowNanos,
            EncodedReply outcomes,
            Consumer<ByteString> reply) {
        this.account = account;
        this.arrival = arrival;
        turn = writes.turn();
        byOperator = writes.isByOperator();
        this.sentNanos = sentNanos;
        this.admittedNanos = nowNanos;
        this.outcomes = outcomes;
        this.reply = reply;
    }

    boolean isLarge() {
        return large;
    }

    boolean isLive() {
        return arrival.kind() == Arrival.Kind.LIVE;
    }

    /** Whether a piece has ended as refused or unknown. Writes apply in order, so no later one may be sent. */
    boolean hasFailed() {
        return failed;
    }

    /** Comes before any piece leaves the caller's thread. */
    void expect(int pieces) {
        unanswered = pieces;
        large = pieces > MOST_USUAL_PIECES;
        replyIfAnswered();
    }

    void onPieceAnswered(boolean byLedger) {
        Invariant.check(unanswered-- > 0, "A request of %d writes is answered twice", outcomes.count());
        if (!byLedger) {
            failed = true;
            turn.fail();
        }
        replyIfAnswered();
    }

    private void replyIfAnswered() {
        if (unanswered == 0) {
            ledgerRefusals.onAnswered();
            reply.accept(outcomes.finish());
        }
    }
}
