package io.starling.cluster.copies;

import io.starling.cluster.env.Env;
import java.util.concurrent.TimeUnit;

/** The asking side of transfers that bring a chunk for each ask, one transfer at a time. */
public final class ChunkFetch {
    /** No ask is awaited for longer. */
    public static final long MOST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(16);

    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    public interface Asker {
        /** Asks for what follows so much of the transfer that has this token. */
        void ask(String source, long token, long after);
    }

    private final Env env;
    private final Asker asker;

    /** It doubles with each ask that is given up, in case the link is just slow. */
    private long patienceNanos = LEAST_PATIENCE_NANOS;

    private boolean awaited;
    private long askedNanos;
    private long token;
    private long after;

    public ChunkFetch(Env env, Asker asker) {
        this.env = env;
        this.asker = asker;
    }

    public void ask(String source, long ofToken, long afterSoMuch) {
        awaited = true;
        askedNanos = env.nanos();
        token = ofToken;
        after = afterSoMuch;
        asker.ask(source, token, after);
    }

    /** Returns whether a chunk that repeats these is the one that is awaited. It then no longer is. */
    public boolean take(long ofToken, long afterSoMuch) {
        boolean next = awaited && ofToken == token && afterSoMuch == after;
        awaited &= !next;
        return next;
    }

    /** The transfer has had its last chunk. */
    public void onWhole() {
        patienceNanos = LEAST_PATIENCE_NANOS;
    }

    /** Returns whether the source has been silent for too long. Its chunk is then no longer awaited. */
    public boolean giveUpIfLate() {
        boolean late = awaited && env.nanos() - askedNanos > patienceNanos;
        if (late) {
            awaited = false;
            patienceNanos = Math.min(MOST_PATIENCE_NANOS, 2 * patienceNanos);
        }
        return late;
    }
}
