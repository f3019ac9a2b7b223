package io.starling.cluster.feed;

/** One copy as the feeds know it. */
final class ShardFeed {
    final int shard;
    final ShardWatcher.Contents contents;
    final History history;

    /** The one that has last applied its changes, or is doing so. */
    int thread;

    ShardFeed(int shard, ShardWatcher.Contents contents, long snapshot) {
        this.shard = shard;
        this.contents = contents;
        history = new History(snapshot);
    }
}
