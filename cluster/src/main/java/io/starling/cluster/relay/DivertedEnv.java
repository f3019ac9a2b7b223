package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.wire.Envelope;
import java.util.function.BiConsumer;

/** An actor's world, with its messages given to someone else to send. */
final class DivertedEnv extends ForwardingEnv {
    private final BiConsumer<Address, Envelope> sender;

    DivertedEnv(Env env, BiConsumer<Address, Envelope> sender) {
        super(env);
        this.sender = sender;
    }

    @Override
    public void send(Address to, Envelope message) {
        sender.accept(to, message);
    }
}
