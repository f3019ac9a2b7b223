package io.starling.cluster.relay;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Envelope;

/**
 * The actor of a relay, which sorts parcels on their way to and from a group of region hosts.
 *
 * <p>It holds a round's parcels until their senders have all moved on, so that each receiver gets one message for it.
 */
public final class Forwarder implements Actor {
    private final Env env;
    private final Parcels parcels = new Parcels();
    private final Senders senders;
    /** Urgent parcels and repair belong to no round. */
    private final Bundles prompt;

    private final Gathering toHosts;
    private final Gathering fromHosts;

    public Forwarder(Env env) {
        this.env = env;
        senders = new Senders(env, parcels);
        prompt = new Bundles(env);
        // A host can do nothing until all its feeds have come, but a gateway can use any host's results.
        toHosts = new Gathering(env, 1);
        fromHosts = new Gathering(env, 0.5);
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasBundle()) {
            senders.onBundle(from);
            sort(from, message.getBundle(), from.isHost() ? fromHosts : toHosts);
            env.recycle(message);
        }
    }

    @Override
    public void onRoom(Address to) {
        senders.onRoom(to);
    }

    @Override
    public void onLoss(Address to) {
        senders.onLoss(to);
    }

    @Override
    public void onIdle() {
        prompt.send();
        toHosts.review();
        fromHosts.review();
    }

    private void sort(Address from, Bundle bundle, Gathering round) {
        Traffic precedence = Bundles.precedenceOf(bundle);
        Parcels.read(bundle.getParcels(), (sender, to, envelope) -> {
            var way = new Way(parcels.addressOf(to), precedence);
            senders.onParcel(from, way);
            (precedence == Traffic.LIVE ? round.bundles : prompt).add(way, sender, to, envelope);
        });
        if (bundle.getSnapshot() != 0) {
            round.onReached(from, bundle.getSnapshot());
        }
    }
}
