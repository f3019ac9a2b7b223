package io.starling.index.results;

/** Receives the changes to the results of a region's standing queries. The limits here are lower in a small room. */
public interface PartialSink {
    /** A piece of an area's first result ends with the member that takes it past this. */
    int PIECE_BYTES = 600 << 10;

    /**
     * Any other change of an area that passes this is not sent, and the area starts afresh in pieces. A nearest query's
     * change has at most k members, so the limits on labels keep it under 17 MB.
     */
    int CHANGE_BYTES = 8 << 20;

    /** Once one settle's changes pass this, each further one of over {@link #SHORT_BYTES} is put off. */
    int SETTLE_BYTES = 24 << 20;

    /** Less than a query's share of a host's memory. */
    int SHORT_BYTES = 1 << 10;

    /** With this bit in its tag, a query's moves leave out an epoch and labels that have not changed. */
    long LEAN_MOVES = 1L << 62;

    /** With this bit in its tag, a query's members leave with their ids. */
    long NAMED_LEAVERS = 1L << 63;

    /**
     * Reports that one query's result within the region has changed. A query's first change is a reset, unless it
     * started from a result that the subscriber had.
     *
     * @param tag the value given to {@code watch} or {@code move}
     * @param count the members after this change
     * @param lastMeters for a complete nearest result with members, the distance of the farthest, rounded up by less
     *     than a part in a million but not past its reach; else 0
     * @param complete false if the result is not known at this snapshot. Either a circle or area is still being gathered,
     *     and the changes so far describe a true subset. Or the query has been put off: then this
     *     change is empty, and the next is a reset.
     * @param change holds a packed change at the settle's snapshot, in the given range, until this call returns
     */
    void partial(long tag, int count, double lastMeters, boolean complete, byte[] change, int offset, int length);

    /** Follows a change that held a piece of an unfinished first result, after which the query waits to be asked for more. */
    default void pieceEnded(long tag) {}

    /** Follows the empty change of a query that has been put off. */
    default void putOff(long tag) {}

    /**
     * Comes in place of a change if the index's room is limited, and too small for the query. Its result is not known at
     * this snapshot, and nothing more comes unless it is moved.
     */
    default void refused(long tag) {}
}
