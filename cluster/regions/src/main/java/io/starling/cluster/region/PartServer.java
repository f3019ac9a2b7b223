package io.starling.cluster.region;

import io.starling.cluster.cuts.Stage;
import io.starling.cluster.cuts.Strain;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.wire.RegionMessage;
import io.starling.index.QueryCost;
import io.starling.index.RegionIndex;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a host's time. At each snapshot the regions with queries come first, and the spare ones follow once the
 * results have left. Searches get their {@link SearchShare} then. The rest of them, and the loading of new regions, go on in
 * slices between snapshots. If even the upkeep is too much, the dearest parts are ended.
 */
final class PartServer {
    private static final Logger LOG = LoggerFactory.getLogger(PartServer.class);

    /** No start is cheaper, so enough parts wait in the regions. */
    private static final int NANOS_PER_START = 3000;

    /** Each region gets this much however many there are, so that its new queries wait for no other's. */
    private static final long LEAST_SEARCH_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** About two milliseconds of loading. A host with long turns loads for about as long as its last snapshot took. */
    private static final int LEAST_LOADED_BYTES = 200_000;

    private static final int NANOS_PER_LOADED_BYTE = 10;

    private static final int TICKS_PER_DEAR_REPORT = 10;

    /** An ended part's covers stay until the next sweep through the cells. */
    private static final int TICKS_TO_FREE_ROOM = 10;

    private static final int DEAR_PARTS_REPORTED = 5;
    private static final double LEAST_REPORTED_LOAD = 0.002;

    /** To end more at a time would itself hold up the other queries. */
    private static final int MOST_SHED_IN_A_REGION = 3000;

    final GatewaySessions sessions;
    final Crew crew;

    private final Env env;
    private final Long2ObjectMap<HostedRegion> regions;
    private final Crew.Shift<HostedRegion> approaching;
    private final Crew.Shift<HostedRegion> answering;
    private final Crew.Shift<HostedRegion> standingBy;
    private final Crew.Shift<HostedRegion> searching;
    private final Crew.Shift<HostedRegion> loading;
    private final LateFrames late;
    private final SearchShare searches = new SearchShare();
    private final Strain strain;
    private final int threads;
    private final DoubleConsumer evictions;
    private final LongConsumer fed;
    private final LongConsumer indexed;
    private long snapshot;
    private long approached;
    private float load;
    private long searchNanos;
    private long upkeepNanos;
    private boolean unfinishedSnapshot;
    private long ticks;

    PartServer(Env env, Long2ObjectMap<HostedRegion> regions, int threads, long heapBytes) {
        this.env = env;
        this.regions = regions;
        sessions = new GatewaySessions(env, heapBytes);
        crew = new Crew(env, threads, sessions::onResults);
        late = new LateFrames(sessions, crew);
        approaching = crew.newShift(HostedRegion::busy, (region, hand) -> region.approach(approached));
        answering = crew.newShift(HostedRegion::busy, (region, hand) -> region.reach(snapshot, searchNanos, hand));
        standingBy = crew.newShift(HostedRegion::busy, (region, hand) -> region.reach(snapshot, searchNanos, hand));
        searching = crew.newShift(HostedRegion::busy, (region, hand) -> region.settle(snapshot, searchNanos, hand));
        loading = crew.newShift(
                HostedRegion::busy,
                (region, hand) -> region.load(LEAST_LOADED_BYTES + upkeepNanos / NANOS_PER_LOADED_BYTE));
        this.threads = threads;
        strain = new Strain(env.nanos());
        evictions = env.meters().counter("host_evictions_total", "Queries that a host ended for lack of time.");
        fed = Stage.FED.meter(env);
        indexed = Stage.INDEXED.meter(env);
    }

    long snapshot() {
        return snapshot;
    }

    void onMessage(Address from, RegionMessage message) {
        sessions.onMessage(from, message, snapshot);
    }

    void onRegionClosed(HostedRegion region) {
        sessions.all().forEach(session -> session.onRegionClosed(region));
        region.withOrdersDone().dropQueries();
    }

    /**
     * Applies a slice of the rows of each region that has too many for one turn, as when millions of marks expire
     * together, and returns whether there was any. Nothing may then be served until the snapshot has been reached.
     */
    boolean approach(long next) {
        for (HostedRegion region : regions.values()) {
            if (region.isFarFrom(next)) {
                approaching.add(region);
            }
        }
        if (approaching.size() == 0) {
            return false;
        }
        long beganNanos = env.nanos();
        approached = next;
        approaching.run();
        strain.onWork(env.nanos() - beganNanos);
        searches.onEarlyWork(env.nanos() - beganNanos);
        sendIfPressing(); // Or its gateways would start all parts anew.
        askForTurn();
        return true;
    }

    /**
     * Takes the regions with queries to the snapshot, and returns whether any region has become ready with it. The
     * results leave when the turn ends, so all else waits for {@link #finishSnapshot}.
     */
    boolean reach(long next) {
        long beganNanos = env.nanos();
        snapshot = next;
        fed.accept(next);
        sessions.closeIfBacklogged();
        for (GatewaySession session : sessions.all()) {
            session.frame.moveTo(next);
        }
        startParts();
        boolean readied = false;
        for (HostedRegion region : regions.values()) {
            readied |= region.becomeReadyAt(next);
            if (region.isReady()) {
                (region.hasQueries() ? answering : standingBy).add(region);
            }
        }
        long searchedNanos = settle(answering);
        load = Math.max(strain.load(), env.busy());
        for (GatewaySession session : sessions.all()) {
            session.sendAfterSnapshot(load);
        }
        late.catchUp();
        indexed.accept(next);
        upkeepNanos = Math.max(0, env.nanos() - beganNanos - searchedNanos);
        unfinishedSnapshot = true;
        askForTurn();
        return readied;
    }

    /** Begins a turn. If the last one reached a snapshot, this does the rest of that, serves, and returns true. */
    boolean finishSnapshot() {
        if (!unfinishedSnapshot) {
            return false;
        }
        unfinishedSnapshot = false;
        long beganNanos = env.nanos();
        standingBy.run();
        long now = env.nanos();
        upkeepNanos += now - beganNanos;
        strain.onWork(upkeepNanos);
        searches.onSnapshot(snapshot, upkeepNanos);
        strain.onSnapshot(snapshot, now);
        if (strain.review(now)) {
            shed();
        }
        serve();
        return true;
    }

    /** Takes the place of {@link #serve} while the regions are between snapshots, and applies a slice of what has come. */
    void passOver() {
        for (HostedRegion region : regions.values()) {
            if (region.canLoad()) {
                loading.add(region);
            }
        }
        if (loading.size() > 0) {
            long beganNanos = env.nanos();
            loading.run();
            searches.onEarlyWork(env.nanos() - beganNanos);
            askForTurn();
        }
        sendIfPressing();
    }

    /** Does a slice of the work that has had to wait. */
    void serve() {
        sessions.closeIfBacklogged();
        startParts();
        for (HostedRegion region : regions.values()) {
            if (region.hasWork()) {
                searching.add(region);
            } else if (region.canLoad() && loading.hasIdleThread()) {
                loading.add(region);
            }
        }
        settle(searching);
        sendIfPressing();
        boolean unfinished = sessionsWithDueParts() > 0;
        loading.run();
        for (HostedRegion region : regions.values()) {
            unfinished |= region.hasWork() || region.canLoad();
        }
        if (unfinished) {
            askForTurn();
        }
    }

    void tick() {
        sessions.closeAbandoned();
        crew.trim();
        ticks++;
        if (ticks % TICKS_TO_FREE_ROOM == 0 && sessions.room.isOverdrawn()) {
            shedLargest();
        }
        for (HostedRegion region : regions.values()) {
            if (region.isReady() && (region.id + ticks) % TICKS_PER_DEAR_REPORT == 0) {
                region.withOrdersDone().dearest(DEAR_PARTS_REPORTED).stream()
                        .filter(cost -> loadOf(cost) >= LEAST_REPORTED_LOAD)
                        .forEach(cost ->
                                sessions.of(cost.tag()).note(cost.tag(), PartialEntries.Kind.DEAR, loadOf(cost)));
            }
        }
    }

    /** It comes after the messages that have arrived meanwhile. */
    private void askForTurn() {
        env.execute(() -> {});
    }

    private void sendIfPressing() {
        sessions.all().forEach(session -> session.sendIfPressing(load));
        late.catchUp();
    }

    /**
     * All may be in one region, whose thread cannot put them off or share them. So more threads allow no more.
     * What one session leaves goes to the others.
     */
    private void startParts() {
        int left = (int) (searches.nanos() / NANOS_PER_START);
        for (int due = sessionsWithDueParts(); due > 0 && left > 0; due = sessionsWithDueParts()) {
            int share = 1 + left / due;
            for (GatewaySession session : sessions.all()) {
                left -= session.startParts(snapshot, share, regions);
            }
        }
    }

    private int sessionsWithDueParts() {
        int due = 0;
        for (GatewaySession session : sessions.all()) {
            due += session.hasDueParts(snapshot) ? 1 : 0;
        }
        return due;
    }

    /** Returns about how long searches took that used up what they were given. Shorter ones count as upkeep. */
    private long settle(Crew.Shift<HostedRegion> shift) {
        if (shift.size() == 0) {
            return 0;
        }
        int searchers = Math.max(1, shift.count(HostedRegion::hasQueries));
        int working = Math.min(shift.threads(), searchers);
        searchNanos = Math.max(LEAST_SEARCH_NANOS, searches.nanos() * working / searchers);
        shift.run();
        int unfinished = 0;
        for (HostedRegion region : regions.values()) {
            unfinished += region.hasWork() ? 1 : 0;
        }
        return searchNanos * ((unfinished + working - 1) / working);
    }

    private void shed() {
        double total = 0;
        for (HostedRegion region : regions.values()) {
            total += (double) region.index.queryNanosPerSecond() / 1e9;
        }
        List<QueryCost> evicted = strain.toShed(
                () -> ranked(index -> index.dearest(MOST_SHED_IN_A_REGION), QueryCost::nanosPerSecond),
                cost -> loadOf(cost) / threads,
                total / threads);
        for (QueryCost cost : evicted) {
            sessions.of(cost.tag()).evict(cost.tag(), PartialEntries.Kind.EVICTED, loadOf(cost));
        }
        if (!evicted.isEmpty()) {
            evictions.accept(evicted.size());
            LOG.info("This node's host is short of time, and has ended its dearest {} queries", evicted.size());
        }
    }

    /** Parts ask before they grow, so this is needed only when something else has taken the node's room. */
    private void shedLargest() {
        List<QueryCost> costs = ranked(index -> index.largest(MOST_SHED_IN_A_REGION), QueryCost::bytes);
        long excessBytes = -sessions.room.spareBytes(false);
        int shed = 0;
        for (; shed < costs.size() && excessBytes > 0; shed++) {
            QueryCost cost = costs.get(shed);
            excessBytes -= cost.bytes();
            sessions.of(cost.tag()).evict(cost.tag(), PartialEntries.Kind.REFUSED, 0);
        }
        if (shed > 0) {
            LOG.info("This node's host is short of memory, and has ended its largest {} queries", shed);
        }
    }

    private List<QueryCost> ranked(Function<RegionIndex, List<QueryCost>> ofRegion, ToLongFunction<QueryCost> measure) {
        List<QueryCost> costs = new ArrayList<>();
        for (HostedRegion region : regions.values()) {
            if (region.isReady()) {
                costs.addAll(ofRegion.apply(region.withOrdersDone()));
            }
        }
        costs.sort(Comparator.comparingLong(measure).reversed());
        return costs;
    }

    private static double loadOf(QueryCost cost) {
        return cost.nanosPerSecond() / 1e9;
    }
}
