package io.starling.client;

import io.starling.api.Members;
import io.starling.api.v1.Query;
import io.starling.api.v1.Watch;

/** A query whose result the client keeps current, through reconnects, until it is closed. Any thread may use it. */
public final class StandingQuery implements AutoCloseable {
    /** Under the gateway's limit for a message, which it enforces by ending the stream of every query. */
    private static final int MAX_BYTES = 15 << 20;

    final ShownResult shown;

    // Written on the watcher's thread under its result lock.
    long shownVersion;

    /** While nothing feeds it: it is stale, whatever its snapshot. */
    boolean marked;

    // Only for the watcher's thread, but that others may read the stream and the number of a query that is fed.
    boolean admitted;
    boolean listedAsFrozen;
    final Registration registration = new Registration();
    final Watcher watcher;
    final boolean moves;
    private final String name;

    // Written under the lock of the watcher's inbox.
    volatile long askedVersion = 1;

    /** What the caller last asked for, as an encoded {@link Watch}. It is read under that lock too. */
    byte[] request;

    boolean askedArea;
    boolean inInbox;

    StandingQuery(Watcher watcher, String name, Query query, boolean moves, WatchListener listener) {
        this.watcher = watcher;
        this.name = name;
        this.moves = moves;
        this.shown = new ShownResult(this, listener);
        this.request = encode(1, query);
        this.askedArea = isArea(query);
    }

    public String name() {
        return name;
    }

    /**
     * Asks another question under this name, as when a rider walks. The old result stays until the new one comes.
     *
     * @return the new version; they count from 1, and one that is soon replaced may never get a result
     */
    public synchronized long replace(Query query) {
        long version = askedVersion + 1;
        byte[] encoded = encode(version, query);
        if (!watcher.rejects(this, query)) {
            watcher.replace(this, version, encoded, isArea(query));
        }
        return version;
    }

    /** Drops the query. Its last result stays readable, and turns stale. */
    @Override
    public void close() {
        watcher.drop(this);
    }

    /** Decodes the whole result. Before the first one it is empty and stale. */
    public QueryResult result() {
        long version;
        long snapshot;
        boolean stale;
        Members copy;
        synchronized (watcher.resultLock) {
            version = shownVersion;
            snapshot = through();
            stale = isStale();
            copy = shown.copy();
        }
        return new QueryResult(version, snapshot, stale, copy.ranked(), copy.size());
    }

    /** The number of members. */
    public int size() {
        synchronized (watcher.resultLock) {
            return shown.size();
        }
    }

    /** The version that the result answers, or 0 before the first. */
    public long version() {
        synchronized (watcher.resultLock) {
            return shownVersion;
        }
    }

    /** The newest snapshot at which the result is known to be exact, or 0 before the first. It never decreases. */
    public long exactThrough() {
        synchronized (watcher.resultLock) {
            return through();
        }
    }

    /** Whether the result may be over 500 ms behind the writes. It is exact for its snapshot all the same. */
    public boolean isStale() {
        synchronized (watcher.resultLock) {
            return isStaleBelow(watcher.freshness.floor(watcher.loop.now()));
        }
    }

    /** The stream whose {@link StreamProgress} speaks for this result, or -1 while none does. */
    public int streamId() {
        synchronized (watcher.resultLock) {
            return shown.fed ? registration.stream().id : -1;
        }
    }

    long through() {
        return shown.fed
                ? Math.max(shown.exactAt, registration.stream().coverage.through(registration.number))
                : shown.exactAt;
    }

    boolean isMarked() {
        return shown.fed ? registration.stream().coverage.isMarked(registration.number) : marked;
    }

    /** Takes the oldest snapshot that is fresh. */
    boolean isStaleBelow(long floor) {
        return isMarked() || through() < floor;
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
