package io.starling.cluster.queries;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's standing queries, and what each waits for. A new query waits for a read barrier, then for its turn
 * to be planned, and perhaps for a map without a hole in its way.
 */
final class WatchStream {
    final int id;
    /** Names the stream in {@link Shortcuts}. */
    final int slot;

    final Outlet outlet;
    final long openedNanos;

    /** The read barrier at the stream's start, below which it reports no progress. 0 until it is known. */
    long floor;

    /** The snapshot of the last progress. */
    long progress;

    /** Its share of {@link QueryMemory}. */
    long chargedBytes;

    boolean closed;

    private final Consumer<WatchStream> onWantsPlans;
    private final Map<String, StandingQuery> byName = new HashMap<>();
    private final List<@Nullable StandingQuery> byNumber = new ArrayList<>();
    private final IntArrayList freeNumbers = new IntArrayList(0);
    private final IntLinkedOpenHashSet awaitingBarrier = new IntLinkedOpenHashSet(0);
    private final IntLinkedOpenHashSet awaitingPlan = new IntLinkedOpenHashSet(0);
    private final IntLinkedOpenHashSet awaitingMap = new IntLinkedOpenHashSet(0);
    private final IntLinkedOpenHashSet late = new IntLinkedOpenHashSet(0);
    private boolean lateChanged;

    WatchStream(int id, int slot, Outlet outlet, long openedNanos, Consumer<WatchStream> onWantsPlans) {
        this.id = id;
        this.slot = slot;
        this.outlet = outlet;
        this.openedNanos = openedNanos;
        this.onWantsPlans = onWantsPlans;
    }

    int queries() {
        return byName.size();
    }

    int lateQueries() {
        return late.size();
    }

    boolean slow() {
        return outlet.slow();
    }

    @Nullable
    StandingQuery find(String name) {
        return byName.get(name);
    }

    StandingQuery add(String name, Search search) {
        if (freeNumbers.isEmpty()) {
            freeNumbers.add(byNumber.size());
            byNumber.add(null);
        }
        StandingQuery query = new StandingQuery(this, freeNumbers.popInt(), search);
        byNumber.set(query.number, query);
        byName.put(name, query);
        return query;
    }

    /** Makes the query a new one, of which nothing has been said. Its plans have ended. */
    void restart(StandingQuery query, long nowNanos) {
        forget(query);
        query.answered = false;
        query.reachMeters = -1;
        query.blindPlans = 0;
        query.arrivedNanos = nowNanos;
        awaitingBarrier.add(query.number);
    }

    void remove(String name, StandingQuery query) {
        forget(query);
        byName.remove(name);
        byNumber.set(query.number, null);
        freeNumbers.add(query.number);
    }

    /** Takes out one query of a closed stream, or returns null when none is left. */
    @Nullable
    StandingQuery takeAny() {
        while (!byNumber.isEmpty()) {
            StandingQuery query = byNumber.remove(byNumber.size() - 1);
            if (query != null) {
                return query;
            }
        }
        return null;
    }

    /** Returns whether anything still waits for a barrier. */
    boolean onBarrier(Freshness freshness) {
        if (floor == 0 && freshness.hasBarrierAfter(openedNanos)) {
            floor = freshness.floor();
        }
        while (!awaitingBarrier.isEmpty()) {
            StandingQuery query = query(awaitingBarrier.firstInt());
            if (!freshness.hasBarrierAfter(query.arrivedNanos)) {
                return true;
            }
            awaitingBarrier.removeFirstInt();
            wantPlan(query);
        }
        return floor == 0;
    }

    /** Returns false if the query was waiting for a plan already. */
    boolean wantPlan(StandingQuery query) {
        if (awaitingPlan.isEmpty()) {
            onWantsPlans.accept(this);
        }
        return !awaitingMap.contains(query.number) && awaitingPlan.add(query.number);
    }

    boolean wantsPlans() {
        return !closed && !awaitingPlan.isEmpty();
    }

    StandingQuery takeUnplanned() {
        return query(awaitingPlan.removeFirstInt());
    }

    void awaitMap(StandingQuery query) {
        awaitingMap.add(query.number);
    }

    void onNewMap() {
        if (!awaitingMap.isEmpty()) {
            awaitingPlan.addAll(awaitingMap);
            awaitingMap.clear();
            onWantsPlans.accept(this);
        }
    }

    void markLate(StandingQuery query) {
        if (query.answered) {
            lateChanged |= late.add(query.number);
        }
    }

    void markCurrent(StandingQuery query) {
        query.answered = true;
        lateChanged |= late.remove(query.number);
    }

    void result(int number, byte[] change, int offset, int length, boolean more, boolean whole) {
        if (!closed) {
            outlet.result(number, change, offset, length, more, whole);
        }
    }

    /** Whether the subscriber should hear at once, rather than with the next regular progress. */
    boolean hasNews() {
        return lateChanged || outlet.hasNews();
    }

    void sendProgress(long frontier) {
        // While the frontier is below the floor no query has had a result, so the floor claims nothing.
        progress = Math.max(frontier, floor);
        lateChanged = false;
        outlet.progress(progress, late, queries());
    }

    private void forget(StandingQuery query) {
        awaitingBarrier.remove(query.number);
        awaitingPlan.remove(query.number);
        awaitingMap.remove(query.number);
        late.remove(query.number);
    }

    private StandingQuery query(int number) {
        return Objects.requireNonNull(byNumber.get(number));
    }
}
