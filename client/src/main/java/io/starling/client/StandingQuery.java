package io.starling.client;

import io.starling.api.v1.Query;
import io.starling.api.v1.StaleCause;
import java.util.Optional;

/** A query whose result the client keeps current, through reconnects, until it is closed. Any thread may use it. */
public abstract class StandingQuery implements AutoCloseable {
    /** Only the client makes these. */
    protected StandingQuery() {}

    public abstract String name();

    /**
     * Asks another question under this name, as when a rider walks. The old result stays until the new one comes.
     *
     * @return the new version; they count from 1, and one that is soon replaced may never get a result
     */
    public abstract long replace(Query query);

    /** Drops the query. Its last result stays readable, and turns stale. */
    @Override
    public abstract void close();

    /** Decodes the whole result. Before the first one it is empty and stale. */
    public abstract QueryResult result();

    /** The number of members. */
    public abstract int size();

    /** The version that the result answers, or 0 before the first. */
    public abstract long version();

    /** The newest snapshot at which the result is known to be exact, or 0 before the first. It never decreases. */
    public abstract long exactThrough();

    /** Whether the result may be over 500 ms behind the writes. It is exact for its snapshot all the same. */
    public abstract boolean isStale();

    /** Why it is stale, or nothing while it is fresh. If its stream's queries have several causes, this is the commonest. */
    public abstract Optional<StaleCause> staleBecause();

    /** The stream whose {@link StreamProgress} speaks for this result, or -1 while none does. */
    public abstract int streamId();
}
