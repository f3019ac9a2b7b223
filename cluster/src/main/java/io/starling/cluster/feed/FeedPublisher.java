package io.starling.cluster.feed;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.FeedMessage;
import io.starling.model.ObjectState;

/** Serves the subscriptions of region hosts from this node's copies. */
public final class FeedPublisher implements ShardWatcher {
    public FeedPublisher(Env env) {}

    public void onMessage(Address from, FeedMessage message) {}

    @Override
    public void opened(int shard, Contents contents, long snapshot) {}

    @Override
    public void closed(int shard) {}

    @Override
    public void placed(
            long snapshot, ObjectState now, boolean labelsChanged, boolean wasPresent, int oldLonE7, int oldLatE7) {}

    @Override
    public void removed(long snapshot, int key, int oldLonE7, int oldLatE7) {}

    @Override
    public void reached(int shard, long snapshot) {}

    @Override
    public void flush() {}
}
