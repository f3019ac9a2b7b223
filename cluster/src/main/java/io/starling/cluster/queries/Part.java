package io.starling.cluster.queries;

/** One standing query in one region. */
final class Part {
    final Plan plan;
    /** Its place among the plan's parts. */
    final int index;

    long id;
    Route route;

    /** The region has sent some of the result, and all of it. */
    boolean begun;

    boolean complete;

    /** The subscriber has had the part's first piece. */
    boolean published;

    int count;
    double lastMeters;
    int firstPiece = Pieces.NONE;
    int lastPiece;

    Part(Plan plan, Route route, int index) {
        this.plan = plan;
        this.route = route;
        this.index = index;
    }

    void begin(Route in) {
        route = in;
        begun = false;
        complete = false;
        published = false;
        count = 0;
        lastMeters = 0;
    }
}
