package io.starling.cluster.queries.follows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.api.v1.Member;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.rows.IdBytes;
import io.starling.cluster.queries.hosts.Reported;
import io.starling.cluster.queries.hosts.Timeline;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FollowReport;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.Sighting;
import io.starling.cluster.wire.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** All the objects that one gateway follows. A snapshot is published once every session has come that far. */
public final class Follows {
    /** A node that is this late loses its session. Each such loss doubles it, until all are on time again. */
    private static final long LEAST_PATIENCE_NANOS = MILLISECONDS.toNanos(100);

    private static final long MOST_PATIENCE_NANOS = 16 * LEAST_PATIENCE_NANOS;

    /** The snapshots that have been published. */
    public final Reported published = new Reported();

    private record News(FollowSession session, Sighting sighting) {}

    private final Env env;
    private final Timeline timeline;
    private final Map<String, Followed> byId = new HashMap<>();
    private final Set<Followed> unplaced = new LinkedHashSet<>();
    private final Map<String, FollowSession> sessions = new LinkedHashMap<>();
    private final TreeMap<Long, List<News>> unpublished = new TreeMap<>();

    /** Which of each shard's copies is used, counted round and round. */
    private final int[] turns = new int[Shards.COUNT];

    private List<Shard> shards = List.of();
    private int keys;
    private long patienceNanos = LEAST_PATIENCE_NANOS;

    public Follows(Env env, Timeline timeline) {
        this.env = env;
        this.timeline = timeline;
    }

    public Followed follow(String id, Followed.Listener listener) {
        Followed object = byId.computeIfAbsent(id, same -> new Followed(id, IdBytes.shard(id.getBytes(UTF_8))));
        object.listeners.add(listener);
        if (object.session == null) {
            unplaced.add(object);
        }
        return object;
    }

    public void drop(Followed object, Followed.Listener listener) {
        object.listeners.remove(listener);
        if (object.listeners.isEmpty()) {
            byId.remove(object.id);
            unplaced.remove(object);
            FollowSession session = object.session;
            if (session != null) {
                session.remove(object);
                if (session.objects.isEmpty()) {
                    close(session);
                }
            }
        }
    }

    public void onView(View view) {
        shards = view.getShardsList();
    }

    /** Leaves the nodes that are late, and sends the orders that have gathered. */
    public void onCut() {
        if (byId.isEmpty()) {
            unpublished.clear();
            return;
        }
        long now = env.nanos();
        for (FollowSession session : List.copyOf(sessions.values())) {
            if (Math.min(now - session.openedNanos, timeline.lagNanos(session.through, now)) > patienceNanos) {
                patienceNanos = Math.min(MOST_PATIENCE_NANOS, 2 * patienceNanos);
                fail(session);
            }
        }
        unplaced.removeIf(this::place);
        sessions.values().forEach(session -> session.sendIfAtLeast(1));
        newsAt(timeline.newest()); // So that it has snapshots in common with every region host.
    }

    /** Called several times a second. */
    public void keepSessions() {
        if (unplaced.isEmpty() && timeline.lagNanos(published.newest(), env.nanos()) < LEAST_PATIENCE_NANOS / 2) {
            patienceNanos = Math.max(LEAST_PATIENCE_NANOS, patienceNanos / 4);
        }
        sessions.values().forEach(session -> session.sendIfAtLeast(0));
    }

    public void onReport(String node, FollowReport report) {
        FollowSession session = sessions.get(node);
        if (session == null || session.id != report.getSession()) {
            return;
        }
        if (report.getNumber() == session.reports + 1) {
            session.reports++;
            session.through = Math.max(session.through, report.getThrough());
            newsAt(session.through);
            report.getSightingsList().forEach(each -> newsAt(each.getSnapshot()).add(new News(session, each)));
        } else {
            fail(session);
        }
    }

    /** Tells the listeners of each snapshot's changes, and then the caller of that snapshot. */
    public void publish(LongConsumer onSnapshot) {
        while (!unpublished.isEmpty() && isComplete(unpublished.firstKey())) {
            Map.Entry<Long, List<News>> first = unpublished.pollFirstEntry();
            first.getValue().forEach(Follows::apply);
            published.add(first.getKey());
            onSnapshot.accept(published.newest());
        }
    }

    private boolean isComplete(long snapshot) {
        return sessions.values().stream().allMatch(session -> session.through >= snapshot);
    }

    private static void apply(News news) {
        Followed object = news.session.objects.get(news.sighting.getKey());
        if (object != null) {
            Member before = object.member;
            object.known = true;
            object.member = news.sighting.hasMember()
                    ? news.sighting.getMember().toBuilder()
                            .setKey(object.key)
                            .setId(object.id)
                            .build()
                    : null;
            object.listeners.forEach(listener -> listener.onSighting(object, before));
        }
    }

    private List<News> newsAt(long snapshot) {
        return unpublished.computeIfAbsent(snapshot, same -> new ArrayList<>());
    }

    private boolean place(Followed object) {
        String node = nodeOf(object.shard);
        if (!node.isEmpty()) {
            object.key = ++keys & Integer.MAX_VALUE;
            long from = Math.max(published.newest(), timeline.newest());
            sessions.computeIfAbsent(node, same -> new FollowSession(env, node, from))
                    .add(object);
        }
        return !node.isEmpty();
    }

    /** Empty if the shard has no copy. */
    private String nodeOf(int shard) {
        List<String> nodes = shard < shards.size() ? shards.get(shard).getReplicasList() : List.of();
        return nodes.isEmpty() ? "" : nodes.get(Math.floorMod(turns[shard], nodes.size()));
    }

    private void fail(FollowSession session) {
        for (int shard = 0; shard < turns.length; shard++) {
            turns[shard] += nodeOf(shard).equals(session.node) ? 1 : 0;
        }
        for (Followed object : session.objects.values()) {
            object.session = null;
            object.known = false;
            unplaced.add(object);
            object.listeners.forEach(Followed.Listener::onLost);
        }
        close(session);
    }

    private void close(FollowSession session) {
        sessions.remove(session.node);
        session.objects.clear();
        session.end();
    }
}
