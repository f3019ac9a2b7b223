package io.starling.cluster.queries.hosts;

import io.starling.model.geo.Box;

/** A region as a gateway sees it. */
public final class Route {
    enum State {
        SERVING,
        /** It still answers, but its parts should leave. */
        RETIRING,
        /** Its parts have ended. */
        CLOSED
    }

    public final long region;
    public final Box box;
    public final HostLink link;

    /** The region has been exact since this snapshot at the latest. */
    public final long readyBy;

    /** How many parts the gateway has in it. */
    public int parts;

    /** Its parts should leave its host now. */
    public boolean fleeing;

    State state = State.RETIRING;
    int share;

    Route(long region, Box box, HostLink link, long readyBy) {
        this.region = region;
        this.box = box;
        this.link = link;
        this.readyBy = readyBy;
    }

    public boolean isServing() {
        return state == State.SERVING;
    }

    public boolean isClosed() {
        return state == State.CLOSED;
    }
}
