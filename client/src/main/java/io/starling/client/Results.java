package io.starling.client;

import io.starling.api.Members;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides what each of a watcher's queries shows, so that a result is always whole and its snapshot never goes back.
 * Changes are made under the result lock. The listeners hear of them in {@link #tell}, outside it.
 */
final class Results {
    final Prefetcher prefetcher = new Prefetcher();
    private final Loop loop;
    private List<Changes> untold = new ArrayList<>();
    private List<StandingQuery> toRecheck = new ArrayList<>();

    /** Queries that nothing feeds and that are still fresh, so that only the clock can turn them stale. */
    private final List<StandingQuery> frozen = new ArrayList<>();

    Results(Loop loop) {
        this.loop = loop;
    }

    /** Applies a result of the frame's present group. Returns false if the result was staged and waits for {@link #offerStaged}. */
    boolean apply(Registration from, Frame frame, int index) {
        long snapshot = frame.snapshot;
        StandingQuery query = from.query;
        from.onResult(snapshot, frame.more[index]);
        boolean takesOver = query.source() == null && snapshot >= query.frozenThrough;
        if (from.staged == null && !frame.more[index] && (query.source() == from || takesOver)) {
            if (query.untoldAt >= 0) {
                untold.get(query.untoldAt).fix();
            }
            boolean first = query.shownVersion != from.acceptedVersion;
            show(from, Changes.applying(query, first, frame.changes, index));
            return true;
        }
        if (from.staged == null) {
            from.staged = frame.changes.isReset(index) ? new Members() : query.members.copy();
        }
        from.staged.apply(frame.changes, index);
        return false;
    }

    /** Shows a staged result if its time has come. Returns false while it has to wait. */
    boolean offerStaged(Registration from) {
        StandingQuery query = from.query;
        Members staged = from.staged;
        if (staged == null || from.released) {
            return true;
        }
        if (!from.isWhole()) {
            return false;
        }
        if (query.source() != null && query.source() != from) {
            long now = loop.now();
            if (now >= from.freshUntilNanos() && !query.staleAt(now) && query.shownVersion == from.acceptedVersion) {
                return false;
            }
            // Left to run, the old gateway might stay a step ahead of the new one for ever.
            freeze(query);
        }
        if (query.source() == null && from.through() < query.frozenThrough) {
            return false;
        }
        var changes = Changes.between(query, query.members, staged, query.shownVersion != from.acceptedVersion);
        query.members = staged;
        from.staged = null;
        show(from, changes);
        return true;
    }

    /** Cuts a result off from what fed it. It stays fresh for as long as it would have if nothing more had come. */
    void freeze(StandingQuery query) {
        Registration source = query.source();
        if (source == null) {
            return;
        }
        query.frozenThrough = source.through();
        query.frozenFreshUntilNanos = source.freshUntilNanos();
        query.setSource(null);
        source.stream.feeding--;
        if (source != query.home) {
            source.stream.release(source);
        }
        if (!query.listedAsFrozen) {
            query.listedAsFrozen = true;
            frozen.add(query);
        }
    }

    /** The query may have turned stale or fresh. */
    void recheck(StandingQuery query) {
        toRecheck.add(query);
    }

    void tick() {
        long now = loop.now();
        frozen.removeIf(query -> {
            query.listedAsFrozen = query.source() == null && !query.closed && !query.staleAt(now);
            if (!query.listedAsFrozen) {
                recheck(query);
            }
            return !query.listedAsFrozen;
        });
        tell();
    }

    void tell() {
        long now = loop.now();
        for (Changes changes : untold) {
            StandingQuery query = changes.query;
            query.untoldAt = -1;
            if (!query.closed) {
                changes.snapshot = query.through();
                try {
                    query.listener.onResult(query, changes);
                } catch (RuntimeException | AssertionError e) {
                    Loop.onCallbackFailed(e);
                }
                tellStaleness(query, now);
            }
            changes.expire();
        }
        if (!untold.isEmpty()) {
            // A new one, since G1 makes a store into an old array far dearer.
            untold = new ArrayList<>(untold.size());
        }
        if (!toRecheck.isEmpty()) {
            tellRechecked(now);
        }
    }

    private void tellRechecked(long now) {
        for (int from = 0; from < toRecheck.size(); from += Frame.GROUP) {
            tellStaleness(toRecheck.subList(from, Math.min(toRecheck.size(), from + Frame.GROUP)), now);
        }
        toRecheck = new ArrayList<>();
    }

    private void tellStaleness(List<StandingQuery> group, long now) {
        prefetcher.fetchForStaleMarks(group);
        group.forEach(query -> tellStaleness(query, now));
    }

    private void show(Registration from, Changes changes) {
        StandingQuery query = from.query;
        if (query.source() == null) {
            query.setSource(from);
            from.stream.feeding++;
        }
        query.shownVersion = from.acceptedVersion;
        query.untoldAt = untold.size();
        untold.add(changes);
    }

    private static void tellStaleness(StandingQuery query, long now) {
        boolean stale = query.staleAt(now);
        Registration source = query.source();
        if (stale && source != null && !source.stream.isFresh(now)) {
            source.stream.seenStale = true;
        }
        if (stale != query.toldStale && query.shownVersion > 0 && !query.closed) {
            query.toldStale = stale;
            Loop.guarded(() -> query.listener.onStale(query, stale));
        }
    }
}
