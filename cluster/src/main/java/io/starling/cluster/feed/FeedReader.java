package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Boxes;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Masks;
import io.starling.cluster.env.Shards;
import io.starling.cluster.env.Snapshots;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedAmendment;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.FeedRegion;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.FeedSubscribe;
import io.starling.cluster.wire.View;
import io.starling.model.geo.Box;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Subscribes one host's regions at every shard, and moves them from snapshot to snapshot together.
 *
 * <p>There is one remedy for a shard that has left a node, a lost message and silence alike: a new session, which says what the host
 * has. The ledger node goes on from there, but passes over the snapshots that were on their way. So other regions
 * or more shards only amend a session.
 */
public final class FeedReader {
    private static final Logger LOG = LoggerFactory.getLogger(FeedReader.class);
    private static final long REVIEW_NANOS = MILLISECONDS.toNanos(125);
    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(700);
    private static final long KEEP_NANOS = SECONDS.toNanos(1);
    private static final long MAX_QUEUED_BYTES = 128L << 20;
    private static final int MAX_KNOWN_SNAPSHOTS = 10_000;

    /** About two milliseconds of loading, between which the ready regions go on. */
    private static final int CONTENTS_BYTES_PER_STEP = 200_000;

    /** A host with long turns loads more in each: for about as long as its changes took. */
    private static final int CONTENTS_BYTES_PER_CHANGE_BYTE = 6;

    /** Merging any sooner would often leave two hosts with no snapshot in common until the next anchor. */
    private static final int BACKLOG_TO_MERGE = 4;

    private final Env env;
    private final LongConsumer onSnapshot;
    private final Sources sources = new Sources();
    private final Map<Long, RegionQueue> regions = new TreeMap<>();
    private final Map<String, Session> sessions = new TreeMap<>();
    private final long[] through = new long[Shards.COUNT];
    private final NavigableSet<Long> known = new TreeSet<>();
    private long position;

    /** The regions cannot be made exact for the snapshots between their position and this one. */
    private long skipTo;

    private long lastSession;
    private boolean regionsChanged;
    private boolean reviewing;

    /** Calls {@code onSnapshot}, with rising values, whenever every ready region holds exactly that snapshot. */
    public FeedReader(Env env, LongConsumer onSnapshot) {
        this.env = env;
        this.onSnapshot = onSnapshot;
    }

    public void onView(View view) {
        sources.onShards(view.getShardsList());
        reconcile();
    }

    public void onMessage(Address from, FeedMessage message) {
        if (!message.hasData() || regions.isEmpty()) {
            return;
        }
        FeedData data = message.getData();
        // Even a message of an old session names true snapshots, and no other may name them again.
        data.getSnapshotsList().forEach(this::learn);
        Session session = sessions.get(from.node());
        if (session == null
                || message.getIncarnation() != env.incarnation()
                || message.getSession() != session.number) {
            return;
        }
        if (data.getNumber() != ++session.received) {
            subscribe(from.node(), session.shards);
            return;
        }
        long now = env.nanos();
        if (data.getAmendment() == session.amendment) {
            session.agreedNanos = now;
        }
        if (data.getSkipTo() > skipTo) {
            skipTo = data.getSkipTo();
            known.headSet(skipTo).clear();
        }
        for (FeedRows rows : data.getRowsList()) {
            RegionQueue region = regions.get(rows.getRegion());
            if (region != null) {
                region.add(rows);
            }
        }
        for (FeedProgress progress : data.getThroughList()) {
            Masks.forEach(progress.getShards(), shard -> {
                through[shard] = progress.getSnapshot();
                sources.onProgress(shard);
            });
            learn(progress.getSnapshot());
        }
        if (data.getGone() != 0) {
            session.shards &= ~data.getGone();
            Masks.forEach(data.getGone(), this::onGone);
            reconcile();
        }
    }

    /** The ledger nodes that this host keeps having to turn from. */
    public List<String> unreachable() {
        return regions.isEmpty() ? List.of() : sources.unreachable();
    }

    public void open(long region, Box box, RegionSink sink) {
        regions.put(region, new RegionQueue(box, sink));
        regionsChanged = true;
        if (!reviewing) {
            reviewing = true;
            env.schedule(REVIEW_NANOS, this::review);
        }
    }

    public void close(long region) {
        regionsChanged |= regions.remove(region) != null;
    }

    /** Applies what has arrived. Between calls, every ready region holds exactly the last announced snapshot. */
    public void advance() {
        if (regionsChanged) {
            reconcile();
        }
        long complete = Long.MAX_VALUE;
        for (long snapshot : through) {
            complete = Math.min(complete, snapshot);
        }
        long queuedBytes = queuedBytes();
        NavigableSet<Long> due = known.headSet(complete, true);
        boolean merge = due.size() >= BACKLOG_TO_MERGE;
        while (!due.isEmpty()) {
            long snapshot = due.first();
            due.remove(snapshot);
            if (!merge || due.isEmpty() || Snapshots.isAnchor(snapshot)) {
                moveTo(snapshot);
            }
        }
        if (!regions.isEmpty() && sources.review(through, env.nanos())) {
            reconcile();
        }
        long contentsBytes = CONTENTS_BYTES_PER_STEP + CONTENTS_BYTES_PER_CHANGE_BYTE * (queuedBytes - queuedBytes());
        for (RegionQueue region : regions.values()) {
            if (!region.ready && !region.load(position, contentsBytes)) {
                env.execute(() -> {}); // The host calls again when it is next idle.
                return;
            }
        }
    }

    private long queuedBytes() {
        long bytes = 0;
        for (RegionQueue region : regions.values()) {
            bytes += region.bytes();
        }
        return bytes;
    }

    private void moveTo(long snapshot) {
        position = snapshot;
        for (RegionQueue region : regions.values()) {
            if (region.filledBy(snapshot)) {
                region.applyThrough(snapshot, 0);
                if (!region.ready) {
                    region.ready = true;
                    region.sink.ready();
                }
                region.sink.reached(snapshot);
            }
        }
        onSnapshot.accept(snapshot);
    }

    private void learn(long snapshot) {
        if (snapshot > position && snapshot >= skipTo && known.add(snapshot) && known.size() > MAX_KNOWN_SNAPSHOTS) {
            known.pollFirst();
        }
    }

    private void onGone(int shard) {
        if (!regions.isEmpty() && !sources.turnFromGone(shard, env.nanos())) {
            loseAll("no copy of shard " + shard + " has the changes that they need");
        }
    }

    private void loseAll(String cause) {
        List<RegionQueue> lost = List.copyOf(regions.values());
        if (!lost.isEmpty()) {
            LOG.warn("The {} regions of host {} will be rebuilt: {}", lost.size(), env.self(), cause);
            regions.clear();
            reconcile();
            lost.forEach(region -> region.sink.lost());
        }
    }

    private void review() {
        reviewing = !regions.isEmpty();
        if (!reviewing) {
            return;
        }
        env.schedule(REVIEW_NANOS, this::review);
        long now = env.nanos();
        new TreeMap<>(sessions).forEach((node, session) -> keepUp(node, session, now));
        if (queuedBytes() > MAX_QUEUED_BYTES) {
            loseAll("over " + (MAX_QUEUED_BYTES >> 20) + " MB of changes were waiting");
        }
    }

    private void keepUp(String node, Session session, long nowNanos) {
        if (nowNanos - session.agreedNanos > SILENCE_NANOS) {
            if (session.shards == Masks.ALL) {
                sources.turn(Masks.ALL, nowNanos); // There is no other source to compare it with.
            }
            subscribe(node, session.shards);
            reconcile();
        } else if (nowNanos - session.keptNanos > KEEP_NANOS) {
            session.keptNanos = nowNanos;
            send(node, FeedMessage.newBuilder().setSession(session.number).setKeep(true));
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
            Session session = sessions.get(node);
            if (session != null && session.shards == shards && !regionsChanged) {
                return;
            }
            if (session != null && session.canGrowTo(shards)) {
                amend(node, session, shards);
            } else {
                subscribe(node, shards);
            }
        });
        regionsChanged = false;
    }

    private void subscribe(String node, long shards) {
        Session session = new Session(++lastSession, shards, env.nanos());
        sessions.put(node, session);
        sources.onAsked(shards, env.nanos());
        send(node, FeedMessage.newBuilder().setSession(session.number).setSubscribe(wanted(shards)));
    }

    private void amend(String node, Session session, long shards) {
        session.shards = shards;
        session.everShards |= shards;
        var amendment =
                FeedAmendment.newBuilder().setNumber(++session.amendment).setWanted(wanted(shards));
        send(node, FeedMessage.newBuilder().setSession(session.number).setAmendment(amendment));
    }

    private FeedSubscribe.Builder wanted(long shards) {
        FeedSubscribe.Builder wanted =
                FeedSubscribe.newBuilder().addAllSince(Progress.of(shards, shard -> through[shard]));
        regions.forEach((id, region) -> wanted.addRegions(FeedRegion.newBuilder()
                .setId(id)
                .setBounds(Boxes.toWire(region.box))
                .setLoaded(region.loaded)));
        return wanted;
    }

    private void send(String node, FeedMessage.Builder message) {
        message.setIncarnation(env.incarnation());
        env.send(
                new Address(node, Address.LEDGER),
                Envelope.newBuilder().setFeed(message).build());
    }

    private static final class Session {
        final long number;
        long shards;
        long everShards;
        long received;
        long amendment;

        /** When the node last spoke and knew of all amendments. */
        long agreedNanos;

        long keptNanos;

        Session(long number, long shards, long nowNanos) {
            this.number = number;
            this.shards = shards;
            everShards = shards;
            agreedNanos = nowNanos;
            keptNanos = nowNanos;
        }

        /** Rows do not name their shard, so none can be taken out of a session while its rows may be on their way. */
        boolean canGrowTo(long wanted) {
            return (wanted & everShards) == shards;
        }
    }
}
