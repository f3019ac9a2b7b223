package io.starling.client;

import io.starling.api.v1.Member;
import java.util.List;

/**
 * How a result differs from the one before it, also across a replaced query or a reconnect: an object enters and leaves
 * in turn. Nothing is decoded until it is read, which must be during the listener's call.
 */
public abstract class Changes {
    /** Only the client makes these. */
    protected Changes() {}

    /** Whether this is the first result of this version of the query. */
    public abstract boolean first();

    /** What {@link StandingQuery#exactThrough} gives during the listener's call, at less cost. */
    public abstract long snapshot();

    /** What {@link StandingQuery#size} gives during the listener's call, at less cost. */
    public abstract int size();

    /**
     * How many members were sent as entered, moved or left, or the size of a result that came whole. It decodes nothing,
     * so it suits monitoring.
     */
    public abstract int count();

    /** Whether the result is the same as before, as it may be after {@link StandingQuery#replace}. */
    public abstract boolean isEmpty();

    public abstract List<Member> entered();

    /** Members with a new report, new labels or a new distance. */
    public abstract List<Member> moved();

    /** As they last were in the result. */
    public abstract List<Member> left();
}
