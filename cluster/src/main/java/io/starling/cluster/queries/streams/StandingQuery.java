package io.starling.cluster.queries.streams;

import io.starling.cluster.queries.plans.Reader;
import io.starling.cluster.queries.plans.Search;

/** One name in a stream. A watch that replaces the query changes this object and keeps its number. */
final class StandingQuery extends Reader {
    final String name;

    Search search;
    long version;

    /** While it has no plan, the snapshot at which the subscriber holds its result, or 0. */
    long since;

    private final WatchStream stream;

    /** The subscriber has had a whole result, so progress speaks for the query. */
    private boolean answered;

    /** The last change that the subscriber had was a piece. */
    private boolean inPieces;

    StandingQuery(WatchStream stream, int number, String name, Search search) {
        super(stream, number);
        this.stream = stream;
        this.name = name;
        this.search = search;
    }

    /** Makes it a new query, of which nothing has been said. It is not live. */
    void forgetResult() {
        answered = false;
        inPieces = false;
    }

    @Override
    protected String name() {
        return name;
    }

    @Override
    protected boolean wantsOnce() {
        return false;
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
    protected void onLive(long snapshot) {
        answered = true;
        forEachHost(host -> stream.coverage.tie(number, host, snapshot));
        stream.coverage.closeGap(number, snapshot);
    }

    @Override
    protected void onInterrupted(long exactAt) {
        forEachHost(host -> stream.coverage.untie(number, host));
        stream.coverage.openGap(number, exactAt);
    }

    @Override
    protected void onResting(String reason) {
        stream.coverage.prolongGap(number);
    }

    @Override
    protected void onLeftBehind(long exactAt) {
        since = exactAt;
        stream.leftBehind.add(number);
    }
}
