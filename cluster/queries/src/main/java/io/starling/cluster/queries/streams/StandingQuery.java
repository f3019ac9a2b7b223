package io.starling.cluster.queries.streams;

import io.starling.cluster.queries.plans.Plan;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.timeline.Reported;
import io.starling.model.SpacePrefix;
import org.jspecify.annotations.Nullable;

/** One name in a stream. A watch that replaces the query changes this object and keeps its number. */
final class StandingQuery extends Plan {
    final String name;
    long version;

    final WatchStream stream;

    /** Tells it from the queries that have had its number before. */
    final int serial;

    /** For a query with {@code of}. */
    Escorts.@Nullable Escort escort;

    /** The subscriber has had a whole result, so progress speaks for the query. */
    private boolean answered;

    /** The last change that the subscriber had was a piece. */
    private boolean inPieces;

    StandingQuery(WatchStream stream, int number, int serial, String name, Request request) {
        super(stream, number, request, false);
        this.stream = stream;
        this.serial = serial;
        this.name = name;
    }

    /** Makes it a new query, of which nothing has been said. It is not live. */
    void forgetResult() {
        stream.answered -= answered ? 1 : 0;
        answered = false;
        inPieces = false;
    }

    boolean isAnswered() {
        return answered;
    }

    @Override
    protected String name() {
        return SpacePrefix.name(stream.outlet.space, name);
    }

    @Override
    protected void onCatchingUp(long snapshot, byte[] change, int offset, int length, boolean more) {
        // A first result is news even if it is empty, and so is the end of some pieces.
        if (length > 0 || (!more && (!answered || inPieces))) {
            stream.onCatchingUp(number, snapshot, change, offset, length, more, !answered);
            inPieces = more;
        }
    }

    @Override
    protected void onTied(Reported host, long snapshot) {
        stream.coverage.tie(number, host, snapshot);
    }

    @Override
    protected void onLive(long snapshot) {
        stream.answered += answered ? 0 : 1;
        answered = true;
        stream.coverage.gaps.close(number, snapshot);
        stream.outlet.reaches.answered.set(number);
        stream.outlet.staleness.onReach(number);
        if (escort != null) {
            escort.onLive(snapshot);
        }
    }

    @Override
    protected void onUntied(Reported host) {
        stream.coverage.untie(number, host);
    }

    @Override
    protected void onInterrupted(long exactAt) {
        stream.coverage.gaps.open(number, exactAt);
    }

    @Override
    protected void onResting(String reason) {
        stream.coverage.gaps.prolong(number);
    }

    @Override
    protected void onLeftBehind() {
        stream.leftBehind.add(number);
    }
}
