package io.starling.cluster.ledger;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Cores;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.KeepAlives;
import io.starling.cluster.env.Retention;
import io.starling.cluster.feed.FeedPublisher;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.wire.Envelope;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The actor that keeps a node's copies of the shards. It reads its disk first, and takes part only after that. */
public final class Ledger implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);

    /** The backlog may take this part of the heap. */
    private static final int HEAP_PER_BACKLOG = 8;

    private final Env env;
    private final FeedPublisher feeds;
    private @Nullable OpenLedger open;
    private @Nullable Envelope earlyView;

    public Ledger(Env env, long heapBytes) {
        this(env, heapBytes, Retention.DEFAULT);
    }

    public Ledger(Env env, long heapBytes, Retention retention) {
        this(env, heapBytes, retention, feeds -> feeds);
    }

    /** For tests, which listen to what the feeds are told. */
    Ledger(Env env, long heapBytes, Retention retention, UnaryOperator<ShardWatcher> listening) {
        this.env = env;
        Fork.checkNone(env.disk());
        feeds = new FeedPublisher(env);
        long startNanos = env.nanos();
        long mostBacklogBytes = heapBytes / HEAP_PER_BACKLOG;
        Env.Lane lane = env.newLane("checkpoints");
        var recovery = new LedgerRecovery(env.disk(), env.random().nextLong()).on(Cores.of(env));
        var fences = new AtomicReference<FenceStore>();
        lane.submit(() -> fences.set(recovery.within(heapBytes).run(retention)), () -> {
            if (recovery.copies.count() > 0) {
                LOG.info(
                        "Read {} copies and {} segments of log in {} ms.",
                        recovery.copies.count(),
                        recovery.segments.size(),
                        TimeUnit.NANOSECONDS.toMillis(env.nanos() - startNanos));
            }
            open = new OpenLedger(
                    env,
                    lane,
                    recovery,
                    Objects.requireNonNull(fences.get()),
                    listening.apply(feeds),
                    mostBacklogBytes);
            if (earlyView != null) {
                open.onView(earlyView.getView());
            }
        });
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasFeed()) {
            feeds.onMessage(from, message.getFeed());
        } else if (message.hasKeepAlive()) {
            KeepAlives.send(env, from);
        } else if (open == null && from.slot() == Address.WRITES && message.hasLedger()) {
            BatchIntake.answerNoRoom(env, from);
        } else if (open == null) {
            // Steps and other nodes' messages may be lost at any time, but a view is not sent again.
            earlyView = message.hasView() ? message : earlyView;
        } else if (message.hasLedger()) {
            open.onMessage(from, message);
        } else if (message.hasCuts()) {
            open.onSteps(from, message.getCuts());
        } else if (message.hasRescue()) {
            open.onRescue(message.getRescue());
        } else if (message.hasSieve()) {
            open.onSieve(from, message.getSieve());
        } else if (message.hasView()) {
            open.onView(message.getView());
        }
    }

    @Override
    public void onRoom(Address to) {
        feeds.onRoom(to);
    }

    @Override
    public void onIdle() {
        if (open != null) {
            open.work();
        }
    }
}
