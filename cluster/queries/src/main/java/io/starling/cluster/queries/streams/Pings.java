package io.starling.cluster.queries.streams;

import io.starling.cluster.env.Freshness;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** A stream's recent pings, and when each arrived. */
final class Pings {
    private static final int MOST = 128;

    /** Of pings that come closer together than this, the newest will do. */
    private static final long GRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final LongArrayList tokens = new LongArrayList(0);
    private final LongArrayList arrivedNanos = new LongArrayList(0);

    void add(long token, long nowNanos) {
        int size = tokens.size();
        if (size > 0 && token <= tokens.getLong(size - 1)) {
            return;
        }
        // The oldest are kept, or a stream that pings faster than it progresses would never get a pong.
        if (size == MOST || (size > 1 && nowNanos - arrivedNanos.getLong(size - 2) < GRAIN_NANOS)) {
            tokens.popLong();
            arrivedNanos.popLong();
        }
        tokens.add(token);
        arrivedNanos.add(nowNanos);
    }

    /** The newest that had arrived by this time, or 0. */
    long pong(long coveredNanos) {
        long pong = newestBy(coveredNanos);
        // A later progress of an eager stream may be for any older snapshot that is still fresh.
        int needless = Math.max(0, countBy(coveredNanos - Freshness.PROMISED_NANOS) - 1);
        tokens.removeElements(0, needless);
        arrivedNanos.removeElements(0, needless);
        return pong;
    }

    /** The same, but it forgets none. */
    long newestBy(long nanos) {
        int count = countBy(nanos);
        return count == 0 ? 0 : tokens.getLong(count - 1);
    }

    /** When the first arrived that is newer than this. */
    OptionalLong firstSince(long nanos) {
        int count = countBy(nanos);
        return count == tokens.size() ? OptionalLong.empty() : OptionalLong.of(arrivedNanos.getLong(count));
    }

    /** When the newest arrived that is no newer than this. */
    OptionalLong lastBy(long nanos) {
        int count = countBy(nanos);
        return count == 0 ? OptionalLong.empty() : OptionalLong.of(arrivedNanos.getLong(count - 1));
    }

    private int countBy(long nanos) {
        int count = 0;
        while (count < tokens.size() && nanos - arrivedNanos.getLong(count) >= 0) {
            count++;
        }
        return count;
    }
}
