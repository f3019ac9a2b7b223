package io.starling.client.internal.watches;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.grpc.Status;
import io.starling.api.v1.Query;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.Watch;
import io.starling.client.StarlingException;
import io.starling.client.StreamProgress;
import io.starling.client.WatchMetrics;
import io.starling.client.internal.gateways.Backoff;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.transport.Addresses;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Inputs;
import io.starling.client.internal.transport.Link;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import io.starling.client.internal.watches.Freshness.Floors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a share of the standing queries on streams to good gateways. A gateway is given up only for one that does
 * better.
 */
final class Watcher implements KeptQuery.Keeper, WatchStream.Owner, Placement.Owner {
    /** The streams take turns, so that together they prove freshness more often than each does. */
    private static final int TICKS_PER_PING = 5;

    /** A few queries need one stream and a spare. More queries spread over more gateways. */
    private static final int LEAST_STREAMS = 2;

    private static final int QUERIES_PER_EXTRA_STREAM = 50;

    /** A gateway serves a stream on one thread, and hard queries take it 25 microseconds a second each. */
    private static final int MOST_QUERIES_PER_STREAM = 16_000;

    private static final int MOST_STREAMS_THROUGH_A_BALANCER = 8;

    /** A query that moves is started again in the cluster, which can start some tens of thousands a second. */
    private static final long NANOS_PER_MOVE = 50_000;

    private static final int MOST_MOVES_AT_ONCE = 2_000;

    /** All of a client's watchers, as one of them sees them. Any thread may call. */
    interface Team {
        int RETIRED = -1;

        int nextStreamId();

        /** The query is closed, and its name is free. */
        void forget(KeptQuery query);

        /** For how many queries it is to keep streams, or {@link #RETIRED}. */
        int plannedQueries(Watcher watcher);

        /** Call after each window, and say whether the last call gave any relief. */
        @Nullable
        Relief review(Watcher watcher, boolean isRelieved);
    }

    /** So many queries are to go to another watcher, within a window. */
    record Relief(Watcher taker, int queries) {}

    /**
     * What other threads know of a watcher.
     *
     * @param load how busy it has been in both of the last two windows, so that one pause counts for nothing
     * @param takesQueries whether it has a stream that is fresh
     * @param snapshot the newest that any of its streams has reached, fresh or not
     */
    record Standing(WatchMetrics metrics, double load, boolean takesQueries, long snapshot) {}

    private final Loop loop;
    private final Team team;
    private final Workload workload;

    /** Held while results change, and by other threads while they read one. Never held while a listener runs. */
    private final Object resultLock = new Object();

    /** Changed under that lock too. */
    private final Freshness freshness;

    private final Directory directory;
    private final @Nullable Consumer<StreamProgress> progressListener;
    private final StaleCause ownCause;

    // Guarded by the inbox, which holds a query once at most.
    private final List<KeptQuery> inbox = new ArrayList<>();
    private boolean closed;

    /** An intake wakes this thread and every gateway's, so a busy caller's changes wait for the next tick. */
    private boolean busy;

    private final AtomicInteger queryCount = new AtomicInteger();

    private volatile Standing standing = new Standing(new WatchMetrics(0, 0, 0, List.of()), 0, false, 0);

    /** Whether moving more queries here would only make them wait longer. */
    private volatile boolean owesResults;

    private @Nullable Relief relief;
    private int relieved;
    private long relievedNanos;

    private final Results results;
    private final List<WatchStream> streams = new ArrayList<>();
    private final Placement placement;
    private final Standings standings;
    private final Backoff backoff;
    private boolean ticking;
    private long ticks;

    Watcher(Loop loop, Team team, Directory directory, Settings settings, Workload workload, Freshness freshness) {
        this.freshness = freshness;
        this.loop = loop;
        this.backoff = new Backoff(loop);
        this.directory = directory;
        this.progressListener = settings.progressListener;
        this.team = team;
        this.workload = workload;
        this.ownCause = settings.ownCause();
        this.results = new Results(loop, freshness, workload, query -> query.keeper == this, this::onServed);
        this.standings = new Standings(loop, streams, this::evacuate);
        this.placement = new Placement(loop, this, streams, standings);
    }

    /** Any thread may call this, and what {@link Watchers} and {@link KeptQuery} use. */
    void watch(KeptQuery standing, Query query) {
        synchronized (inbox) {
            queryCount.incrementAndGet();
            if (closed) {
                drop(standing);
                throw Failure.closed();
            }
            if (!rejects(standing, query)) {
                changed(standing);
            }
        }
    }

    /** Opens its streams before it has any query. */
    void start() {
        loop.execute(this::wake);
    }

    int queryCount() {
        return queryCount.get();
    }

    Standing standing() {
        return standing;
    }

    @Override
    public Object resultLock() {
        return resultLock;
    }

    @Override
    public Floors floors() {
        return freshness.at(loop.now());
    }

    @Override
    public StaleCause ownCause() {
        return ownCause;
    }

    /** Fails a query whose new definition must not be sent. */
    @Override
    public boolean rejects(KeptQuery standing, Query query) {
        String fault = Inputs.isText(standing.name()) ? Inputs.faultOf(query) : Inputs.LONE_SURROGATE;
        if (fault != null) {
            failSoon(standing, Failure.invalid(fault));
        }
        return fault != null;
    }

    @Override
    public boolean drop(KeptQuery query) {
        synchronized (inbox) {
            if (query.keeper == this && !query.shown.closed) {
                query.shown.closed = true;
                queryCount.decrementAndGet();
                changed(query);
                // Last, so that the gateway hears of this end before the start of a query with the same name.
                team.forget(query);
            }
            return query.keeper == this;
        }
    }

    @Override
    public boolean replace(KeptQuery query, long version, byte[] request, boolean area) {
        synchronized (inbox) {
            if (query.keeper != this) {
                return false;
            }
            // In place if it fits, as after a move: a young array in an old query lengthens the collector's next pause.
            if (request.length == query.request.length) {
                System.arraycopy(request, 0, query.request, 0, request.length);
            } else {
                query.request = request;
            }
            query.askedVersion = version;
            query.askedArea = area;
            changed(query);
            return true;
        }
    }

    /** Appends the query's newest definition. If its result is held, an area goes on from that, and a nearest query looks as far. */
    @Override
    public WatchStream.Sent addWatch(KeptQuery query, WatchOps target) {
        synchronized (inbox) {
            boolean area = query.askedArea;
            boolean held = query.shownVersion == query.askedVersion;
            target.addWatch(query.request, held ? describeResult(query) : Watch.getDefaultInstance());
            return new WatchStream.Sent(
                    query, query.registration.stay, query.askedVersion, area && !query.moves, area && held);
        }
    }

    private Watch describeResult(KeptQuery query) {
        var held = Watch.newBuilder();
        if (query.askedArea) {
            held.setSince(query.shown.exactAt);
        } else {
            held.setLastMeters((float) query.shown.farthestMeters());
        }
        return held.build();
    }

    private void changed(KeptQuery query) {
        synchronized (inbox) {
            if (!query.inInbox && !closed) {
                query.inInbox = true;
                inbox.add(query);
                if (!busy) {
                    busy = true;
                    loop.execute(this::wake);
                }
            }
        }
    }

    void refuseMore() {
        synchronized (inbox) {
            closed = true;
        }
    }

    void shutDown() {
        loop.shutDown(() -> List.copyOf(streams).forEach(stream -> stream.end(Status.OK)));
    }

    @Override
    public void fail(KeptQuery query, StarlingException error) {
        if (query.keeper != this) {
            query.keeper.failSoon(query, error);
        } else if (!query.shown.closed) {
            drop(query);
            workload.listen(() -> query.shown.listener.onError(query, error));
        }
    }

    @Override
    public void failSoon(KeptQuery query, StarlingException error) {
        loop.execute(() -> fail(query, error));
    }

    @Override
    public List<String> wanted() {
        return directory.addresses();
    }

    private void onServed(KeptQuery query) {
        placement.rejects.forget(query);
    }

    @Override
    public void onNoRoom(WatchStream stream, KeptQuery query, String error, boolean soon) {
        synchronized (resultLock) {
            stream.release(query);
        }
        placement.rejects.add(query, stream.place, error, soon);
    }

    @Override
    public boolean mayUseBalancer() {
        return wanted().stream().anyMatch(directory::mayBeBalancer);
    }

    /** Connects once more through each balancer whose streams are all at these places, and ends those that are empty. */
    @Override
    public void searchBeyond(Set<String> full) {
        for (String address : wanted()) {
            List<WatchStream> there = streams.stream()
                    .filter(stream -> stream.gateway.equals(address))
                    .toList();
            List<WatchStream> empty =
                    there.stream().filter(stream -> stream.queries.isEmpty()).toList();
            if (directory.mayBeBalancer(address)
                    && !there.isEmpty()
                    && there.size() - empty.size() < MOST_STREAMS_THROUGH_A_BALANCER
                    && there.stream().allMatch(stream -> full.contains(stream.place))) {
                open(address, address + "#" + ticks);
                empty.forEach(stream -> stream.end(Status.OK));
            }
        }
    }

    /** Takes these off their stream, to be placed anew. */
    private void evacuate(WatchStream stream, List<KeptQuery> queries) {
        synchronized (resultLock) {
            results.prefetcher.forEach(queries, query -> {
                stream.release(query);
                placement.add(query);
            });
        }
    }

    @Override
    public void onFrame(long beganNanos) {
        workload.workedSince(beganNanos);
    }

    @Override
    public boolean isMonitored() {
        return progressListener != null;
    }

    @Override
    public void report(StreamProgress progress) {
        if (progressListener != null) {
            workload.listen(() -> progressListener.accept(progress));
        }
    }

    @Override
    public void onEnd(WatchStream stream, Status status) {
        streams.remove(stream);
        backoff.failed(stream.gateway, loop.now(), 0);
        if (Failure.isLackOfRoom(status)) {
            // Or an area that fits nowhere would end one stream after another.
            List<KeptQuery> suspects = stream.queries.stream()
                    .filter(query -> query.askedArea && query.shownVersion != query.askedVersion)
                    .toList();
            suspects.forEach(query -> onNoRoom(stream, query, new Failure(stream.gateway, status).message(), false));
            placement.rejects.onStreamTooLarge();
        } else if (!status.isOk() && stream.wasHeard()) {
            placement.rejects.onStreamLost();
        }
        List<KeptQuery> lastFirst = new ArrayList<>(stream.queries);
        Collections.reverse(lastFirst);
        evacuate(stream, lastFirst);
        if (directory.isDeniedByAll(status) && streams.stream().noneMatch(Link::wasHeard)) {
            failUnplaced(new Failure(stream.gateway, status).asException());
        }
    }

    private void failUnplaced(StarlingException error) {
        placement.homeless().forEach(query -> fail(query, error));
        placement.rejects.waiting().forEach(query -> fail(query, error));
    }

    private void wake() {
        long now = loop.now();
        takeIn();
        if (!ticking) {
            ticking = true;
            loop.startTicking(Loop.TICK_NANOS, this::tick);
            openStreams(now);
        }
        placement.placeHomeless(directory.addresses(), queryCount(), now);
        streams.forEach(WatchStream::flush);
        workload.workedSince(now);
    }

    private void takeIn() {
        List<KeptQuery> changed;
        synchronized (inbox) {
            changed = List.copyOf(inbox);
            changed.forEach(query -> query.inInbox = false);
            inbox.clear();
            busy = !changed.isEmpty();
        }
        for (KeptQuery query : changed) {
            var stream = (WatchStream) query.registration.stream;
            if (query.shown.closed) {
                placement.rejects.forget(query);
            }
            if (stream != null && query.shown.closed) {
                synchronized (resultLock) {
                    stream.release(query);
                }
            } else if (stream != null) {
                stream.update(query);
            } else if (!query.admitted) {
                query.admitted = true;
                results.takeOver(query);
                placement.add(query);
            }
        }
    }

    private void tick() {
        long now = loop.now();
        List<String> wanted = directory.addresses();
        takeIn();
        List.copyOf(streams).forEach(Link::keepsToCluster);
        if (directory.conflict() != null) {
            failUnplaced(directory.notCallable());
        }
        standings.review(queryCount());
        for (WatchStream stream : List.copyOf(streams)) {
            if (stream.queries.isEmpty() && !stream.isWanted(wanted)) {
                stream.end(Status.OK);
            }
        }
        openStreams(now);
        placement.placeHomeless(wanted, queryCount(), now);
        placement.balance(wanted, now);
        ticks++;
        for (WatchStream stream : streams) {
            if ((ticks + streams.indexOf(stream)) % TICKS_PER_PING == 0) {
                stream.ping();
            }
            stream.flush();
        }
        List.copyOf(streams).forEach(WatchStream::tick);
        results.tick();
        owesResults = placement.owesResults();
        relieve(now);
        workload.workedSince(now);
        Workload.Shares shares = workload.endWindow();
        if (shares != null) {
            publish(shares, loop.now());
            relief = team.review(this, relief != null);
            relieved = 0;
        }
    }

    private void publish(Workload.Shares shares, long now) {
        List<WatchMetrics.Stream> lags = streams.stream()
                .map(stream -> new WatchMetrics.Stream(
                        stream.id(),
                        Addresses.serverOf(stream.gateway),
                        stream.queries.size(),
                        Duration.ofNanos(stream.pings.lagNanos(now))))
                .toList();
        standing = new Standing(
                new WatchMetrics(queryCount(), shares.busy(), shares.inListeners(), lags),
                Math.min(shares.busy(), standing.metrics.busy()),
                streams.stream().anyMatch(stream -> stream.isFresh(now)),
                newestSnapshot());
    }

    private long newestSnapshot() {
        return streams.stream()
                .mapToLong(stream -> stream.coverage.newest())
                .max()
                .orElse(0);
    }

    /** Moves would only add to the work of a cluster that is late. But this thread may be late too, whatever else is stale. */
    private boolean gainsBy(Watcher taker) {
        Standing other = taker.standing;
        return !taker.owesResults
                && (other.takesQueries || MICROSECONDS.toNanos(other.snapshot - newestSnapshot()) > Freshness.NANOS)
                && streams.stream().noneMatch(WatchStream::hasLateHosts);
    }

    /** Passes some queries to another watcher. Their listeners have heard all that this one has to tell. */
    private void relieve(long now) {
        long due = Math.min(MOST_MOVES_AT_ONCE, (now - relievedNanos) / NANOS_PER_MOVE);
        relievedNanos = now;
        if (relief == null || !gainsBy(relief.taker)) {
            return;
        }
        Watcher taker = relief.taker;
        synchronized (taker.resultLock) {
            taker.freshness.onStaleBefore(freshness.staleBefore(), taker.loop.now());
        }
        for (KeptQuery query : placement.movable((int) Math.min(due, relief.queries - relieved))) {
            if (giveUp(query, taker)) {
                relieved++;
                taker.queryCount.incrementAndGet();
                taker.changed(query);
            }
        }
    }

    private boolean giveUp(KeptQuery query, Watcher taker) {
        synchronized (inbox) {
            if (query.inInbox || query.shown.closed || query.askedVersion != query.shownVersion) {
                return false;
            }
            synchronized (resultLock) {
                ((WatchStream) query.registration.stream()).release(query);
                query.graceUntilNanos += taker.loop.now() - loop.now();
                query.listedAsFrozen = false;
                query.admitted = false;
                query.keeper = taker;
            }
            queryCount.decrementAndGet();
            return true;
        }
    }

    @Override
    public int streamsPerGateway() {
        return streamsPerGateway(team.plannedQueries(this));
    }

    private int streamsPerGateway(int queries) {
        return 1 + (queries - 1) / (MOST_QUERIES_PER_STREAM * Math.max(1, wanted().size()));
    }

    private void openStreams(long now) {
        List<String> wanted = directory.addresses();
        int queries = team.plannedQueries(this);
        Map<String, Integer> byPlace = new HashMap<>();
        for (WatchStream stream : streams) {
            // Only once half of the queries have gone, so that a count that wavers moves none.
            stream.surplus = queries == Team.RETIRED
                    || byPlace.merge(stream.place, 1, Integer::sum) > streamsPerGateway(2 * queries);
        }
        long useful = streams.stream()
                .filter(stream -> stream.isWanted(wanted)
                        && !placement.rejects.full.holds(stream.place)
                        && (stream.isFresh(now) || now - stream.openedNanos < Freshness.NANOS))
                .count();
        long missing = queries <= 0 ? 0 : LEAST_STREAMS + queries / QUERIES_PER_EXTRA_STREAM - useful;
        for (String gateway : wanted) {
            long open = streams.stream()
                    .filter(stream -> stream.gateway.equals(gateway))
                    .count();
            for (; open < streamsPerGateway(queries) && missing > 0 && backoff.allows(gateway, now); open++) {
                open(gateway, gateway);
                missing--;
            }
        }
    }

    private void open(String gateway, String place) {
        var stream = new WatchStream(loop, this, freshness, results, team.nextStreamId(), gateway, place);
        streams.add(stream);
        stream.start();
        stream.ping();
    }
}
