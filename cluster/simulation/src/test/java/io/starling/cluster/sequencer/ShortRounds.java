package io.starling.cluster.sequencer;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Envelope;

/** A tap for tests that count on the shortest rounds. It keeps from the cutter that writes stream in. */
public final class ShortRounds {
    private ShortRounds() {}

    public static Envelope pass(Address from, Address to, Envelope message) {
        if (!message.getCuts().hasBeat()) {
            return message;
        }
        Envelope.Builder plain = message.toBuilder();
        plain.getCutsBuilder().getBeatBuilder().clearFirstRequestMicros().clearLastRequestMicros();
        return plain.build();
    }
}
