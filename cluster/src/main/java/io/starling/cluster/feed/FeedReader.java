package io.starling.cluster.feed;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.View;
import io.starling.model.geo.Box;
import java.util.function.LongConsumer;

/** Subscribes one host's regions at every shard, and moves them from snapshot to snapshot together. */
public final class FeedReader {
    /** Calls {@code onSnapshot}, with rising values, whenever every ready region holds exactly that snapshot. */
    public FeedReader(Env env, LongConsumer onSnapshot) {}

    public void onView(View view) {}

    public void onMessage(Address from, FeedMessage message) {}

    public void open(long region, Box box, RegionSink sink) {}

    public void close(long region) {}

    /** Applies what has arrived. Between calls, every ready region holds exactly the last announced snapshot. */
    public void advance() {}
}
