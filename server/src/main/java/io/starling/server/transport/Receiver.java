package io.starling.server.transport;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Envelope;

/** Takes one actor's messages, on that actor's thread. */
@FunctionalInterface
public interface Receiver {
    void receive(Address from, Envelope message);
}
