package io.starling.cluster.queries.streams;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.api.v1.GatewayStatus;
import io.starling.api.v1.WatchOp;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Env;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.queries.limits.Commons;
import io.starling.cluster.queries.plans.Plans;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.queries.plans.Searches;
import io.starling.cluster.queries.roads.Atlas;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.timeline.Timeline;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An actor's streams, which take turns to have their operations applied and each get progress in time. */
public final class Streams {
    private static final Logger LOG = LoggerFactory.getLogger(Streams.class);

    /** Above the pace of an idle cluster's cuts, so that the same snapshot is seldom sent twice. */
    static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(60);

    /** Progress without results goes out at once to a few streams, and at most 20,000 times a second in all. */
    private static final long PROGRESS_NANOS_PER_STREAM = 50_000;

    // Work is counted in watches of an ordinary size. A stream's share for each cut grows with its queries.
    private static final int WORK_PER_TURN = 2000;
    private static final int LEAST_WORK_PER_CUT = 4000;
    private static final int QUERIES_PER_EXTRA_WORK = 4;

    private static final int HEAP_PARTS_FOR_QUERIES = 4;
    private static final int HEAP_PARTS_FOR_OPERATIONS = 8;
    private static final int HEAP_PARTS_FOR_HELD_RESULTS = 16;

    public final Roll roll;
    final Mailbox mailbox;

    /** How many streams and queries it has had. */
    int serials;

    final Searches searches;
    final Atlas atlas;
    final MapChanges mapChanges;

    private final Env env;
    private final Timeline timeline;
    private final ReadBarrier barrier;
    private final Plans plans;
    private final Watches watches;
    private final HeldResults.Spares spares;
    private final LateResults.Shared lateShared;

    /** In the order of their last progress. */
    private final ObjectLinkedOpenHashSet<WatchStream> open = new ObjectLinkedOpenHashSet<>();

    /** The streams with results or receipts that have not left. */
    private final List<WatchStream> withNews = new ArrayList<>();

    /** The streams with operations or queries that wait, and those of them that can go on before the next cut. */
    private final Set<WatchStream> waiting = new LinkedHashSet<>();

    private final ArrayDeque<WatchStream> ready = new ArrayDeque<>();
    private final ArrayDeque<WatchStream> closing = new ArrayDeque<>();
    private final AtomicLong streamsOfNode;
    private final AtomicLong operationBytes;
    private final long mostOperationBytes;
    private final DoubleConsumer freshnessSeconds;

    public Streams(Env env, Mailbox mailbox, Timeline timeline, ReadBarrier barrier, Plans plans, Commons commons) {
        this.env = env;
        this.mailbox = mailbox;
        this.plans = plans;
        searches = plans.searches;
        this.timeline = timeline;
        this.barrier = barrier;
        watches = new Watches(
                plans,
                timeline,
                commons.room(Commons.Room.STANDING_QUERIES, env.room(), HEAP_PARTS_FOR_QUERIES),
                commons.count(Commons.Count.STANDING_QUERIES));
        roll = new Roll(env, open, plans, watches);
        atlas = commons.atlas;
        mapChanges = new MapChanges(atlas, plans, watches, env.nanos());
        long resultBytes = commons.heapBytes / HEAP_PARTS_FOR_HELD_RESULTS;
        spares = new HeldResults.Spares(commons.share(Commons.Buffer.HELD_RESULTS, resultBytes), commons.actors);
        lateShared = new LateResults.Shared(commons.share(Commons.Buffer.LATE_RESULTS, resultBytes));
        streamsOfNode = commons.count(Commons.Count.STREAMS);
        operationBytes = commons.count(Commons.Count.OPERATION_BYTES);
        mostOperationBytes = commons.heapBytes / HEAP_PARTS_FOR_OPERATIONS;
        freshnessSeconds = env.meters()
                .histogram(
                        "freshness_seconds",
                        "At each progress, how long ago the oldest write that it may lack arrived.");
    }

    /** May be called from any thread. */
    public QueryPort.Stream connect(Account account, QueryPort.Subscriber subscriber) {
        return new Inbox(env, this, account, subscriber);
    }

    public boolean isEmpty() {
        return open.isEmpty();
    }

    public boolean awaitsCut() {
        return !waiting.isEmpty();
    }

    /** Must come before anything is said of the snapshot. */
    public void beforeSnapshot(long snapshot) {
        watches.escorts.haltTrailing(snapshot);
    }

    public void onCut() {
        mapChanges.review(env.nanos());
        watches.escorts.review(env.nanos());
        ready.clear();
        waiting.removeIf(stream ->
                stream.operations.isEmpty() && stream.leftBehind.isEmpty() && barrier.hasPassed(stream.openedNanos));
        for (WatchStream stream : waiting) {
            stream.allowance = LEAST_WORK_PER_CUT + stream.queries() / QUERIES_PER_EXTRA_WORK;
            ready.add(stream);
        }
    }

    /** Applies some operations and releases some queries of closed streams. Returns whether more can be done now. */
    public boolean turn() {
        spares.settle();
        lateShared.settle();
        int left = WORK_PER_TURN;
        while (left > 0 && !closing.isEmpty()) {
            StandingQuery query = closing.getFirst().takeAny();
            if (query == null) {
                closing.removeFirst();
                left--;
            } else {
                left -= query.weight();
                watches.release(query);
            }
        }
        for (left = WORK_PER_TURN; left > 0 && !ready.isEmpty(); ) {
            int share = Math.max(1, left / ready.size());
            WatchStream stream = ready.removeFirst();
            int done = work(stream, Math.min(share, stream.allowance));
            stream.allowance -= done;
            left -= done;
            if (done > 0 && stream.allowance > 0) {
                ready.add(stream);
            }
        }
        if (watches.room.isOverdrawn() && closing.isEmpty() && !open.isEmpty()) {
            shrink(Collections.max(open, Comparator.comparingLong(WatchStream::bytes)));
        }
        return !ready.isEmpty() || !closing.isEmpty();
    }

    /** Queries that have grown since they were let in are set aside, newest first. A stream that has none is ended. */
    private void shrink(WatchStream stream) {
        int done = 0;
        for (int number = stream.numbers() - 1;
                number >= 0 && done < WORK_PER_TURN && !watches.room.fits(QueryRoom.LARGE_BYTES);
                number--) {
            StandingQuery query = stream.running(number);
            done += query != null && plans.takeBackGrowth(query) ? query.weight() : 0;
        }
        if (done == 0) {
            end(stream, watches.lackOfMemory());
        }
    }

    /** Sends frames to the streams that have results and wait for none of their own hosts. */
    public void sendLevel() {
        long now = env.nanos();
        withNews.removeIf(stream -> {
            if (!(stream.outlet.results.isEmpty() && stream.touched().isEmpty()) && stream.isLevel()) {
                plans.publish(stream);
                offerFrames(stream, now);
                stream.listed = stream.isHoldingNews();
            }
            return !stream.listed;
        });
    }

    /** Sends frames to each stream that has news or has waited long enough. */
    public void sendAll() {
        plans.publishAll();
        long now = env.nanos();
        long paceNanos = Math.min(HEARTBEAT_NANOS, streamsOfNode.get() * PROGRESS_NANOS_PER_STREAM);
        for (WatchStream stream : open) {
            if (now - stream.progressNanos < paceNanos) {
                break;
            }
            if (!stream.listed) {
                onNews(stream);
            }
        }
        withNews.removeIf(stream -> {
            offerFrames(stream, now);
            stream.listed = stream.isHoldingNews();
            return !stream.listed;
        });
    }

    /** Ends the streams that have no future here. */
    public void endHopeless() {
        long now = env.nanos();
        Optional<String> refusal = timeline.lease.lastingRefusal(now);
        for (WatchStream stream : List.copyOf(open)) {
            if (refusal.isPresent()) {
                end(stream, refusal.get());
            } else if (stream.inbox.account.end().isPresent()) {
                end(stream, stream.inbox.account.end().get());
            } else if (stream.outlet.hasStoppedReading(now)) {
                end(stream, "The subscriber has stopped reading. Connect again.");
            }
        }
    }

    /** The newest snapshot of the stream with the most queries, which stands for them all, or the newest cut's. */
    public long describe(GatewayStatus.Builder status) {
        int late = 0;
        int slow = 0;
        WatchStream largest = null;
        for (WatchStream stream : open) {
            if (stream.outlet.isSlow()) {
                slow++;
            } else if (stream.progression.snapshot() != 0) {
                late += stream.progression.staleQueries();
                largest = largest == null || stream.queries() > largest.queries() ? stream : largest;
            }
        }
        status.setStreams(open.size())
                .setQueries(watches.queries())
                .setLateQueries(late)
                .setSlowStreams(slow);
        return largest == null ? timeline.newest() : largest.progression.snapshot();
    }

    /** How many queries are stale, by cause. */
    public Map<String, Integer> staleQueries() {
        Map<String, Integer> counts = new TreeMap<>();
        long now = env.nanos();
        for (WatchStream stream : open) {
            // A slow subscriber's own lateness is not the cluster's.
            long snapshot = stream.outlet.isSlow() || stream.progression.snapshot() == 0
                    ? Math.min(timeline.newest(), stream.outlet.staleness.sendsThrough())
                    : stream.progression.snapshot();
            stream.outlet.countStale(snapshot, stream.queries(), now, counts);
        }
        return counts;
    }

    void onNews(WatchStream stream) {
        stream.listed = true;
        withNews.add(stream);
    }

    QueryRoom room() {
        return watches.room;
    }

    boolean holdOperations(long bytes) {
        return operationBytes.addAndGet(bytes) <= mostOperationBytes;
    }

    WatchStream open(QueryPort.Subscriber subscriber, Inbox inbox, long nowNanos) {
        WatchStream stream = new WatchStream(
                this,
                new Outlet(
                        inbox.account.number,
                        subscriber,
                        timeline,
                        new Trails(timeline, plans.follows, inbox.account.number, nowNanos),
                        spares,
                        lateShared),
                inbox,
                timeline,
                nowNanos);
        open.addAndMoveToFirst(stream);
        streamsOfNode.incrementAndGet();
        waiting.add(stream);
        return stream;
    }

    /** A ping counts at once. The others wait for their read barrier. */
    void accept(WatchStream stream, List<CheckedOp> operations) {
        for (CheckedOp op : operations) {
            if (op.kind() == WatchOp.OpCase.PING) {
                stream.outlet.pings.add(op.number(), op.arrivedNanos());
                stream.outlet.unread.onRead(op.since());
            }
            if (stream.closed || op.kind() == WatchOp.OpCase.PING) {
                stream.inbox.hold(-op.heapBytes());
            } else {
                stream.operations.add(op);
                waiting.add(stream);
            }
        }
    }

    void close(WatchStream stream) {
        if (!stream.closed) {
            stream.closed = true;
            stream.inbox.hold(
                    -stream.operations.stream().mapToLong(CheckedOp::heapBytes).sum());
            stream.operations.clear();
            stream.outlet.close();
            open.remove(stream);
            streamsOfNode.decrementAndGet();
            waiting.remove(stream);
            closing.add(stream);
        }
    }

    void end(WatchStream stream, String reason) {
        if (!stream.closed) {
            LOG.warn("Ended a stream of {} queries: {}", stream.queries(), reason);
            close(stream);
            stream.outlet.subscriber.ended(reason);
        }
    }

    private void offerFrames(WatchStream stream, long nowNanos) {
        if (stream.closed || !barrier.hasPassed(stream.openedNanos)) {
            return;
        }
        Outlet outlet = stream.outlet;
        if (outlet.staleness.pauses(nowNanos)) {
            return;
        }
        boolean wasSlow = outlet.isSlow();
        outlet.checkBacklog(stream.queries(), stream.wantsMoves, nowNanos);
        if (outlet.isSlow() && !wasSlow) {
            LOG.info("A subscriber with {} queries reads too slowly, and gets their changes merged", stream.queries());
        }
        if (!stream.leftBehind.isEmpty()) {
            waiting.add(stream);
        }
        boolean overdue = outlet.isSlow() || nowNanos - stream.progressNanos >= HEARTBEAT_NANOS;
        if (!outlet.takesProgress()) {
            stream.progression.setAside(stream.queries(), nowNanos);
        } else if (stream.progression.send(overdue, stream.queries(), nowNanos)) {
            stream.progressNanos = nowNanos;
            open.addAndMoveToLast(stream);
            freshnessSeconds.accept(timeline.ageNanos(stream.progression.snapshot(), nowNanos) / 1e9);
        }
        outlet.catchUp(nowNanos);
    }

    /** Returns how much it did, which is about the share or less. */
    private int work(WatchStream stream, int share) {
        if (stream.closed || !stream.outlet.hasRoomForWatches()) {
            return 0;
        }
        int done = 0;
        while (done < share && !stream.leftBehind.isEmpty()) {
            StandingQuery query = stream.numbered(stream.leftBehind.removeFirstInt());
            watches.resume(query);
            done += query.weight();
        }
        long bytes = 0;
        while (done < share
                && !stream.operations.isEmpty()
                && barrier.hasPassed(stream.operations.getFirst().arrivedNanos())) {
            CheckedOp op = stream.operations.removeFirst();
            if (op.kind() == WatchOp.OpCase.WATCH) {
                watches.watch(stream, op);
            } else if (op.kind() == WatchOp.OpCase.UNWATCH) {
                watches.unwatch(stream, op.name());
            }
            Request request = op.request();
            done += request == null ? 1 : request.search().weight();
            bytes += op.heapBytes();
        }
        stream.inbox.hold(-bytes);
        if (done > 0 && !stream.listed) {
            onNews(stream);
        }
        return done;
    }
}
