package io.starling.client;

import io.starling.api.Members;
import io.starling.api.v1.Query;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import org.jspecify.annotations.Nullable;

/** A query whose result the client keeps current, through reconnects, until it is closed. Any thread may use it. */
public final class StandingQuery implements AutoCloseable {
    /** Under the gateway's limit for a message, which it enforces by ending the stream of every query. */
    private static final int MAX_BYTES = 15 << 20;

    final WatchListener listener;
    private final Watcher watcher;
    private final String name;
    private final boolean moves;

    // Written under the lock of the watcher's inbox.
    volatile long askedVersion = 1;

    /** What the caller last asked for, as an encoded {@link WatchRequest}. It is read under that lock too. */
    byte[] request;

    volatile boolean closed;
    boolean inInbox;

    // The result. Written on the watcher's thread under its result lock, which other threads take to read.
    long shownVersion;

    private @Nullable Registration lastSource;
    private boolean fed;

    /** What is known of the result while nothing feeds it. */
    long frozenThrough;

    long frozenFreshUntilNanos;

    // Only for the watcher's thread.
    @Nullable
    Registration home;

    /** Where its newest untold changes are listed, or -1. A reference would make the collector track every result. */
    int untoldAt = -1;

    boolean admitted;
    boolean toldStale;
    boolean listedAsFrozen;

    /** Part of the result. Declared last, for the {@link Prefetcher}. */
    Members members = new Members();

    StandingQuery(Watcher watcher, String name, Query query, boolean moves, WatchListener listener) {
        this.watcher = watcher;
        this.name = name;
        this.moves = moves;
        this.listener = listener;
        this.request = encode(name, 1, query, moves);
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
        watcher.replace(this, version, encode(name, version, query, moves));
        return version;
    }

    /** Drops the query. Its last result stays readable, and turns stale. */
    @Override
    public void close() {
        watcher.drop(this);
    }

    /** Decodes the whole result. Before the first one it is empty and stale. */
    public QueryResult result() {
        synchronized (watcher.resultLock) {
            return new QueryResult(shownVersion, through(), staleAt(watcher.loop.now()), members.ranked());
        }
    }

    /** The number of members. */
    public int size() {
        synchronized (watcher.resultLock) {
            return members.size();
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
            return staleAt(watcher.loop.now());
        }
    }

    /** The stream whose {@link StreamProgress} speaks for this result, or -1 while none does. */
    public int streamId() {
        synchronized (watcher.resultLock) {
            Registration source = source();
            return source == null ? -1 : source.stream.id;
        }
    }

    /** What feeds the result. It differs from {@link #home} while the query moves to another gateway. */
    @Nullable
    Registration source() {
        return fed ? lastSource : null;
    }

    /**
     * A replaced query loses its source and gets the same one back. That stores no reference, since the collector's
     * next pause would have to look at each.
     */
    void setSource(@Nullable Registration source) {
        fed = source != null;
        if (fed ? lastSource != source : lastSource != home) {
            lastSource = source;
        }
    }

    long through() {
        Registration source = source();
        return source == null ? frozenThrough : source.through();
    }

    boolean staleAt(long now) {
        Registration source = source();
        return now >= (source == null ? frozenFreshUntilNanos : source.freshUntilNanos());
    }

    private static byte[] encode(String name, long version, Query query, boolean moves) {
        var watch = Watch.newBuilder()
                .setName(name)
                .setVersion(version)
                .setQuery(query)
                .setMoves(moves);
        byte[] request = WatchRequest.newBuilder()
                .addOps(WatchOp.newBuilder().setWatch(watch))
                .build()
                .toByteArray();
        if (request.length > MAX_BYTES) {
            throw new IllegalArgumentException(
                    "The query has " + request.length + " bytes, and the limit is " + MAX_BYTES);
        }
        return request;
    }
}
