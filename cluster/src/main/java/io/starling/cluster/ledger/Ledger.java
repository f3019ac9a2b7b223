package io.starling.cluster.ledger;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.feed.FeedPublisher;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.wire.Envelope;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The actor that keeps a node's copies of the shards. It reads its disk first, and takes part only after that. */
public final class Ledger implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);

    private final FeedPublisher feeds;
    private @Nullable OpenLedger open;
    private @Nullable Envelope earlyView;

    public Ledger(Env env) {
        this(env, null);
    }

    /** For tests: the watcher takes the place of the feeds. */
    Ledger(Env env, @Nullable ShardWatcher watcher) {
        feeds = new FeedPublisher(env);
        long startNanos = env.nanos();
        Env.Lane lane = env.newLane("checkpoints");
        var recovery = new Recovery(env.disk(), env.random().nextLong(), startNanos);
        lane.submit(recovery::run, () -> {
            if (recovery.copies.count() > 0) {
                LOG.info(
                        "Read {} copies and {} segments of log in {} ms.",
                        recovery.copies.count(),
                        recovery.segments.size(),
                        TimeUnit.NANOSECONDS.toMillis(env.nanos() - startNanos));
            }
            open = new OpenLedger(env, lane, recovery, watcher != null ? watcher : feeds);
            if (earlyView != null) {
                open.onView(earlyView.getView());
            }
        });
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasCut()) {
            feeds.feedEvery(message.getCut().getFeedMicros());
        }
        if (message.hasFeed()) {
            feeds.onMessage(from, message.getFeed());
        } else if (open == null) {
            // Cuts and other nodes' messages may be lost at any time, but a view is not sent again.
            earlyView = message.hasView() ? message : earlyView;
        } else if (message.hasLedger()) {
            open.onMessage(from, message.getLedger());
        } else if (message.hasCut()) {
            open.onCut(message.getCut());
        } else if (message.hasView()) {
            open.onView(message.getView());
        }
    }

    @Override
    public void onIdle() {
        if (open != null) {
            open.work();
        }
    }
}
