package io.starling.cluster.queries;

import io.starling.model.geo.Box;

/** A region as a gateway sees it. */
final class Route {
    enum State {
        SERVING,
        /** Serving, and its twins should get some of its queries. */
        SHARING,
        RETIRING,
        /** Its parts have ended. */
        CLOSED
    }

    final long region;
    final Box box;
    final HostLink link;
    State state = State.SERVING;
    int share;

    Route(long region, Box box, HostLink link) {
        this.region = region;
        this.box = box;
        this.link = link;
    }

    boolean serving() {
        return state == State.SERVING || state == State.SHARING;
    }
}
