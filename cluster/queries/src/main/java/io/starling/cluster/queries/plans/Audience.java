package io.starling.cluster.queries.plans;

import io.starling.cluster.memory.QueryRoom;

/** Many queries that share one way out: a subscriber's stream, or all the one-shot queries. */
public interface Audience {
    /** While it is not, a query whose result changes loses its parts. */
    boolean isReading();

    /** Turns the exact result of the query with this number into that at a later snapshot. */
    void onChange(int number, long snapshot, byte[] change, int offset, int length);

    /** Comes before each result of a nearest query, and may before any other: its members, and the distance of the last. */
    default void onFarthest(int number, int members, double meters) {}

    /** Whether its reader keeps the members, so that a move may leave out what has not changed. */
    default boolean takesLeanMoves() {
        return false;
    }

    Touched touched();

    /** Comes when the first of its plans is touched. */
    default void onTouched() {}

    /** The newest snapshot of all the hosts of its live plans, if that is one and the same. Else 0. */
    default long levelAt() {
        return 0;
    }

    FirstResultPace pace();

    /** The owner of that pace. It waits for first results in this one's place, and may outlast it. */
    default Audience pacer() {
        return this;
    }

    /** What its plans are charged to. */
    QueryRoom room();

    /** How many bytes a second of areas' first results it can take now. */
    long firstBytesPerSecond();
}
