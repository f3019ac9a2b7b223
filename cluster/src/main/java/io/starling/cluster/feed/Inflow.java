package io.starling.cluster.feed;

import io.starling.api.Bytes;
import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.env.Env;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.FeedSubscribe;
import io.starling.cluster.wire.Shard;
import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * Keeps a host subscribed at one copy of every shard, and puts what comes into its regions' queues.
 *
 * <p>There is one remedy for a shard that has left a node and for a lost message: a new session, which says what the
 * host has. The ledger node goes on from there, and what was on its way is wasted. So other regions or more shards only
 * amend a session, and silence never ends one: on a full link, sending again would keep it full.
 */
final class Inflow {
    private final Env env;
    private final Long2ObjectMap<RegionFeed> regions;
    private final int contentsWindowBytes;
    private final IntConsumer onForgotten;
    private final Sources sources = new Sources();
    private final Openings openings = new Openings();
    private final Map<String, LedgerSession> sessions = new TreeMap<>();

    /** By shard, the snapshot up to which the queues have had the changes. */
    private final long[] through = new long[Shards.COUNT];

    private long lastSession;
    private boolean regionsChanged;

    /** @param onForgotten gets a shard of which no copy has the changes that the regions need */
    Inflow(Env env, Long2ObjectMap<RegionFeed> regions, int contentsWindowBytes, IntConsumer onForgotten) {
        this.env = env;
        this.regions = regions;
        this.contentsWindowBytes = contentsWindowBytes;
        this.onForgotten = onForgotten;
    }

    void onShards(List<Shard> shards) {
        sources.onShards(shards);
        reconcile();
    }

    void onRegionsChanged() {
        regionsChanged = true;
    }

    /**
     * For a host that has no region left. New ones will load from copies that have reached the snapshot, and not from
     * one that was away as long as the host, and is about to be replaced.
     */
    void startOver(long snapshot) {
        reconcile();
        Arrays.setAll(through, shard -> Math.max(through[shard], snapshot));
    }

    /** Returns whether the message counts. Its bytes are not needed afterwards. */
    boolean onData(String node, FeedMessage message) {
        if (message.hasData() && message.getIncarnation() == env.incarnation()) {
            openings.onData(node, message.getSession(), env.nanos());
        }
        LedgerSession session = sessions.get(node);
        if (session == null) {
            return false;
        } else if (!session.owns(message)) {
            sources.onAsked(session.shards, env.nanos()); // The present session's data is queued behind this.
            return false;
        } else if (!session.receive(message)) {
            subscribe(node, session.shards);
            return false;
        } else if (!message.hasData()) {
            return false;
        }
        FeedData data = message.getData();
        Bytes changes = session.changesOf(data);
        if (changes != null) {
            sources.onCrowd(data.getHosts());
        }
        sources.onAsked(changes == null ? session.shards : session.pendingShards() | data.getBehind(), env.nanos());
        if (changes != null) {
            Changes.deliver(changes.array(), changes.from(), changes.to(), regions);
            take(session, data);
        }
        return true;
    }

    /** The snapshot up to which the changes of all shards have come. */
    long complete() {
        long complete = Long.MAX_VALUE;
        for (long snapshot : through) {
            complete = Math.min(complete, snapshot);
        }
        return complete;
    }

    /** Ends a turn of the host. */
    void review(boolean contentsApplied) {
        long now = env.nanos();
        if ((!regions.isEmpty() && sources.review(through, now)) || regionsChanged) {
            reconcile();
        }
        for (LedgerSession session : sessions.values()) {
            session.confirm(contentsApplied, now);
        }
    }

    private void take(LedgerSession session, FeedData data) {
        for (FeedRows contents : data.getContentsList()) {
            RegionFeed region = regions.get(contents.getRegion());
            if (region != null) {
                region.addContents(contents);
            }
        }
        long now = env.nanos();
        for (int i = 0; i < data.getThroughCount(); i++) {
            FeedProgress progress = data.getThrough(i);
            for (long rest = progress.getShards(); rest != 0; rest &= rest - 1) {
                int shard = Long.numberOfTrailingZeros(rest);
                Invariant.check(progress.getSnapshot() >= through[shard], "A shard's feed has gone back");
                if (progress.getSnapshot() > through[shard]) {
                    through[shard] = progress.getSnapshot();
                    sources.onProgress(shard, now);
                }
            }
        }
        if (data.getGone() != 0) {
            session.shards &= ~data.getGone();
            Masks.forEach(data.getGone(), shard -> {
                if (!regions.isEmpty() && !sources.turnFromGone(shard, env.nanos())) {
                    onForgotten.accept(shard);
                }
            });
            reconcile();
        }
    }

    /** Makes the sessions match the regions and the sources. */
    private void reconcile() {
        Map<String, Long> wanted = regions.isEmpty() ? Map.of() : sources.shardsByNode();
        for (String node : List.copyOf(sessions.keySet())) {
            if (!wanted.containsKey(node)) {
                subscribe(node, 0);
                sessions.remove(node);
            }
        }
        wanted.forEach((node, shards) -> {
            LedgerSession session = sessions.get(node);
            if (session == null || !session.canGrowTo(shards)) {
                subscribe(node, shards);
            } else if (session.shards != shards || regionsChanged) {
                session.amend(shards, wanted(shards));
            }
        });
        regionsChanged = false;
    }

    private void subscribe(String node, long shards) {
        LedgerSession before = sessions.put(node, new LedgerSession(env, node, ++lastSession, shards, wanted(shards)));
        if (shards != 0) {
            // Each copy that moves off a node takes a new session. A dead node must not get more time with each.
            long unanswered = before == null ? 0 : before.unansweredShards();
            sources.onOpened(shards & ~unanswered, openings.onOpened(node, lastSession, env.nanos()), env.nanos());
        }
    }

    private FeedSubscribe.Builder wanted(long shards) {
        FeedSubscribe.Builder wanted = FeedSubscribe.newBuilder().setContentsWindowBytes(contentsWindowBytes);
        Progress.tell(shards, through, wanted::addSince);
        regions.forEach((id, region) ->
                wanted.addRegions(region.loaded.toWire().setId(id).setBounds(Boxes.toWire(region.box))));
        return wanted;
    }
}
