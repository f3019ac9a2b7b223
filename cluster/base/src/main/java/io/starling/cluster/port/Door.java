package io.starling.cluster.port;

/**
 * Closes a node's public port for a while, so that it is like a dead node to all callers. Neither call waits. They come from one
 * thread, and take effect in their order.
 */
public interface Door {
    /**
     * Stops listening, answers the open writes and hangs up.
     *
     * @param then runs on any thread, once every live write that has reached the port has had its ticket
     */
    void shut(Runnable then);

    /** Listens again. */
    void open();
}
