package io.starling.cluster.queries;

import io.starling.api.v1.GatewayStatus;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.QueryPort.Subscriber;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's streams, which take turns to have their queries planned and each get progress in time. */
final class Streams {
    private static final Logger LOG = LoggerFactory.getLogger(Streams.class);

    /** Above the pace of an idle cluster's cuts, so that the same snapshot is seldom sent twice. */
    private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final long SLOWEST_PACE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** Every progress lists all the stale queries, so a long list is sent less often. */
    private static final long PROGRESS_NANOS_PER_LATE_QUERY = TimeUnit.MICROSECONDS.toNanos(12);

    /** Progress without results goes out at each step to a few streams, and at most 20,000 times a second in all. */
    private static final long PROGRESS_NANOS_PER_STREAM = TimeUnit.MICROSECONDS.toNanos(50);

    private static final long MOST_BARRIER_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A polygon with many corners costs a host as much as many ordinary parts. */
    private static final int QUERY_BYTES_PER_PART = 1024;

    private static final int RELEASES_PER_TURN = 2000;

    private final Outlet.Moment moment = new Outlet.Moment();

    private final Quota quota = new Quota();
    private final Env env;
    private final Plans plans;
    private final WatchOps ops;
    private final QueryMemory memory;
    private final Freshness freshness;
    private final List<WatchStream> open = new ArrayList<>();
    private final Set<WatchStream> awaitingBarrier = new LinkedHashSet<>();
    private final Set<WatchStream> wantingPlans = new LinkedHashSet<>();
    private final ArrayDeque<WatchStream> closing = new ArrayDeque<>();
    private int opened;

    Streams(Env env, Plans plans, Freshness freshness, QueryMemory memory) {
        this.memory = memory;
        this.env = env;
        this.plans = plans;
        this.freshness = freshness;
        ops = new WatchOps(plans, memory);
    }

    boolean isEmpty() {
        return open.isEmpty();
    }

    WatchStream open(Subscriber subscriber, long now) {
        Outlet outlet = new Outlet(subscriber, moment, now);
        WatchStream stream =
                plans.shortcuts.add(slot -> new WatchStream(++opened, slot, outlet, now, wantingPlans::add));
        open.add(stream);
        awaitingBarrier.add(stream);
        return stream;
    }

    void apply(WatchStream stream, WatchOps.Checked op) {
        if (!stream.closed) {
            ops.apply(stream, op);
            if (op.search() != null) {
                awaitingBarrier.add(stream);
            }
        }
    }

    void close(WatchStream stream) {
        if (!stream.closed) {
            stream.closed = true;
            memory.onClosed(stream);
            open.remove(stream);
            awaitingBarrier.remove(stream);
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

    boolean awaitsBarrier() {
        return !awaitingBarrier.isEmpty();
    }

    void onBarrier() {
        awaitingBarrier.removeIf(stream -> !stream.onBarrier(freshness));
    }

    void onNewMap() {
        open.forEach(WatchStream::onNewMap);
    }

    boolean hasBulkWork() {
        return !wantingPlans.isEmpty() || !closing.isEmpty();
    }

    /** Plans some queries and releases some of a closed stream. Returns false if it had to leave work undone. */
    boolean turn() {
        for (int i = 0; i < RELEASES_PER_TURN && !closing.isEmpty(); i++) {
            StandingQuery query = closing.getFirst().takeAny();
            if (query == null) {
                plans.shortcuts.remove(closing.removeFirst());
            } else {
                ops.release(query);
            }
        }
        int budget = quota.items(env.nanos());
        for (int left = wantingPlans.size(); left > 0 && budget > 0; left--) {
            WatchStream stream = wantingPlans.iterator().next();
            wantingPlans.remove(stream);
            if (stream.wantsPlans() && stream.outlet.hasRoomForResults()) {
                budget -= plan(stream, Math.max(1, budget / left));
            }
            if (stream.wantsPlans()) {
                wantingPlans.add(stream);
            }
        }
        quota.onTurnEnded(env.nanos(), budget <= 0);
        return budget > 0 && closing.isEmpty();
    }

    /** Results from now on hold at this snapshot. Those of an earlier one leave first, since a frame names only one. */
    void standAt(long snapshot) {
        if (snapshot != moment.snapshot) {
            open.forEach(stream -> stream.outlet.flushResults());
        }
        moment.snapshot = snapshot;
        moment.nowNanos = env.nanos();
        moment.ageNanos = freshness.ageNanos(snapshot, moment.nowNanos);
        moment.stale = freshness.stale(moment.ageNanos, moment.nowNanos);
    }

    long ageNanos() {
        return moment.ageNanos;
    }

    /** Sends a frame to each stream that has news or has waited long enough. */
    void sendProgress() {
        long pace = Math.min(SLOWEST_PACE_NANOS, open.size() * PROGRESS_NANOS_PER_STREAM);
        for (WatchStream stream : open) {
            if (stream.floor == 0 || stream.slow()) {
                continue;
            }
            long waited = moment.nowNanos - stream.outlet.progressNanos();
            boolean news = stream.hasNews() || (stream.progress < moment.snapshot && waited >= pace);
            if (waited >= HEARTBEAT_NANOS || (news && waited >= stream.lateQueries() * PROGRESS_NANOS_PER_LATE_QUERY)) {
                stream.sendProgress(moment.snapshot);
                if (stream.slow()) {
                    LOG.info("A subscriber with {} queries reads too slowly, and must catch up", stream.queries());
                }
            } else {
                stream.outlet.flushResults();
            }
        }
    }

    void endHopeless() {
        Optional<String> standby = freshness.lease.standby();
        long now = env.nanos();
        for (int i = open.size() - 1; i >= 0; i--) {
            WatchStream stream = open.get(i);
            if (standby.isPresent()) {
                end(stream, standby.get());
            } else if (stream.slow() && !stream.outlet.checkSlow(now)) {
                end(stream, "The subscriber has stopped reading. Connect again.");
            } else if (stream.floor == 0 && now - stream.openedNanos > MOST_BARRIER_NANOS) {
                end(stream, "The node has not reached a majority of its cluster. Try another node.");
            }
        }
    }

    GatewayStatus.Builder status() {
        int late = 0;
        int slow = 0;
        for (WatchStream stream : open) {
            late += stream.slow() ? 0 : stream.lateQueries();
            slow += stream.slow() ? 1 : 0;
        }
        return GatewayStatus.newBuilder()
                .setStreams(open.size())
                .setQueries(ops.queries())
                .setBorderQueries(plans.borderPlans())
                .setLateQueries(late)
                .setSlowStreams(slow);
    }

    private int plan(WatchStream stream, int share) {
        int spent = 0;
        while (spent < share && stream.wantsPlans()) {
            StandingQuery query = stream.takeUnplanned();
            int parts = plans.start(query);
            if (parts == 0) {
                stream.awaitMap(query);
            }
            spent += Math.max(1, parts) * (1 + query.search.encodedBytes() / QUERY_BYTES_PER_PART);
            while (memory.overdrawn()) {
                end(Collections.max(open, Comparator.comparingLong(each -> each.chargedBytes)), memory.refusal());
            }
        }
        return spent;
    }
}
