package io.starling.client;

import io.starling.api.ChangeList;
import io.starling.api.Members;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides what each of a watcher's queries shows, so that a result is always whole and its snapshot never goes back.
 * Changes are made under the result lock. The listeners hear of them in {@link #tell}, outside it.
 */
final class Results {
    private final Loop loop;
    private final Freshness freshness;
    private List<Changes> untold = new ArrayList<>();
    private List<StandingQuery> toRecheck = new ArrayList<>();

    /** Queries that nothing feeds and that are still fresh, so that only the clock can turn them stale. */
    private final List<StandingQuery> frozen = new ArrayList<>();

    Results(Loop loop, Freshness freshness) {
        this.loop = loop;
        this.freshness = freshness;
    }

    /**
     * Applies a result of the frame's present group, to a query that has no untold one. Returns false if the result was
     * staged and waits for {@link #offerStaged}.
     */
    boolean apply(StandingQuery query, Frame frame, int index) {
        if (query.fed && !frame.more[index]) {
            show(query, frame, index, false);
            return true;
        }
        Registration registration = query.registration;
        boolean reset = frame.changes.isReset(index);
        if (!reset && !registration.based) {
            throw new IllegalStateException("The first result of " + query.name() + " is a change to no result");
        }
        registration.based = true;
        freeze(query);
        Coverage coverage = registration.stream().coverage;
        if (frame.more[index]) {
            coverage.stop(registration.number);
        } else {
            coverage.start(registration.number, frame.snapshot);
        }
        if (registration.staged == null && !frame.more[index] && frame.snapshot >= query.exactAt) {
            show(query, frame, index, feed(query));
            return true;
        }
        if (registration.staged == null) {
            registration.staged = reset ? new Members() : query.members.copy();
        }
        registration.staged.apply(frame.changes, index);
        registration.stagedAt = frame.more[index] ? 0 : frame.snapshot;
        return false;
    }

    /** Shows a staged result if its time has come. Returns false while it has to wait. */
    boolean offerStaged(StandingQuery query) {
        Registration registration = query.registration;
        Members staged = registration.staged;
        if (staged == null) {
            return true;
        }
        Coverage coverage = registration.stream().coverage;
        long through = Math.max(registration.stagedAt, coverage.through(registration.number));
        if (registration.stagedAt == 0 || through < query.exactAt) {
            query.marked |= coverage.isMarked(registration.number);
            return false;
        }
        var changes = Changes.between(query, query.members, staged, feed(query));
        query.members = staged;
        registration.staged = null;
        publish(query, changes, through);
        return true;
    }

    /** Cuts a result off from what fed it. It stays fresh for as long as its snapshot is. */
    void freeze(StandingQuery query) {
        if (query.fed) {
            query.exactAt = query.through();
            query.marked = query.isMarked();
            query.fed = false;
            query.registration.stream().onFrozen(query);
            if (!query.listedAsFrozen) {
                query.listedAsFrozen = true;
                frozen.add(query);
            }
        }
    }

    /** The query may have turned stale or fresh. */
    void recheck(StandingQuery query) {
        toRecheck.add(query);
    }

    void tick() {
        long floor = freshness.floor(loop.now());
        frozen.removeIf(query -> {
            query.listedAsFrozen = !query.fed && !query.closed && !query.toldStale && !query.isStaleBelow(floor);
            if (!query.listedAsFrozen && !query.fed) {
                query.marked |= !query.closed;
                recheck(query);
            }
            return !query.listedAsFrozen;
        });
        tell();
    }

    void tell() {
        for (Changes changes : untold) {
            StandingQuery query = changes.query;
            query.untold = false;
            if (!query.closed) {
                try {
                    query.listener.onResult(query, changes);
                } catch (RuntimeException | AssertionError e) {
                    Loop.onCallbackFailed(e);
                }
            }
            changes.expire();
        }
        if (!untold.isEmpty()) {
            // A new one, since G1 makes a store into an old array far dearer.
            untold = new ArrayList<>(Frame.GROUP);
        }
        if (!toRecheck.isEmpty()) {
            List<StandingQuery> queries = toRecheck;
            toRecheck = new ArrayList<>();
            long floor = freshness.floor(loop.now());
            queries.forEach(query -> tellStaleness(query, floor));
        }
    }

    /** Returns whether the result that follows is the first of its version. */
    private boolean feed(StandingQuery query) {
        Registration registration = query.registration;
        boolean first = query.shownVersion != registration.acceptedVersion;
        query.shownVersion = registration.acceptedVersion;
        query.fed = true;
        registration.stream().onFed(query);
        recheck(query);
        return first;
    }

    /** A result that says what the query already shows, as after a failover, only moves its snapshot. */
    private void show(StandingQuery query, Frame frame, int index, boolean first) {
        ChangeList list = frame.changes;
        boolean same = !first
                && (list.isReset(index)
                        ? query.members.equalsReset(list, index, query.registration.idsOnly)
                        : list.entryCount(index) == 0);
        if (same) {
            query.exactAt = Math.max(query.exactAt, frame.snapshot);
        } else {
            publish(query, Changes.applying(query, first, list, index), frame.snapshot);
        }
    }

    private void publish(StandingQuery query, Changes changes, long snapshot) {
        query.exactAt = Math.max(query.exactAt, snapshot);
        if (query.size != query.members.size()) {
            query.size = query.members.size();
        }
        changes.snapshot = query.exactAt;
        query.untold = true;
        untold.add(changes);
    }

    private void tellStaleness(StandingQuery query, long floor) {
        boolean stale = query.isStaleBelow(floor);
        if (stale != query.toldStale && query.shownVersion > 0 && !query.closed) {
            query.toldStale = stale;
            if (query.fed) {
                query.registration.stream().onTold(query);
            }
            Loop.guarded(() -> query.listener.onStale(query, stale));
        }
    }
}
