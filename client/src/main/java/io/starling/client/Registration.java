package io.starling.client;

import io.starling.api.Members;
import org.jspecify.annotations.Nullable;

/** One standing query on one stream, and what that stream has said of it. */
final class Registration {
    static final int NO_NUMBER = -1;

    final WatchStream stream;

    /** Its position in the stream's list. */
    int position;

    boolean queued;
    boolean released;
    long sentVersion;
    long acceptedVersion;
    int number = NO_NUMBER;

    /** A result that is not shown yet, because it lacks pieces or is older than the one that is. */
    @Nullable
    Members staged;

    boolean listedAsStaged;

    /** The gateway listed it in {@code except}. */
    boolean excepted;

    private boolean whole;
    private long exactAt;

    /** The stream's progress counts for this query once there has been more of it than this. */
    private long progressBefore;

    /** Declared last, for the {@link Prefetcher}. */
    final StandingQuery query;

    Registration(StandingQuery query, WatchStream stream) {
        this.query = query;
        this.stream = stream;
    }

    void onAccepted(int number, long version) {
        this.number = number;
        acceptedVersion = version;
        staged = null;
        whole = false;
        excepted = false;
        exactAt = 0;
    }

    void onResult(long snapshot, boolean more) {
        holdProgress();
        whole = !more;
        progressBefore = stream.progressCount;
        if (whole) {
            exactAt = Math.max(exactAt, snapshot);
        }
    }

    /** Keeps what progress has said so far, since the next will not speak for this query. */
    private void holdProgress() {
        exactAt = through();
    }

    /** Call before the first progress that lists it in {@code except} counts for anything. */
    void onExcepted() {
        holdProgress();
        excepted = true;
    }

    boolean isWhole() {
        return whole;
    }

    long through() {
        boolean covered = whole && !excepted && stream.progressCount > progressBefore;
        return covered ? Math.max(exactAt, stream.progressSnapshot) : exactAt;
    }

    long freshUntilNanos() {
        return excepted ? 0 : stream.freshUntilNanos();
    }
}
