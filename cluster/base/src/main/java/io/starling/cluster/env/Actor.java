package io.starling.cluster.env;

import io.starling.cluster.wire.Envelope;

/**
 * A single-threaded state machine. It is constructed on its own thread with its {@link Env}, and may send and schedule
 * from its constructor. An exception from any of its callbacks stops the node.
 */
public interface Actor {
    void onMessage(Address from, Envelope message);

    /** Takes a message of another cluster, in place of {@link #onMessage}. Nothing in it holds for this one. */
    default void onForeign(Address from, Envelope message) {}

    /** A backlog for which {@link Env#hasRoom} said no has drained, or was lost. */
    default void onRoom(Address to) {}

    /**
     * Some of what was sent there before this call may never arrive. Nothing else is a ground for sending again. It comes
     * at once if the peer has crashed, and a good second after a message to one that has vanished. The receiver may see
     * the gap first.
     */
    default void onLoss(Address to) {}

    /** Follows each burst of messages and tasks, so that work can be batched without waiting for a timer. */
    default void onIdle() {}
}
