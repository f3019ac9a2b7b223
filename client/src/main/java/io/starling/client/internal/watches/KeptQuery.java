package io.starling.client.internal.watches;

import io.starling.api.Members;
import io.starling.api.v1.Change;
import io.starling.api.v1.Query;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.Watch;
import io.starling.client.QueryResult;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingException;
import io.starling.client.WatchListener;
import io.starling.client.internal.watches.Freshness.Floors;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** A standing query as its watcher keeps it: what is asked, where it is registered, and what it shows. */
final class KeptQuery extends StandingQuery {
    /** Under the gateway's limit for a message, which it enforces by ending the stream of every query. */
    private static final int MAX_BYTES = 15 << 20;

    static final StaleCause LATE = StaleCause.newBuilder().setCause("late").build();

    /** The watcher, as its queries see it. Any thread may call. */
    interface Keeper {
        /** Held while results change, and by other threads while they read one. */
        Object resultLock();

        /** Ask under the result lock. */
        Floors floors();

        /** For a result that lacks this client's own late writes. */
        StaleCause ownCause();

        boolean rejects(KeptQuery query, Query definition);

        void failSoon(KeptQuery query, StarlingException error);

        /** This and the next return false, and do nothing, if the query has gone to another watcher. */
        boolean replace(KeptQuery query, long version, byte[] request, boolean area);

        boolean drop(KeptQuery query);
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
    final boolean moves;
    private final String name;

    /** Only this watcher changes it, on its thread and under both its locks. */
    volatile Keeper keeper;

    // Written under the lock of the watcher's inbox.
    volatile long askedVersion = 1;

    /** What the caller last asked for, as an encoded {@link Watch}. It is read under that lock too. */
    byte[] request;

    boolean askedArea;
    boolean inInbox;

    KeptQuery(Keeper keeper, String name, Query query, boolean moves, WatchListener listener) {
        this.keeper = keeper;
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
        for (boolean done = keeper.rejects(this, query); !done; ) {
            done = keeper.replace(this, version, encoded, isArea(query));
        }
        return version;
    }

    @Override
    public void close() {
        for (boolean done = false; !done; ) {
            done = keeper.drop(this);
        }
    }

    @Override
    public QueryResult result() {
        record Copy(long version, long snapshot, boolean stale, Members members) {}
        Copy copy = read(watcher -> new Copy(shownVersion, through(), isStaleAt(watcher.floors()), shown.copy()));
        Change heading = copy.members.heading();
        return new QueryResult(
                copy.version,
                copy.snapshot,
                copy.stale,
                copy.members.ranked(),
                copy.members.size(),
                heading.getMap(),
                heading.getOffRoad(),
                heading.hasCenter() && !heading.getCenter().getAbsent()
                        ? Optional.of(heading.getCenter())
                        : Optional.empty());
    }

    @Override
    public int size() {
        return read(watcher -> shown.size());
    }

    @Override
    public long version() {
        return read(watcher -> shownVersion);
    }

    @Override
    public long exactThrough() {
        return read(watcher -> through());
    }

    @Override
    public boolean isStale() {
        return read(watcher -> isStaleAt(watcher.floors()));
    }

    @Override
    public Optional<StaleCause> staleBecause() {
        return read(watcher -> {
            Floors floors = watcher.floors();
            if (!isStaleAt(floors)) {
                return Optional.empty();
            }
            Registration.Feed stream = registration.stream;
            StaleCause given = stream == null ? null : stream.staleBecause();
            boolean lacksOwn = shownVersion > 0 && through() < floors.own() && (given == null || !isMarked());
            return Optional.of(lacksOwn ? watcher.ownCause() : Objects.requireNonNullElse(given, LATE));
        });
    }

    @Override
    public int streamId() {
        return read(watcher -> shown.fed ? registration.stream().id() : -1);
    }

    /** Runs the reader under the result lock of the watcher that keeps the query. */
    private <T> T read(Function<Keeper, T> reader) {
        while (true) {
            Keeper watcher = keeper;
            synchronized (watcher.resultLock()) {
                if (watcher == keeper) {
                    return reader.apply(watcher);
                }
            }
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
                                ? floors.with(
                                        registration.stream().localPongs(),
                                        registration.stream().hasCentres())
                                : floors.withGrace(graceUntilNanos, hasCentre()));
    }

    boolean hasCentre() {
        return shown.heading().hasCenter();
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
