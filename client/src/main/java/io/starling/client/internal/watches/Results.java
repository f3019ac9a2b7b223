package io.starling.client.internal.watches;

import io.starling.api.ChangeList;
import io.starling.api.Members;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.watches.Freshness.Floors;
import io.starling.client.internal.watches.KeptQuery.ShownResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Decides what each of a watcher's queries shows, so that a result is always whole and its snapshot never goes back.
 * Changes are made under the result lock. The listeners hear of them in {@link #tell}, outside it.
 */
final class Results {
    private final Loop loop;
    private final Freshness freshness;
    private final Workload workload;
    private final Predicate<KeptQuery> isKept;
    private final Consumer<KeptQuery> onServed;
    private List<LazyChanges> untold = new ArrayList<>();
    private List<KeptQuery> toRecheck = new ArrayList<>();

    /** Those whose listeners are to hear that they are stale, ahead of a result. */
    private final List<KeptQuery> marked = new ArrayList<>();

    /** Queries that nothing feeds and that are still fresh, so that only the clock can turn them stale. */
    private List<KeptQuery> frozen = new ArrayList<>();

    /** None of them is stale while this snapshot is fresh. */
    private long frozenFrom = Long.MAX_VALUE;

    final Prefetcher prefetcher = new Prefetcher();

    /** @param isKept false for a query that has gone to another watcher */
    Results(
            Loop loop,
            Freshness freshness,
            Workload workload,
            Predicate<KeptQuery> isKept,
            Consumer<KeptQuery> onServed) {
        this.workload = workload;
        this.isKept = isKept;
        this.onServed = onServed;
        this.loop = loop;
        this.freshness = freshness;
    }

    /**
     * Applies a result of the frame's present group, to a query that has no untold one. Returns false if the result was
     * staged and waits for {@link #offerStaged}.
     */
    boolean apply(ShownResult shown, Frame frame, int index) {
        if (shown.fed && !frame.more[index]) {
            show(shown, frame, index, false);
            return true;
        }
        KeptQuery query = shown.query;
        Registration registration = query.registration;
        boolean reset = frame.changes.isReset(index);
        if (!reset && !registration.based) {
            throw new IllegalStateException("The first result of " + query.name() + " is a change to no result");
        }
        registration.based = true;
        freeze(query);
        Coverage coverage = registration.stream().coverage();
        if (frame.more[index]) {
            coverage.stop(registration.number);
        } else {
            coverage.start(registration.number, frame.snapshot);
        }
        if (registration.staged == null && !frame.more[index] && frame.snapshot >= query.shown.exactAt) {
            show(shown, frame, index, feed(query));
            return true;
        }
        if (registration.staged == null) {
            registration.staged = reset ? new Members() : query.shown.copy();
            registration.stagedWhole = reset;
        }
        registration.staged.apply(frame.changes, index);
        registration.stagedAt = frame.more[index] ? 0 : frame.snapshot;
        return false;
    }

    /**
     * Takes a result that is about to be applied, and stale if its stream has marked it or it is older than the floor. Marks the
     * query now, if so, for its listener to hear of that first. Returns whether there is something to {@link #tell}.
     */
    boolean markBefore(KeptQuery query, Frame frame, int index, boolean isMarked, long floor) {
        boolean isShownAtOnce = !frame.more[index]
                && (query.shown.fed || (query.registration.staged == null && frame.snapshot >= query.shown.exactAt));
        long through = query.shown.fed ? Math.max(frame.snapshot, query.through()) : frame.snapshot;
        return isShownAtOnce && (isMarked || through < floor) && mark(query);
    }

    /** The same for a staged result. */
    void markBeforeStaged(KeptQuery query, long floor) {
        Registration registration = query.registration;
        long through = stagedThrough(query);
        if (registration.staged != null
                && through > 0
                && (through < floor || registration.stream().coverage().isMarked(registration.number))) {
            mark(query);
        }
    }

    private boolean mark(KeptQuery query) {
        if (query.shown.toldStale || query.shown.closed) {
            return false;
        }
        query.marked = true;
        turn(query, true);
        marked.add(query);
        return true;
    }

    /** The snapshot at which its staged result can be shown now, or 0. */
    private static long stagedThrough(KeptQuery query) {
        Registration registration = query.registration;
        long through =
                Math.max(registration.stagedAt, registration.stream().coverage().through(registration.number));
        return registration.stagedAt == 0 || through < query.shown.exactAt ? 0 : through;
    }

    /** Shows a staged result if its time has come. Returns false while it has to wait. */
    boolean offerStaged(KeptQuery query) {
        Registration registration = query.registration;
        Members staged = registration.staged;
        if (staged == null) {
            return true;
        }
        Coverage coverage = registration.stream().coverage();
        long through = stagedThrough(query);
        if (through == 0) {
            query.marked |= coverage.isMarked(registration.number);
            watchClockFor(query);
            return false;
        }
        query.shown.swapWith(staged);
        var changes = LazyChanges.since(staged, query.shown, feed(query));
        registration.staged = null;
        publish(query.shown, changes, through);
        return true;
    }

    /** Cuts a result off from what fed it. It stays fresh for as long as its snapshot is. */
    void freeze(KeptQuery query) {
        if (query.shown.fed) {
            query.shown.exactAt = query.through();
            query.marked = query.isMarked();
            query.graceUntilNanos = query.registration.stream().localPongs().untilNanos(query.shown.exactAt);
            query.shown.fed = false;
            query.registration.stream().onFrozen(query.registration.number);
            listAsFrozen(query);
        }
    }

    /** The query is new to this watcher. It has a result if it comes from another. */
    void takeOver(KeptQuery query) {
        if (query.shownVersion > 0) {
            listAsFrozen(query);
        }
    }

    private void listAsFrozen(KeptQuery query) {
        if (!query.listedAsFrozen) {
            query.listedAsFrozen = true;
            frozen.add(query);
        }
        watchClockFor(query);
    }

    /** The query may have turned stale or fresh. */
    void recheck(KeptQuery query) {
        toRecheck.add(query);
    }

    void tick() {
        Floors floors = freshness.at(loop.now());
        if (floors.usual() > frozenFrom) {
            List<KeptQuery> queries = frozen;
            frozen = new ArrayList<>();
            frozenFrom = Long.MAX_VALUE;
            prefetcher.forEach(queries, query -> reviewFrozen(query, floors));
        }
        tell();
    }

    private void reviewFrozen(KeptQuery query, Floors floors) {
        if (!isKept.test(query)) {
            return;
        }
        query.listedAsFrozen =
                !query.shown.fed && !query.shown.closed && !query.shown.toldStale && !query.isStaleAt(floors);
        if (query.listedAsFrozen) {
            frozen.add(query);
            watchClockFor(query);
        } else if (!query.shown.fed) {
            query.marked |= !query.shown.closed;
            recheck(query);
        }
    }

    private void watchClockFor(KeptQuery query) {
        boolean atEachTick = query.marked || query.shown.toldStale || query.hasCentre();
        frozenFrom = Math.min(frozenFrom, atEachTick ? Long.MIN_VALUE : query.shown.exactAt);
    }

    void tell() {
        tell(true);
    }

    /** @param mayBeFresh false if the untold results are sure to be stale, which spares a look at each one's query */
    void tell(boolean mayBeFresh) {
        if (!marked.isEmpty()) {
            workload.listen(() -> marked.forEach(Results::tellStaleness));
            marked.clear();
        }
        if (!untold.isEmpty()) {
            workload.listen(() -> tellResults(mayBeFresh));
            // A new one, since G1 makes a store into an old array far dearer.
            untold = new ArrayList<>(Frame.GROUP);
        }
        if (!toRecheck.isEmpty()) {
            List<KeptQuery> queries = toRecheck;
            toRecheck = new ArrayList<>();
            Floors floors = freshness.at(loop.now());
            for (int from = 0; from < queries.size(); from += Frame.GROUP) {
                List<KeptQuery> turned = new ArrayList<>();
                List<KeptQuery> group = queries.subList(from, Math.min(queries.size(), from + Frame.GROUP));
                prefetcher.forEach(group, query -> noteStaleness(query, floors, turned));
                if (!turned.isEmpty()) {
                    workload.listen(() -> turned.forEach(Results::tellStaleness));
                }
            }
        }
    }

    private void tellResults(boolean mayBeFresh) {
        for (LazyChanges changes : untold) {
            ShownResult shown = changes.after;
            shown.untold = false;
            if (!shown.closed) {
                if (mayBeFresh && shown.toldStale && !shown.query.isStale()) {
                    shown.sawFresh = true;
                    recheck(shown.query);
                }
                try {
                    shown.listener.onResult(shown.query, changes);
                } catch (Throwable e) {
                    Loop.onCallbackFailed(e);
                }
            }
            changes.expire();
        }
    }

    /** Returns whether the result that follows is the first of its version. */
    private boolean feed(KeptQuery query) {
        Registration registration = query.registration;
        boolean first = query.shownVersion != registration.acceptedVersion;
        query.shownVersion = registration.acceptedVersion;
        query.shown.fed = true;
        onServed.accept(query);
        registration.stream().onFed(registration.number);
        registration.stream().onTold(registration.number, query.shown.toldStale);
        recheck(query);
        return first;
    }

    /** A result that says what the query already shows, as after a failover, only moves its snapshot. */
    private void show(ShownResult shown, Frame frame, int index, boolean first) {
        ChangeList list = frame.changes;
        boolean same = !first
                && (list.isReset(index)
                        ? shown.equalsReset(list, index, shown.query.registration.idsOnly)
                        : list.entryCount(index) == 0);
        if (same) {
            shown.exactAt = Math.max(shown.exactAt, frame.snapshot);
        } else {
            publish(shown, LazyChanges.applying(shown, first, list, index), frame.snapshot);
        }
    }

    private void publish(ShownResult shown, LazyChanges changes, long snapshot) {
        shown.exactAt = Math.max(shown.exactAt, snapshot);
        changes.snapshot = shown.exactAt;
        shown.untold = true;
        untold.add(changes);
    }

    private void noteStaleness(KeptQuery query, Floors floors, List<KeptQuery> toTell) {
        boolean stale = query.isStaleAt(floors);
        boolean turned = stale != query.shown.toldStale || query.shown.sawFresh;
        query.shown.sawFresh = false;
        if (turned && query.shownVersion > 0 && !query.shown.closed) {
            turn(query, stale);
            toTell.add(query);
        }
    }

    private static void turn(KeptQuery query, boolean stale) {
        query.shown.toldStale = stale;
        if (query.shown.fed) {
            query.registration.stream().onTold(query.registration.number, stale);
        }
    }

    private static void tellStaleness(KeptQuery query) {
        if (!query.shown.closed) {
            Loop.guarded(() -> query.shown.listener.onStale(query, query.shown.toldStale));
        }
    }
}
