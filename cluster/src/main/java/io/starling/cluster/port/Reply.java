package io.starling.cluster.port;

/** Where one request's outcome goes. It is called on an actor's thread, so it must not block or work for long. */
public interface Reply<T> {
    void done(T value);

    /** The node cannot answer now. The reason is meant for the user. */
    void unavailable(String reason);

    /** Whether the caller has gone, so that work for it can be dropped without an outcome. */
    default boolean isAbandoned() {
        return false;
    }
}
