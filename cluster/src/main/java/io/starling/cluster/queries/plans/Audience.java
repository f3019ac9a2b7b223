package io.starling.cluster.queries.plans;

import io.starling.cluster.region.QueryRoom;

/** Many queries that share one way out: a subscriber's stream, or all the one-shot queries. */
public interface Audience {
    /** While it is not, a query whose result changes loses its parts. */
    boolean isReading();

    /** Turns the exact result of the query with this number into that at a later snapshot. */
    void onChange(int number, long snapshot, byte[] change, int offset, int length);

    Pace pace();

    /** What its plans are charged to. */
    QueryRoom room();

    /** How many bytes a second of areas' first results it can take now. */
    long firstBytesPerSecond();
}
