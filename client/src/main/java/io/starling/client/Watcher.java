package io.starling.client;

import io.grpc.Status;
import io.starling.api.v1.Query;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Keeps a share of the standing queries on streams to good gateways. A gateway is given up only for one that does
 * better.
 */
final class Watcher {
    /** Each intake wakes this thread and every gateway's, so a busy caller's changes are gathered for this long. */
    private static final long INTAKE_NANOS = 4 * Loop.MILLI;

    /** How long a stream must have been fresh to show that another's trouble is its own. */
    private static final long PROVEN_NANOS = 300 * Loop.MILLI;

    /** A few queries need one stream and a spare. More queries spread over more gateways. */
    private static final int LEAST_STREAMS = 2;

    private static final int QUERIES_PER_EXTRA_STREAM = 50;

    /** How long a gateway that was behind already may be silent, while no other is fresh. */
    private static final long OVERLOADED_SILENCE_NANOS = 2_500 * Loop.MILLI;

    final Loop loop;

    /** Held while results change, and by other threads while they read one. Never held while a listener runs. */
    final Object resultLock = new Object();

    private final Directory directory;
    private final Consumer<StreamProgress> progressListener;
    private final IntSupplier streamIds;

    // Guarded by the inbox, which holds a query once at most.
    private final List<StandingQuery> inbox = new ArrayList<>();
    private final Map<String, StandingQuery> byName = new HashMap<>();
    private boolean closed;
    private long nextIntakeNanos;
    private volatile int queryCount;

    private final Results results;
    private final List<WatchStream> streams = new ArrayList<>();
    private final Placement placement = new Placement(streams);
    private final Backoff backoff;
    private boolean ticking;

    Watcher(Loop loop, Directory directory, ClientOptions options, IntSupplier streamIds) {
        this.loop = loop;
        this.backoff = new Backoff(loop);
        this.directory = directory;
        this.progressListener = options.progressListener;
        this.streamIds = streamIds;
        this.results = new Results(loop);
    }

    /** Any thread may call this, {@link #drop}, {@link #replace} and {@link #close}. */
    StandingQuery watch(String name, Query query, boolean moves, WatchListener listener) {
        var standing = new StandingQuery(this, name, query, moves, listener);
        synchronized (inbox) {
            if (closed) {
                throw StarlingException.closed();
            }
            StandingQuery replaced = byName.get(name);
            if (replaced != null) {
                drop(replaced);
            }
            byName.put(name, standing);
            changed(standing);
        }
        return standing;
    }

    void drop(StandingQuery query) {
        synchronized (inbox) {
            query.closed = true;
            if (byName.remove(query.name(), query)) {
                changed(query);
            }
        }
    }

    void replace(StandingQuery query, long version, byte[] request) {
        synchronized (inbox) {
            // In place if it fits, as after a move: a young array in an old query lengthens the collector's next pause.
            if (request.length == query.request.length) {
                System.arraycopy(request, 0, query.request, 0, request.length);
            } else {
                query.request = request;
            }
            query.askedVersion = version;
            changed(query);
        }
    }

    /** Appends the query's newest definition, and returns its version. */
    long copyRequest(StandingQuery query, ByteArrayOutputStream target) {
        synchronized (inbox) {
            target.writeBytes(query.request);
            return query.askedVersion;
        }
    }

    private void changed(StandingQuery query) {
        synchronized (inbox) {
            queryCount = byName.size();
            if (!query.inInbox && !closed) {
                query.inInbox = true;
                inbox.add(query);
                if (inbox.size() == 1) {
                    loop.schedule(nextIntakeNanos - loop.now(), this::takeIn);
                }
            }
        }
    }

    void close() {
        synchronized (inbox) {
            closed = true;
            List.copyOf(byName.values()).forEach(this::drop);
            queryCount = 0;
        }
        loop.shutDown(() -> List.copyOf(streams).forEach(stream -> stream.end(Status.OK)));
    }

    void fail(StandingQuery query, StarlingException error) {
        if (!query.closed) {
            drop(query);
            Loop.guarded(() -> query.listener.onError(query, error));
        }
    }

    void report(StreamProgress progress) {
        Loop.guarded(() -> progressListener.accept(progress));
    }

    void onEnd(WatchStream stream, Status status) {
        streams.remove(stream);
        backoff.failed(stream.gateway, loop.now(), 0);
        synchronized (resultLock) {
            for (Registration registration : List.copyOf(stream.registrations)) {
                StandingQuery query = registration.query;
                if (query.source() == registration) {
                    results.freeze(query);
                }
                if (query.home == registration) {
                    query.home = null;
                    placement.add(query);
                }
            }
        }
        if (StarlingException.isDenial(status) && streams.stream().noneMatch(Link::wasHeard)) {
            var error = new StarlingException(stream.gateway, status);
            placement.homeless().forEach(query -> fail(query, error));
        }
    }

    private void takeIn() {
        List<StandingQuery> changed;
        synchronized (inbox) {
            changed = List.copyOf(inbox);
            changed.forEach(query -> query.inInbox = false);
            inbox.clear();
            nextIntakeNanos = loop.now() + INTAKE_NANOS;
        }
        for (StandingQuery query : changed) {
            if (query.closed) {
                unregister(query);
            } else if (query.home != null) {
                query.home.stream.update(query.home);
            } else if (!query.admitted) {
                query.admitted = true;
                placement.add(query);
            }
        }
        if (!ticking) {
            ticking = true;
            loop.startTicking(Loop.TICK_NANOS, this::tick);
            openStreams(loop.now());
        }
        placement.placeHomeless(directory.addresses(), queryCount, loop.now());
        streams.forEach(WatchStream::flush);
    }

    private void unregister(StandingQuery query) {
        synchronized (resultLock) {
            results.freeze(query);
            if (query.home != null) {
                query.home.stream.release(query.home);
                query.home = null;
            }
        }
    }

    private void tick() {
        long now = loop.now();
        List<String> wanted = directory.addresses();
        for (WatchStream stream : List.copyOf(streams)) {
            stream.tick();
            review(stream, wanted, now);
        }
        openStreams(now);
        placement.placeHomeless(wanted, queryCount, now);
        placement.balance(wanted, now);
        results.tick();
        streams.forEach(WatchStream::flush);
    }

    /** Gives up a stream that is silent, cut off from the cluster or no longer needed. */
    private void review(WatchStream stream, List<String> wanted, long now) {
        boolean otherSpeaks = false;
        boolean otherIsProven = false;
        for (WatchStream other : streams) {
            if (other != stream && other.speaks(now)) {
                otherSpeaks = true;
                otherIsProven |= other.hasBeenFreshFor(PROVEN_NANOS, now);
            }
        }
        long silentNanos = loop.awakeNanosSince(stream.heardNanos());
        boolean idle = stream.registrations.isEmpty();
        boolean stuck = loop.awakeNanosSince(stream.pings.advancedNanos()) >= Link.SILENCE_NANOS;
        // Registering its queries again would only add to an overload.
        boolean overloaded = stream.wasBehindWhenLastHeard && !otherIsProven;
        long silenceLimitNanos = overloaded ? OVERLOADED_SILENCE_NANOS : Link.SILENCE_NANOS;
        if (silentNanos >= Link.PATIENCE_NANOS
                || (silentNanos >= silenceLimitNanos && otherSpeaks && (stream.wasHeard() || !idle))
                || (stuck && otherIsProven && stream.wasHeard())) {
            stream.end(Status.DEADLINE_EXCEEDED);
        } else if (idle && !wanted.contains(stream.gateway)) {
            stream.end(Status.OK);
        }
    }

    private void openStreams(long now) {
        List<String> wanted = directory.addresses();
        long useful = streams.stream()
                .filter(stream ->
                        wanted.contains(stream.gateway) && now - stream.pings.advancedNanos() < WatchStream.QUIET_NANOS)
                .count();
        long missing = queryCount == 0 ? 0 : LEAST_STREAMS + queryCount / QUERIES_PER_EXTRA_STREAM - useful;
        for (String gateway : wanted) {
            if (missing > 0
                    && backoff.allows(gateway, now)
                    && streams.stream().noneMatch(stream -> stream.gateway.equals(gateway))) {
                var stream = new WatchStream(this, results, streamIds.getAsInt(), gateway);
                streams.add(stream);
                stream.start();
                missing--;
            }
        }
    }
}
