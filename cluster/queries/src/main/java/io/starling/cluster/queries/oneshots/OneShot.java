package io.starling.cluster.queries.oneshots;

import io.starling.api.ChangeReader;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.cluster.queries.plans.Plan;
import io.starling.cluster.queries.plans.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One query that is answered once, and the pieces of its answer so far. */
final class OneShot extends Plan {
    final Request request;
    final Reply<Answers> reply;
    final long arrivedNanos;
    final List<AnswerParts.Piece> changes = new ArrayList<>(1);

    /** When it arrived, had its turn, or last had a piece that took it further than any try before. */
    long advancedNanos;

    long mostPiecesBytes;

    /** What its changes take, or before it has a plan, what its search does. */
    long heldBytes;

    /** The oldest snapshot that it may be answered from, or 0 until its read barrier has passed. */
    long floor;

    /** The snapshot of its whole result, or 0. */
    long snapshot;

    /** Why it can have no answer, if that is so. */
    String failure = "";

    /** Whether it waits among the {@link LargeStarts}. */
    boolean awaitsTurn;

    private final OneShots all;
    private int restarts;

    OneShot(OneShots all, Request request, Reply<Answers> reply, long nowNanos) {
        super(all, 0, request, true);
        this.all = all;
        this.request = request;
        this.reply = reply;
        arrivedNanos = nowNanos;
        advancedNanos = nowNanos;
    }

    /** One that has started over twice must get twice as far, or lucky tries could keep it going for ever. */
    void clear() {
        if (!changes.isEmpty() && ++restarts > 1) {
            mostPiecesBytes = Math.max(mostPiecesBytes, 2 * heldBytes);
        }
        changes.clear();
        snapshot = 0;
        all.hold(this, -heldBytes);
    }

    @Override
    protected String name() {
        return "";
    }

    @Override
    protected void onCatchingUp(long at, byte[] change, int offset, int length, boolean more) {
        if (ChangeReader.isReset(change, offset, length)) {
            clear();
        }
        if (length > 0) {
            changes.add(new AnswerParts.Piece(Arrays.copyOfRange(change, offset, offset + length), at));
            all.onPiece(this, length);
        }
    }

    @Override
    protected void onLive(long at) {
        snapshot = at;
        all.onOutcome(this);
    }

    @Override
    protected void onLeftBehind() {
        all.onLeftBehind(this);
    }

    @Override
    protected void onResting(String reason) {
        failure = reason + " Try again, or ask for less.";
        all.onOutcome(this);
    }
}
