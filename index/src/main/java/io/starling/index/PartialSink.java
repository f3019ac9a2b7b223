package io.starling.index;

/** Receives the changes to the results of a region's standing queries. */
public interface PartialSink {
    /**
     * Reports that one query's result within the region has changed. The first call for a query is a reset.
     *
     * @param tag the value given to {@code watch}
     * @param count the members after this change
     * @param lastMeters for a nearest query with members, the distance of the farthest; else 0
     * @param complete false while a large first result is still being gathered over several calls. A later call is
     *     then certain, and the changes so far describe a true subset of the result.
     * @param change holds an encoded {@code starling.v1.Change} in the given range, until this call returns
     */
    void partial(long tag, int count, double lastMeters, boolean complete, byte[] change, int offset, int length);

    /** Follows a change that held a piece of an unfinished first result, after which the query waits to be asked for more. */
    default void pieceEnded(long tag) {}
}
