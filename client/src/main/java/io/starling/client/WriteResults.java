package io.starling.client;

import io.starling.api.v1.Outcome;

/** What became of a list of writes, by their positions in it. See {@link WriteResult} for the meanings. */
public abstract class WriteResults {
    /** Only the client makes these. */
    protected WriteResults() {}

    public abstract int size();

    public abstract Outcome outcome(int index);

    public abstract long snapshot(int index);

    /** Whether an attempt ended as unknown. A write that then ends as superseded may have been visible meanwhile. */
    public abstract boolean wasUnknown(int index);

    /** The cluster's words if it refused an attempt for lack of memory or for {@code maxIds}, which makes nothing stale. Else empty. */
    public abstract String lackOfRoom(int index);

    public abstract WriteResult get(int index);
}
