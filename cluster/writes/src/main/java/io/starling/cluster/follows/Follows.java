package io.starling.cluster.follows;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Member;
import io.starling.cluster.env.Env;
import io.starling.cluster.memory.Share;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.FollowReport;
import io.starling.cluster.wire.Sighting;
import io.starling.cluster.wire.View;
import io.starling.model.SpacePrefix;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/** All the objects that one gateway follows. A snapshot is published once every session has come that far. */
public final class Follows {
    /** A node that is this late loses its session. Each such loss doubles it, until all are on time again. */
    private static final long LEAST_PATIENCE_NANOS = MILLISECONDS.toNanos(100);

    private static final long MOST_SILENCE_NANOS = 16 * LEAST_PATIENCE_NANOS;

    /** To follow an id at another copy takes about this long, so a large session is waited for longer. */
    private static final long PATIENCE_NANOS_PER_ID = 10_000;

    /** More would only queue up at the ledger, in front of those that come next. */
    private static final int MOST_UNANSWERED = 8_000;

    private static final int HEAP_PARTS_FOR_UNPUBLISHED = 16;
    private static final long LEAST_UNPUBLISHED_BYTES = 8 << 20;
    private static final long NEWS_BYTES = 200;

    /** What the node has heard of the cuts. */
    public interface Cuts {
        /** The newest snapshot, or 0. */
        long newest();

        /** How long ago the first later cut arrived, or 0 if none has. */
        long lagNanos(long snapshot, long nowNanos);
    }

    private record News(FollowSession session, Sighting sighting) {
        long bytes() {
            return NEWS_BYTES + sighting.getLabels().size();
        }
    }

    private record Refusal(Followed object, String node) {}

    private final Env env;
    private final Cuts cuts;
    private final Map<ByteString, Followed> byId = new HashMap<>();
    private final ObjectLinkedOpenHashSet<Followed> unplaced = new ObjectLinkedOpenHashSet<>();
    private final List<Refusal> refusals = new ArrayList<>();
    private final Share share;
    private final Map<String, FollowSession> sessions = new LinkedHashMap<>();
    private final TreeMap<Long, List<News>> unpublished = new TreeMap<>();

    /** Which of each shard's copies is used, counted round and round. */
    private final int[] turns = new int[Shards.COUNT];

    /** By shard. A session waits for all its shards, so one empty copy would keep the others going round. */
    private List<List<String>> wholeCopies = List.of();

    private long published;
    private int keys;
    private long patienceNanos = LEAST_PATIENCE_NANOS;

    public Follows(Env env, Cuts cuts, long heapBytes) {
        this(env, cuts, heapBytes, limitBytes -> new Share(new AtomicLongArray(1), 0, limitBytes));
    }

    /** For one of several actors, which divide one limit. */
    public Follows(Env env, Cuts cuts, long heapBytes, LongFunction<Share> shareOf) {
        share = shareOf.apply(heapBytes / HEAP_PARTS_FOR_UNPUBLISHED);
        this.env = env;
        this.cuts = cuts;
    }

    public Followed follow(int space, String id, Followed.Listener listener) {
        Followed object = byId.computeIfAbsent(SpacePrefix.id(space, id), stored -> new Followed(id, stored));
        object.listeners.add(listener);
        if (object.session == null) {
            unplaced.add(object);
        }
        return object;
    }

    public void drop(Followed object, Followed.Listener listener) {
        object.listeners.remove(listener);
        if (object.listeners.isEmpty()) {
            byId.remove(object.storedId);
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

    /** The newest snapshot that has been published, or 0. */
    public long published() {
        return published;
    }

    public void onView(View view) {
        wholeCopies =
                view.getShardsList().stream().map(Configuration::wholeCopies).toList();
    }

    /** Leaves the nodes that are late, and sends the orders that have gathered. */
    public void onCut() {
        share.settle(sessions.isEmpty() ? 0 : unpublishedBytes());
        if (byId.isEmpty()) {
            unpublished.clear();
            return;
        }
        long now = env.nanos();
        for (FollowSession session : List.copyOf(sessions.values())) {
            if (isLeftBehind(session, now)) {
                patienceNanos = Math.min(2 * patienceNanos, 2 * Math.max(MOST_SILENCE_NANOS, lateNanos(session, now)));
                fail(session);
            }
        }
        placeSome();
        sessions.values().forEach(session -> session.sendIfAtLeast(1));
        newsAt(cuts.newest()); // So that it has snapshots in common with every region host.
    }

    /** Called several times a second. */
    public void keepSessions() {
        if (unplaced.isEmpty() && cuts.lagNanos(published, env.nanos()) < LEAST_PATIENCE_NANOS / 2) {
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
            session.heardNanos = env.nanos();
            session.through = Math.max(session.through, report.getThrough());
            newsAt(session.through);
            for (Sighting sighting : report.getSightingsList()) {
                News news = new News(session, sighting);
                newsAt(sighting.getSnapshot()).add(news);
                session.unpublishedBytes += news.bytes();
                session.onAnswer(sighting.getKey());
            }
            report.getRefusedList().forEach(key -> onRefused(session, key));
            session.onHeard(report.getSerializedSize());
            if (unpublishedBytes() > mostUnpublishedBytes()) {
                // First states come a slice at a time, and are charged to their queries as they do.
                restart(Collections.max(sessions.values(), Comparator.comparingLong(each -> each.unpublishedBytes)));
            }
        } else {
            fail(session);
        }
    }

    /** Tells the listeners of the objects that have been refused. */
    public void publishRefusals() {
        refusals.forEach(each -> each.object.listeners.forEach(listener -> listener.onRefused(each.node)));
        refusals.clear();
    }

    /** Tells the listeners of each snapshot's changes, and then the caller of that snapshot. */
    public void publish(LongConsumer onSnapshot) {
        while (!unpublished.isEmpty() && isComplete(unpublished.firstKey())) {
            Map.Entry<Long, List<News>> first = unpublished.pollFirstEntry();
            first.getValue().forEach(Follows::apply);
            published = Math.max(published, first.getKey());
            onSnapshot.accept(published);
        }
    }

    /** While a node still speaks, following its ids elsewhere is worth the work only if the others are less late. */
    private boolean isLeftBehind(FollowSession session, long nowNanos) {
        long workNanos = PATIENCE_NANOS_PER_ID * (session.objects.size() - session.unanswered);
        long lateNanos = lateNanos(session, nowNanos) - workNanos;
        long silentNanos = Math.min(lateNanos, nowNanos - session.heardNanos);
        long othersNanos = sessions.values().stream()
                .filter(other -> !other.equals(session) && nowNanos - other.heardNanos < patienceNanos)
                .mapToLong(other -> lateNanos(other, nowNanos))
                .min()
                .orElse(0);
        return silentNanos > MOST_SILENCE_NANOS || lateNanos > patienceNanos + 2 * othersNanos;
    }

    private long lateNanos(FollowSession session, long nowNanos) {
        return Math.min(nowNanos - session.openedNanos, cuts.lagNanos(session.through, nowNanos));
    }

    private boolean isComplete(long snapshot) {
        return sessions.values().stream().allMatch(session -> session.through >= snapshot);
    }

    private void onRefused(FollowSession session, int key) {
        Followed object = session.objects.get(key);
        if (object != null) {
            session.onAnswer(key);
            refusals.add(new Refusal(object, session.node));
        }
    }

    private long mostUnpublishedBytes() {
        return Math.max(LEAST_UNPUBLISHED_BYTES, share.most());
    }

    private long unpublishedBytes() {
        return sessions.values().stream()
                .mapToLong(each -> each.unpublishedBytes)
                .sum();
    }

    private static void apply(News news) {
        news.session.unpublishedBytes -= news.bytes();
        Followed object = news.session.objects.get(news.sighting.getKey());
        if (object != null) {
            Member before = object.member;
            object.known = true;
            object.member = news.sighting.hasMember() ? memberOf(object, news.sighting) : null;
            object.listeners.forEach(listener -> listener.onSighting(object, before));
        }
    }

    private static Member memberOf(Followed object, Sighting sighting) {
        try {
            return sighting.getMember().toBuilder()
                    .mergeFrom(sighting.getLabels())
                    .setKey(object.key)
                    .setId(object.id)
                    .build();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A ledger node sent broken labels for " + object.id, e);
        }
    }

    /** The oldest and the newest take turns, so that a few new ids need not wait for a million. */
    private void placeSome() {
        int unanswered =
                sessions.values().stream().mapToInt(each -> each.unanswered).sum();
        int most = unpublishedBytes() > mostUnpublishedBytes() / 2 ? 0 : MOST_UNANSWERED - unanswered;
        List<Followed> homeless = new ArrayList<>();
        for (int tries = 0; tries < most && !unplaced.isEmpty(); tries++) {
            Followed object = tries % 2 == 0 ? unplaced.removeLast() : unplaced.removeFirst();
            if (!place(object)) {
                homeless.add(object);
            }
        }
        unplaced.addAll(homeless);
    }

    private List<News> newsAt(long snapshot) {
        return unpublished.computeIfAbsent(snapshot, same -> new ArrayList<>());
    }

    private boolean place(Followed object) {
        String node = nodeOf(object.shard);
        if (!node.isEmpty()) {
            object.key = ++keys & Integer.MAX_VALUE;
            long from = Math.max(published, cuts.newest());
            sessions.computeIfAbsent(node, same -> new FollowSession(env, node, from))
                    .add(object);
        }
        return !node.isEmpty();
    }

    /** Empty if the shard has no copy. */
    private String nodeOf(int shard) {
        List<String> nodes = shard < wholeCopies.size() ? wholeCopies.get(shard) : List.of();
        return nodes.isEmpty() ? "" : nodes.get(Math.floorMod(turns[shard], nodes.size()));
    }

    private void fail(FollowSession session) {
        for (int shard = 0; shard < turns.length; shard++) {
            turns[shard] += nodeOf(shard).equals(session.node) ? 1 : 0;
        }
        restart(session);
    }

    private void restart(FollowSession session) {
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
        unpublished.values().forEach(list -> list.removeIf(news -> news.session.equals(session)));
        session.end();
    }
}
