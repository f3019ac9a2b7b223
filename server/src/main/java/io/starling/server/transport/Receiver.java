package io.starling.server.transport;

import io.starling.cluster.wire.Envelope;

/** Takes an endpoint's messages, on its loop. */
@FunctionalInterface
public interface Receiver {
    /** The message is the parsed frame, whose array now belongs to the receiver. */
    void receive(String fromNode, Frame frame, Envelope message);
}
