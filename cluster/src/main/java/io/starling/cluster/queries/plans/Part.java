package io.starling.cluster.queries.plans;

import io.starling.cluster.queries.hosts.Route;

/** One query in one region. */
final class Part {
    enum State {
        /** It waits for its audience's pace. */
        UNSENT,
        /** Its piece of a large area is being cut. */
        CUTTING,
        SENT,
        /** The host has sent some of the result. */
        BEGUN,
        /** The host waits to be asked for more of it. */
        AWAITING_PULL,
        ENDED
    }

    final Plan plan;
    final Route route;
    long id;
    State state = State.UNSENT;

    /** The host has something in this part's slot. */
    boolean installed;

    /** The snapshot of its first entry, or 0. */
    long begunAt;

    /** What the pace was charged for the piece that it owes. */
    int expectedBytes;

    int areaBytes;

    // As of the entries that have been applied. A shortcut leaves them as they were.
    boolean whole;
    int count;
    double lastMeters;

    Part(Plan plan, Route route) {
        this.plan = plan;
        this.route = route;
    }
}
