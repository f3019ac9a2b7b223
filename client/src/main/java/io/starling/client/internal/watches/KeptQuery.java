package io.starling.client.internal.watches;

import java.util.Objects;
import java.util.Optional;
import io.starling.api.v1.StaleCause;
import io.starling.client.internal.watches.Freshness.Floors;
import io.starling.api.Members;
import io.starling.api.v1.Query;
import io.starling.api.v1.Watch;
import io.starling.client.QueryResult;
import io.starling.client.StandingQuery;
import io.starling.client.WatchListener;

/** A standing query as its watcher keeps it: what is asked, where it is registered, and what it shows. */
final class KeptQuery extends StandingQuery {
    /** Under the gateway's limit for a message, which it enforces by ending the stream of every query. */
    private static final int MAX_BYTES = 15 << 20;

    private static final StaleCause LATE = StaleCause.newBuilder().setCause("late").build();

    /** The watcher, as its queries see it. Any thread may call. */
    interface Keeper {
        /** Held while results change, and by other threads while they read one. */
        Object resultLock();

        /** Ask under the result lock. */
        Floors floors();

        /** For a result that lacks this client's own late writes. */
        StaleCause ownCause();

        boolean rejects(KeptQuery query, Query definition);

        void replace(KeptQuery query, long version, byte[] request, boolean area);

        void drop(KeptQuery query);
    }

    /**
     * What a standing query shows, with all else that a change to it touches, so that one cache miss brings it all. It is
     * written on the watcher's thread under its result lock, which other threads take to read.
     */
    static final class ShownResult extends Members {
        final KeptQuery query;
        final WatchListener listener;

        /** The snapshot of the newest result. While nothing feeds the query, also what progress had said of it. */
        long exactAt;

        /** Whether what its stream says applies to the members as they are. */
        boolean fed;

        // Only for the watcher's thread.
        boolean untold;
        boolean toldStale;

        /** Whether the listener, last told "stale", has had a result that was fresh when the call began. */
        boolean sawFresh;

        volatile boolean closed;

        ShownResult(KeptQuery query, WatchListener listener) {
            this.query = query;
            this.listener = listener;
        }
    }

    final ShownResult shown;

    // Written on the watcher's thread under its result lock.
    long shownVersion;

    /** While nothing feeds it: it is stale, whatever its snapshot. */
    boolean marked;

    /** While nothing feeds it: until when its last stream's local pongs keep it fresh. */
    long graceUntilNanos = Pings.NEVER;

    // Only for the watcher's thread, but that others may read the stream and the number of a query that is fed.
    boolean admitted;
    boolean listedAsFrozen;
    final Registration registration = new Registration();
    private final Keeper watcher;
    final boolean moves;
    private final String name;

    // Written under the lock of the watcher's inbox.
    volatile long askedVersion = 1;

    /** What the caller last asked for, as an encoded {@link Watch}. It is read under that lock too. */
    byte[] request;

    boolean askedArea;
    boolean inInbox;

    KeptQuery(Keeper watcher, String name, Query query, boolean moves, WatchListener listener) {
        this.watcher = watcher;
        this.name = name;
        this.moves = moves;
        this.shown = new ShownResult(this, listener);
        this.request = encode(1, query);
        this.askedArea = isArea(query);
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public synchronized long replace(Query query) {
        long version = askedVersion + 1;
        byte[] encoded = encode(version, query);
        if (!watcher.rejects(this, query)) {
            watcher.replace(this, version, encoded, isArea(query));
        }
        return version;
    }

    @Override
    public void close() {
        watcher.drop(this);
    }

    @Override
    public QueryResult result() {
        long version;
        long snapshot;
        boolean stale;
        Members copy;
        synchronized (watcher.resultLock()) {
            version = shownVersion;
            snapshot = through();
            stale = isStale();
            copy = shown.copy();
        }
        return new QueryResult(version, snapshot, stale, copy.ranked(), copy.size());
    }

    @Override
    public int size() {
        synchronized (watcher.resultLock()) {
            return shown.size();
        }
    }

    @Override
    public long version() {
        synchronized (watcher.resultLock()) {
            return shownVersion;
        }
    }

    @Override
    public long exactThrough() {
        synchronized (watcher.resultLock()) {
            return through();
        }
    }

    @Override
    public boolean isStale() {
        synchronized (watcher.resultLock()) {
            return isStaleAt(watcher.floors());
        }
    }

    @Override
    public Optional<StaleCause> staleBecause() {
        synchronized (watcher.resultLock()) {
            Floors floors = watcher.floors();
            if (!isStaleAt(floors)) {
                return Optional.empty();
            }
            Registration.Feed stream = registration.stream;
            StaleCause given = stream == null ? null : stream.staleBecause();
            boolean lacksOwn = shownVersion > 0 && through() < floors.own() && (given == null || !isMarked());
            return Optional.of(lacksOwn ? watcher.ownCause() : Objects.requireNonNullElse(given, LATE));
        }
    }

    @Override
    public int streamId() {
        synchronized (watcher.resultLock()) {
            return shown.fed ? registration.stream().id() : -1;
        }
    }

    long through() {
        return shown.fed
                ? Math.max(shown.exactAt, registration.stream().coverage().through(registration.number))
                : shown.exactAt;
    }

    boolean isMarked() {
        return shown.fed ? registration.stream().coverage().isMarked(registration.number) : marked;
    }

    boolean isStaleAt(Floors floors) {
        return isMarked()
                || through()
                        < (shown.fed
                                ? floors.with(registration.stream().localPongs())
                                : floors.withGrace(graceUntilNanos));
    }

    private static boolean isArea(Query query) {
        return query.hasCircle() || query.hasWithin();
    }

    private byte[] encode(long version, Query query) {
        byte[] encoded = Watch.newBuilder()
                .setName(name)
                .setVersion(version)
                .setQuery(query)
                .setMoves(moves)
                .build()
                .toByteArray();
        if (encoded.length > MAX_BYTES) {
            throw new IllegalArgumentException(
                    "The query has " + encoded.length + " bytes, and the limit is " + MAX_BYTES);
        }
        return encoded;
    }
}
