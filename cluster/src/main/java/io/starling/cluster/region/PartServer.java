package io.starling.cluster.region;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.RegionMessage;
import io.starling.index.QueryCost;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a host's time. Positions and the upkeep of results come first, at each snapshot. Searches get a few
 * milliseconds then, and the rest of them go on in slices between snapshots. If even the upkeep is too much, the dearest
 * parts are ended.
 */
final class PartServer {
    private static final Logger LOG = LoggerFactory.getLogger(PartServer.class);

    private static final int STARTS_PER_TURN = 1000;
    private static final long SEARCH_NANOS_PER_TURN = TimeUnit.MILLISECONDS.toNanos(4);

    /** Each region gets this much even when others have used up the turn, so that none holds up their new queries. */
    private static final long LEAST_SEARCH_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final long DEAR_REPORT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int DEAR_PARTS_REPORTED = 5;
    private static final double LEAST_REPORTED_LOAD = 0.002;

    final GatewaySessions sessions;

    private final Env env;
    private final Long2ObjectMap<HostedRegion> regions;
    private final Strain strain;
    private final DoubleConsumer evictions;
    private long snapshot;
    private float load;
    private long searchNanos = SEARCH_NANOS_PER_TURN;
    private long dearReportNanos;

    PartServer(Env env, Long2ObjectMap<HostedRegion> regions, long heapBytes) {
        this.env = env;
        this.regions = regions;
        sessions = new GatewaySessions(env, heapBytes);
        strain = new Strain(env.nanos());
        evictions = env.meters().counter("host_evictions_total", "Queries that a host ended for lack of time.");
        dearReportNanos = env.nanos();
    }

    long snapshot() {
        return snapshot;
    }

    void onMessage(Address from, RegionMessage message) {
        sessions.onMessage(from, message, snapshot);
    }

    void onRegionClosed(HostedRegion region) {
        sessions.all().forEach(session -> session.onRegionClosed(region));
    }

    /** Counts work that cannot wait. */
    void onUpkeep(long nanos) {
        strain.onWork(nanos);
    }

    /** Settles a region while its new rows are in the cache. The others follow at once, and then {@link #onSnapshot}. */
    void onReached(HostedRegion region, long next) {
        moveTo(next);
        long beganNanos = env.nanos();
        long searchedNanos = settle(region);
        onUpkeep(Math.max(0, env.nanos() - beganNanos - searchedNanos));
    }

    /** Every ready region has been settled at the snapshot. */
    void onSnapshot(long next) {
        moveTo(next);
        long beganNanos = env.nanos();
        load = Math.max(strain.load(), env.busy());
        for (GatewaySession session : sessions.all()) {
            session.sendAfterSnapshot(load);
        }
        onUpkeep(env.nanos() - beganNanos);
        strain.onSnapshot(next, env.nanos());
        if (strain.review(env.nanos())) {
            shed();
        }
    }

    /** Ends a turn, with a slice of the work that has had to wait. */
    void serve() {
        boolean unfinished = false;
        if (searchNanos > 0) {
            startParts();
        }
        for (HostedRegion region : regions.values()) {
            if (searchNanos > 0 && region.hasWork()) {
                settle(region);
            }
            unfinished |= region.hasWork();
        }
        searchNanos = SEARCH_NANOS_PER_TURN;
        for (GatewaySession session : sessions.all()) {
            session.sendIfPressing(load);
            unfinished |= session.hasDueParts(snapshot);
        }
        if (unfinished) {
            env.execute(() -> {}); // Asks for another turn, after the messages that have come meanwhile.
        }
    }

    void tick() {
        sessions.closeAbandoned();
        if (env.nanos() - dearReportNanos >= DEAR_REPORT_NANOS) {
            dearReportNanos = env.nanos();
            dearest(DEAR_PARTS_REPORTED).stream()
                    .limit(DEAR_PARTS_REPORTED)
                    .filter(cost -> loadOf(cost) >= LEAST_REPORTED_LOAD)
                    .forEach(cost -> sessions.of(cost.tag()).note(cost.tag(), PartialEntries.Kind.DEAR, loadOf(cost)));
        }
    }

    private void moveTo(long next) {
        if (snapshot != next) {
            snapshot = next;
            sessions.all().forEach(session -> session.frame.moveTo(next));
            if (searchNanos > 0) {
                startParts();
            }
        }
    }

    private void startParts() {
        for (GatewaySession session : sessions.all()) {
            session.startParts(snapshot, 1 + STARTS_PER_TURN / sessions.all().size(), regions);
        }
    }

    /** Returns the time that searches took, if they used up what they were given. Shorter ones count as upkeep. */
    private long settle(HostedRegion region) {
        long budgetNanos = Math.max(LEAST_SEARCH_NANOS, searchNanos / 2);
        region.settle(snapshot, budgetNanos, sessions);
        sessions.all().forEach(GatewaySession::afterSettling);
        long searchedNanos = region.hasWork() ? budgetNanos : 0;
        searchNanos -= searchedNanos;
        return searchedNanos;
    }

    private void shed() {
        List<QueryCost> costs = dearest(Integer.MAX_VALUE);
        List<QueryCost> evicted = strain.toShed(costs, PartServer::loadOf);
        evicted.forEach(cost -> sessions.of(cost.tag()).evict(cost.tag(), loadOf(cost)));
        if (!evicted.isEmpty()) {
            evictions.accept(evicted.size());
            LOG.info(
                    "Host {} is short of time, and has ended the dearest {} of its {} queries",
                    env.self(),
                    evicted.size(),
                    costs.size());
        }
    }

    private List<QueryCost> dearest(int mostInEachRegion) {
        return regions.values().stream()
                .filter(HostedRegion::isReady)
                .flatMap(region -> region.index.dearest(mostInEachRegion).stream())
                .sorted(Comparator.comparingLong(QueryCost::nanosPerSecond).reversed())
                .toList();
    }

    private static double loadOf(QueryCost cost) {
        return cost.nanosPerSecond() / 1e9;
    }
}
