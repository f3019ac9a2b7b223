package io.starling.client.internal.watches;

import io.starling.api.v1.StaleCause;
import io.starling.client.internal.watches.Freshness.Floors;
import io.grpc.Status;
import io.starling.api.v1.Query;
import io.starling.api.v1.Watch;
import io.starling.client.StarlingException;
import io.starling.client.StreamProgress;
import io.starling.client.WatchListener;
import io.starling.client.internal.gateways.Backoff;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Inputs;
import io.starling.client.internal.transport.Link;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a share of the standing queries on streams to good gateways. A gateway is given up only for one that does
 * better.
 */
public final class Watcher implements KeptQuery.Keeper, WatchStream.Owner, Placement.Owner {
    /** The streams take turns, so that together they prove freshness more often than each does. */
    private static final int TICKS_PER_PING = 5;

    /** A few queries need one stream and a spare. More queries spread over more gateways. */
    private static final int LEAST_STREAMS = 2;

    private static final int QUERIES_PER_EXTRA_STREAM = 50;

    /** A gateway serves a stream on one thread, and hard queries take it 25 microseconds a second each. */
    private static final int MOST_QUERIES_PER_STREAM = 16_000;

    private static final int MOST_STREAMS_THROUGH_A_BALANCER = 8;

    /** Below it a gateway may run 0.7.0, which refuses a watch with that field. */
    private static final int LEVEL_OF_LAST_METERS = 7;

    private final Loop loop;

    /** Held while results change, and by other threads while they read one. Never held while a listener runs. */
    private final Object resultLock = new Object();

    /** Changed under that lock too. */
    private final Freshness freshness;

    private final Directory directory;
    private final @Nullable Consumer<StreamProgress> progressListener;
    private final IntSupplier streamIds;
    private final StaleCause ownCause;

    // Guarded by the inbox, which holds a query once at most.
    private final List<KeptQuery> inbox = new ArrayList<>();
    private final Map<String, KeptQuery> byName = new HashMap<>();
    private boolean closed;

    /** An intake wakes this thread and every gateway's, so a busy caller's changes wait for the next tick. */
    private boolean busy;

    private volatile int queryCount;

    private final Results results;
    private final List<WatchStream> streams = new ArrayList<>();
    private final Placement placement;
    private final Standings standings;
    private final Backoff backoff;
    private boolean ticking;
    private long ticks;

    public Watcher(Loop loop, Directory directory, Settings settings, IntSupplier streamIds, LongSupplier ownFloor) {
        freshness = new Freshness(ownFloor);
        this.loop = loop;
        this.backoff = new Backoff(loop);
        this.directory = directory;
        this.progressListener = settings.progressListener;
        this.streamIds = streamIds;
        this.ownCause = settings.ownCause();
        this.results = new Results(loop, freshness, this::onServed);
        this.standings = new Standings(loop, streams, this::evacuate);
        this.placement = new Placement(loop, this, streams, standings);
    }

    /** Any thread may call this, {@link #drop}, {@link #replace} and {@link #close}. */
    public KeptQuery watch(String name, Query query, boolean moves, WatchListener listener) {
        var standing = new KeptQuery(this, name, query, moves, listener);
        synchronized (inbox) {
            if (closed) {
                throw Failure.closed();
            }
            KeptQuery replaced = byName.get(name);
            if (replaced != null) {
                drop(replaced);
            }
            byName.put(name, standing);
            if (!rejects(standing, query)) {
                changed(standing);
            }
        }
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

    @Override
    public void onStaleBefore(long snapshot) {
        long now = loop.now();
        if (freshness.onStaleBefore(snapshot, now)) {
            streams.forEach(stream -> stream.onWarning(now));
        }
    }

    /** Fails a query whose new definition must not be sent. */
    @Override
    public boolean rejects(KeptQuery standing, Query query) {
        String fault = Inputs.isText(standing.name()) ? Inputs.faultOf(query) : Inputs.LONE_SURROGATE;
        if (fault != null) {
            loop.execute(() -> fail(standing, Failure.invalid(fault)));
        }
        return fault != null;
    }

    @Override
    public void drop(KeptQuery query) {
        synchronized (inbox) {
            query.shown.closed = true;
            if (byName.remove(query.name(), query)) {
                changed(query);
            }
        }
    }

    @Override
    public void replace(KeptQuery query, long version, byte[] request, boolean area) {
        synchronized (inbox) {
            // In place if it fits, as after a move: a young array in an old query lengthens the collector's next pause.
            if (request.length == query.request.length) {
                System.arraycopy(request, 0, query.request, 0, request.length);
            } else {
                query.request = request;
            }
            query.askedVersion = version;
            query.askedArea = area;
            changed(query);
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
        } else if (directory.level() >= LEVEL_OF_LAST_METERS) {
            held.setLastMeters((float) query.shown.farthestMeters());
        }
        return held.build();
    }

    private void changed(KeptQuery query) {
        synchronized (inbox) {
            queryCount = byName.size();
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

    public void close() {
        synchronized (inbox) {
            closed = true;
            List.copyOf(byName.values()).forEach(this::drop);
            queryCount = 0;
        }
        loop.shutDown(() -> List.copyOf(streams).forEach(stream -> stream.end(Status.OK)));
    }

    @Override
    public void fail(KeptQuery query, StarlingException error) {
        if (!query.shown.closed) {
            drop(query);
            Loop.guarded(() -> query.shown.listener.onError(query, error));
        }
    }

    @Override
    public List<String> wanted() {
        return directory.addresses();
    }

    private void onServed(KeptQuery query) {
        placement.rejects.forget(query);
    }

    @Override
    public void onNoRoom(WatchStream stream, KeptQuery query, String error) {
        synchronized (resultLock) {
            stream.release(query);
        }
        placement.rejects.add(query, stream.place, error);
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
    public boolean isMonitored() {
        return progressListener != null;
    }

    @Override
    public void report(StreamProgress progress) {
        if (progressListener != null) {
            Loop.guarded(() -> progressListener.accept(progress));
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
            suspects.forEach(query -> onNoRoom(stream, query, new Failure(stream.gateway, status).message()));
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
        takeIn();
        if (!ticking) {
            ticking = true;
            loop.startTicking(Loop.TICK_NANOS, this::tick);
            openStreams(loop.now());
        }
        placement.placeHomeless(directory.addresses(), queryCount, loop.now());
        streams.forEach(WatchStream::flush);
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
        standings.review(queryCount);
        for (WatchStream stream : List.copyOf(streams)) {
            if (stream.queries.isEmpty() && !stream.isWanted(wanted)) {
                stream.end(Status.OK);
            }
        }
        openStreams(now);
        placement.placeHomeless(wanted, queryCount, now);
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
    }

    @Override
    public int streamsPerGateway() {
        return streamsPerGateway(queryCount);
    }

    private int streamsPerGateway(int queries) {
        return 1 + queries / (MOST_QUERIES_PER_STREAM * Math.max(1, wanted().size()));
    }

    private void openStreams(long now) {
        List<String> wanted = directory.addresses();
        int queries = queryCount;
        Map<String, Integer> byPlace = new HashMap<>();
        for (WatchStream stream : streams) {
            // Only once half of the queries have gone, so that a count that wavers moves none.
            stream.surplus = byPlace.merge(stream.place, 1, Integer::sum) > streamsPerGateway(2 * queries);
        }
        long useful = streams.stream()
                .filter(stream -> stream.isWanted(wanted)
                        && !placement.rejects.full.holds(stream.place)
                        && (stream.isFresh(now) || now - stream.openedNanos < Freshness.NANOS))
                .count();
        long missing = queries == 0 ? 0 : LEAST_STREAMS + queries / QUERIES_PER_EXTRA_STREAM - useful;
        for (String gateway : wanted) {
            long open = streams.stream().filter(stream -> stream.gateway.equals(gateway)).count();
            for (; open < streamsPerGateway(queries) && missing > 0 && backoff.allows(gateway, now); open++) {
                open(gateway, gateway);
                missing--;
            }
        }
    }

    private void open(String gateway, String place) {
        var stream = new WatchStream(loop, this, freshness, results, streamIds.getAsInt(), gateway, place);
        streams.add(stream);
        stream.start();
        stream.ping();
    }
}
