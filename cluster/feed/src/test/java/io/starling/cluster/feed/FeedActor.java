package io.starling.cluster.feed;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Envelope;

/** Stands for a ledger that does nothing but feed. */
public record FeedActor(FeedPublisher publisher) implements Actor {
    @Override
    public void onMessage(Address from, Envelope message) {
        publisher.onMessage(from, message.getFeed());
    }

    @Override
    public void onRoom(Address to) {
        publisher.onRoom(to);
    }
}
