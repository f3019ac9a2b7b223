package io.starling.cluster.queries.streams;

import io.starling.cluster.follows.Follows;
import io.starling.cluster.timeline.Leave;
import io.starling.cluster.timeline.Timeline;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongFunction;

/**
 * How far the centres of one stream's queries with {@code of} are behind. Such a result is only as fresh as the last snapshot at
 * which its centre is known to have been true. So the stream's pongs wait for that snapshot too, until the query is called stale.
 */
final class Trails {
    private static final long OPEN = Long.MAX_VALUE;

    /** A query's centre has, or may have, moved. */
    static final class Trail {
        /** The last snapshot at which it is known to have been true. */
        final long trueAt;

        private final int number;

        /** The results from this snapshot on have a later centre. */
        private long until = OPEN;

        private Trail(int number, long trueAt) {
            this.number = number;
            this.trueAt = trueAt;
        }

        void endAt(long snapshot) {
            until = snapshot;
        }

        /** No result has it any more. */
        void cancel() {
            until = 0;
        }
    }

    private final Timeline timeline;
    private final Follows follows;
    private final int space;
    private final BitSet escorted = new BitSet(0);

    /** Those that pongs wait for, oldest first. */
    private final List<Trail> awaited = new ArrayList<>(0);

    /** Each query's last one that pongs may have passed. It makes the query stale until it ends. */
    private final Int2ObjectOpenHashMap<Trail> passed = new Int2ObjectOpenHashMap<>(0);

    /** The queries that are stale because the ledger has not been heard far enough to tell whether their centres have moved. */
    private final BitSet unheard = new BitSet(0);

    /** A centre must have all writes that arrived before this time. It never goes back. */
    private long dueNanos;

    Trails(Timeline timeline, Follows follows, int space, long nowNanos) {
        this.timeline = timeline;
        this.follows = follows;
        this.space = space;
        dueNanos = Timeline.strict(nowNanos).dueNanos();
    }

    void setEscorted(int number, boolean isEscorted) {
        escorted.set(number, isEscorted);
        unheard.clear(number);
        passed.remove(number);
    }

    boolean isEmpty() {
        return escorted.isEmpty();
    }

    /** The query's centre was true at the snapshot that was published last. */
    Trail begin(int number) {
        var trail = new Trail(number, follows.published());
        awaited.add(trail);
        return trail;
    }

    /** The next pongs must answer the ping of this time, whatever the centres do. */
    void pass(long pingNanos) {
        dueNanos = pingNanos - dueNanos > 0 ? pingNanos : dueNanos;
    }

    /** Begins a turn of the stream. Takes the queries that spots make stale at a snapshot. */
    void review(Leave leave, LongFunction<BitSet> touchedAt, long nowNanos) {
        pass(Timeline.strict(nowNanos).dueNanos());
        int kept = 0;
        long judged = -1;
        BitSet late = escorted;
        for (Trail trail : awaited) {
            if (trail.until != 0 && trail.trueAt != judged) {
                judged = trail.trueAt;
                late = lateIfTrueAt(judged, leave, touchedAt, nowNanos);
            }
            if (trail.until != 0 && late.get(trail.number)) {
                passed.merge(trail.number, trail, (one, other) -> one.until > other.until ? one : other);
            } else if (trail.until != 0) {
                awaited.set(kept++, trail);
            }
        }
        awaited.subList(kept, awaited.size()).clear();
        unheard.clear();
        if (!isEmpty()) {
            unheard.or(lateIfTrueAt(follows.published(), leave, touchedAt, nowNanos));
            unheard.and(escorted);
        }
    }

    private BitSet lateIfTrueAt(long trueAt, Leave leave, LongFunction<BitSet> touchedAt, long nowNanos) {
        long snapshot = Math.min(trueAt, leave.through()); // No later one is sent yet.
        return timeline.isStale(space, snapshot, leave, nowNanos)
                        || timeline.answersPingsThrough(space, snapshot, leave, nowNanos) - dueNanos < 0
                ? escorted
                : touchedAt.apply(snapshot);
    }

    boolean hasLate() {
        return !passed.isEmpty() || !unheard.isEmpty();
    }

    boolean isLate(int number, long snapshot) {
        Trail trail = passed.get(number);
        return (trail != null && snapshot < trail.until) || (unheard.get(number) && snapshot > follows.published());
    }

    /** All that are {@linkplain #isLate late}. */
    BitSet lateAt(long snapshot) {
        BitSet late = snapshot > follows.published() ? (BitSet) unheard.clone() : new BitSet(0);
        passed.values().stream().filter(trail -> snapshot < trail.until).forEach(trail -> late.set(trail.number));
        return late;
    }

    /** Like {@link Timeline#answersPingsThrough}, for results whose centres must have the writes too, unless they are late. */
    long answersPingsThrough(long snapshot, Leave leave, long nowNanos) {
        long nanos = timeline.answersPingsThrough(space, snapshot, leave, nowNanos);
        if (isEmpty()) {
            return nanos;
        }
        long trueAt = Math.min(snapshot, follows.published());
        // Even late ones wait for the ledger while they can. A pong that ran ahead would make every new centre late.
        boolean areAllLate = snapshot > trueAt && unheard.equals(escorted);
        for (Trail trail : awaited) {
            if (snapshot < trail.until) {
                trueAt = Math.min(trueAt, trail.trueAt);
                areAllLate = false;
                break;
            }
        }
        long centresNanos = timeline.answersPingsThrough(space, trueAt, leave, nowNanos);
        centresNanos = areAllLate && centresNanos - dueNanos < 0 ? dueNanos : centresNanos;
        return centresNanos - nanos < 0 ? centresNanos : nanos;
    }

    /** The subscriber has been sent all results up to this snapshot. */
    void onSentThrough(long snapshot) {
        awaited.removeIf(trail -> trail.until <= snapshot);
        if (!passed.isEmpty()) {
            passed.values().removeIf(trail -> trail.until <= snapshot);
        }
    }
}
