package io.starling.cluster.env;

import io.starling.cluster.wire.Envelope;

/** Keeps the connections between a voter and those it would lead open, so that an election need not wait for new ones. */
public final class Knocks {
    private static final Envelope KNOCK = Envelope.newBuilder().setKnock(true).build();

    private Knocks() {}

    public static void send(Env env, Address to) {
        env.send(to, KNOCK);
    }
}
