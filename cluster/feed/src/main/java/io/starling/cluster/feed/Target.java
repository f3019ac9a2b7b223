package io.starling.cluster.feed;

import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.wire.FeedRegion;
import io.starling.model.geo.Box;

/** One region of a subscription. */
final class Target {
    final Subscription subscription;
    final long region;
    final Box box;
    final Loaded loaded = new Loaded();

    /** Its place among all of the ledger node's targets. */
    int number;

    Target(Subscription subscription, FeedRegion wanted) {
        this.subscription = subscription;
        region = wanted.getId();
        box = Boxes.of(wanted.getBounds());
    }

    /** The shards whose contents are still to be sent. */
    long lacking() {
        return subscription.order.isOpen() ? subscription.shards & ~loaded.whole() : 0;
    }
}
