package io.starling.client;

import io.grpc.Status;
import io.starling.api.v1.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Keeps a share of the standing queries on streams to good gateways. A query that moves is registered at the new
 * gateway before the old one lets go. A gateway is left only for one that does better, so trouble of the whole cluster
 * moves nothing.
 */
final class Watcher {
    /** Each intake wakes this thread and every gateway's, so a busy caller's changes are gathered for this long. */
    private static final long INTAKE_NANOS = 4 * Loop.MILLI;

    /** Frames come every 100 ms at most, so a stream that is quiet for this long gets no more queries. */
    private static final long QUIET_NANOS = 300 * Loop.MILLI;

    /** How long a stream must have been fresh to show that another's trouble is its own. */
    private static final long PROVEN_NANOS = 300 * Loop.MILLI;

    /** A few queries need one stream and a spare. More queries spread over more gateways. */
    private static final int LEAST_STREAMS = 2;

    private static final int QUERIES_PER_EXTRA_STREAM = 50;

    /** Queries moved in one tick: quickly from a gateway that is to be left, and gently to even out the load. */
    private static final int LEAVING_PER_TICK = 256;

    private static final int BALANCING_PER_TICK = 2;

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
    private final Queue<StandingQuery> homeless = new ArrayDeque<>();
    private final Backoff backoff = new Backoff();
    private boolean ticking;

    Watcher(Loop loop, Directory directory, ClientOptions options, IntSupplier streamIds) {
        this.loop = loop;
        this.directory = directory;
        this.progressListener = options.progressListener;
        this.streamIds = streamIds;
        this.results = new Results(loop);
    }

    /** Any thread may call this and the next three. */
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

    void changed(StandingQuery query) {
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
                if (query.source == registration) {
                    results.freeze(query);
                }
                if (query.home == registration) {
                    query.home = null;
                    homeless.add(query);
                }
            }
        }
        if (StarlingException.isDenial(status) && streams.stream().noneMatch(Link::wasHeard)) {
            var error = new StarlingException(stream.gateway, status);
            homeless.forEach(query -> fail(query, error));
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
                homeless.add(query);
            }
        }
        if (!ticking) {
            ticking = true;
            loop.startTicking(Loop.TICK_NANOS, this::tick);
            openStreams(loop.now());
        }
        placeHomeless(targets(loop.now()));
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
        List<WatchStream> targets = targets(now);
        placeHomeless(targets);
        balance(targets, wanted, now);
        results.tick();
        streams.forEach(WatchStream::flush);
    }

    /** Gives up a stream that is silent, cut off from the cluster or no longer needed. */
    private void review(WatchStream stream, List<String> wanted, long now) {
        boolean otherSpeaks = false;
        boolean otherIsProven = false;
        for (WatchStream other : streams) {
            if (other != stream && speaks(other, now)) {
                otherSpeaks = true;
                otherIsProven |= now < other.freshUntilNanos() && now - other.freshSinceNanos >= PROVEN_NANOS;
            }
        }
        long silentNanos = loop.awakeNanosSince(stream.heardNanos());
        boolean idle = stream.registrations.isEmpty();
        boolean stuck = loop.awakeNanosSince(stream.pings.advancedNanos()) >= Link.SILENCE_NANOS;
        if (silentNanos >= Link.PATIENCE_NANOS
                || (silentNanos >= Link.SILENCE_NANOS && otherSpeaks && (stream.wasHeard() || !idle))
                || (stuck && otherIsProven && stream.wasHeard())) {
            stream.end(Status.DEADLINE_EXCEEDED);
        } else if (idle && !wanted.contains(stream.gateway)) {
            stream.end(Status.OK);
        }
    }

    private void openStreams(long now) {
        List<String> wanted = directory.addresses();
        long useful = streams.stream()
                .filter(stream -> wanted.contains(stream.gateway) && now - stream.pings.advancedNanos() < QUIET_NANOS)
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

    /** The streams that should get queries: the best kind that there is. */
    private List<WatchStream> targets(long now) {
        List<String> wanted = directory.addresses();
        List<WatchStream> best = new ArrayList<>();
        int bestScore = 1;
        for (WatchStream stream : streams) {
            int score = 0;
            if (speaks(stream, now)) {
                score = 1 + (now < stream.freshUntilNanos() ? 2 : 0) + (wanted.contains(stream.gateway) ? 1 : 0);
            }
            if (score > bestScore) {
                best.clear();
                bestScore = score;
            }
            if (score == bestScore) {
                best.add(stream);
            }
        }
        return best;
    }

    private static boolean speaks(WatchStream stream, long now) {
        return stream.wasHeard() && now - stream.heardNanos() < QUIET_NANOS;
    }

    private void placeHomeless(List<WatchStream> targets) {
        if (targets.isEmpty()) {
            if (homeless.size() > 2 * queryCount) {
                homeless.removeIf(query -> query.closed);
            }
            return;
        }
        while (!homeless.isEmpty()) {
            StandingQuery query = homeless.remove();
            if (!query.closed) {
                rehome(query, targets);
            }
        }
    }

    private void balance(List<WatchStream> targets, List<String> wanted, long now) {
        if (targets.isEmpty()) {
            return;
        }
        WatchStream lightest = leastLoaded(targets);
        if (!wanted.contains(lightest.gateway) || now >= lightest.freshUntilNanos()) {
            return;
        }
        for (WatchStream stream : streams) {
            int load = stream.registrations.size();
            if (!wanted.contains(stream.gateway)) {
                moveSome(stream, targets, LEAVING_PER_TICK);
            } else if (load - load / 5 > lightest.registrations.size() + 64) {
                moveSome(stream, List.of(lightest), BALANCING_PER_TICK);
            }
        }
    }

    /** Looks at a bounded part of the stream's queries, so that few are ever under way at once. */
    private void moveSome(WatchStream from, List<WatchStream> targets, int most) {
        int size = from.registrations.size();
        int moved = 0;
        for (int at = size - 1; at >= Math.max(0, size - 16 * most) && moved < most; at--) {
            Registration old = from.registrations.get(at);
            StandingQuery query = old.query;
            if (query.home == old) {
                moved++;
                if (query.source == old) {
                    query.home = leastLoaded(targets).register(query);
                } else {
                    from.release(old);
                    rehome(query, targets);
                }
            }
        }
    }

    /** Finds a home for a query that has lost its own. One that was on its way there goes back to its source. */
    private static void rehome(StandingQuery query, List<WatchStream> targets) {
        Registration home =
                query.source != null ? query.source : leastLoaded(targets).register(query);
        home.stream.update(home);
        query.home = home;
    }

    private static WatchStream leastLoaded(List<WatchStream> targets) {
        return Collections.min(targets, Comparator.comparingInt(stream -> stream.registrations.size()));
    }
}
