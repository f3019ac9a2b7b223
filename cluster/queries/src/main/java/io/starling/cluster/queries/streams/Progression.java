package io.starling.cluster.queries.streams;

/** Decides when a stream's results leave, and what its progress says. */
sealed interface Progression permits InOrder, Eager {
    /** Takes a result. It is the {@code first} while the subscriber has had no whole one of the query. */
    void add(int number, long snapshot, byte[] change, int offset, int length, boolean more, boolean first);

    /** The number is of a new query, or of none. */
    void forget(int number);

    /**
     * Sends what can be sent, with progress.
     *
     * @param overdue whether there must be progress, even if it says nothing new
     * @return whether there was any
     */
    boolean send(boolean overdue, int queries, long nowNanos);

    /** Hands the outlet what results it can, while no progress would reach the subscriber. */
    void setAside(int queries, long nowNanos);

    /** How many queries the subscriber has been told are stale by themselves. */
    int staleQueries();

    /** Whether it is one of those. */
    boolean isStale(int number);

    /** The newest snapshot of a progress. */
    long snapshot();
}
