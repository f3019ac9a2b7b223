package io.starling.cluster.env;

import io.starling.cluster.wire.Envelope;

/** Keeps the connections between a voter and those it would lead open, so that an election need not wait for new ones. */
public final class KeepAlives {
    private static final Envelope KEEP_ALIVE =
            Envelope.newBuilder().setKeepAlive(true).build();

    private KeepAlives() {}

    public static void send(Env env, Address to) {
        env.send(to, KEEP_ALIVE);
    }
}
