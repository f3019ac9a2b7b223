package io.starling.index;

import io.starling.api.v1.Query;
import io.starling.model.Invariant;
import io.starling.model.geo.Polygons;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A region's standing queries by handle, and the order of their work in a settle. */
final class StandingQueries {
    /** A listed cover may be this much wider than needed before the query is listed anew. */
    private static final double LOOSEST_COVER = 1.4;

    /** This many queries are fetched into the cache together, ahead of their turns. */
    private static final int BATCH = 256;

    private final Fleet fleet;
    private final Workbench bench;
    private final Matcher matcher;

    private @Nullable StandingQuery[] byHandle = {};
    private final IntArrayList freeHandles = new IntArrayList();
    private int size;
    private int guests;

    /** Riders move by ending one query and starting another. Reuse keeps those from ageing on the heap. */
    private final List<NearestQuery> spares = new ArrayList<>();

    /** The handles of queries without a complete first result, oldest first. Some may have ended since. */
    private final IntArrayList gathering = new IntArrayList();

    /** The handles of queries to list at the next settle. A one-shot query has ended by then, and is never listed. */
    private final IntArrayList unlisted = new IntArrayList();

    private int ungathered;
    private long snapshot;
    private final IntArrayList endedPieces = new IntArrayList();

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    StandingQueries(Fleet fleet) {
        this.fleet = fleet;
        bench = new Workbench(fleet);
        matcher = new Matcher(fleet, bench.hits);
    }

    int size() {
        return size;
    }

    int guests() {
        return guests;
    }

    boolean isGuest(StandingQuery query) {
        return !fleet.grids.box.contains(query.lonE7, query.latE7);
    }

    void keepQuiet(int handle) {
        if (byHandle[handle] instanceof AreaQuery area) {
            area.quiet = true;
        }
    }

    boolean isGathering() {
        return ungathered > 0;
    }

    /** Every handle in use is below this. */
    int handles() {
        return size + freeHandles.size();
    }

    @Nullable
    StandingQuery find(int handle) {
        return byHandle[handle];
    }

    int watch(Query source, @Nullable Polygons area, double reachMeters, boolean moves, long tag) {
        LabelFilter filter = fleet.labels.acquire(source.getFilter());
        StandingQuery query;
        if (source.hasNearest()) {
            NearestQuery nearest = spares.isEmpty() ? new NearestQuery() : spares.remove(spares.size() - 1);
            nearest.start(source, filter, reachMeters);
            query = nearest;
        } else {
            query = new AreaQuery(source, area, filter, moves);
        }
        int handle = freeHandles.isEmpty() ? size : freeHandles.popInt();
        if (handle == byHandle.length) {
            byHandle = Arrays.copyOf(byHandle, 2 * handle + 2);
        }
        bench.hits.allowHandle(handle);
        byHandle[handle] = query;
        query.handle = handle;
        query.tag = tag;
        gathering.add(handle);
        size++;
        guests += isGuest(query) ? 1 : 0;
        if (query.aheadSeconds > 0) {
            fleet.gridChoice.onLookAheadStarted(filter);
        }
        return handle;
    }

    void unwatch(int handle) {
        Invariant.check(
                handle >= 0 && handle < handles() && byHandle[handle] != null, "No query has handle %d", handle);
        StandingQuery query = get(handle);
        matcher.unlist(query);
        fleet.labels.release(query.filter);
        byHandle[handle] = null;
        freeHandles.add(handle);
        size--;
        guests -= isGuest(query) ? 1 : 0;
        ungathered -= query.unfinished ? 1 : 0;
        if (query.aheadSeconds > 0) {
            fleet.gridChoice.onLookAheadEnded();
        }
        if (query instanceof NearestQuery nearest && nearest.isSmall() && spares.size() < 4 + size / 4) {
            spares.add(nearest);
        }
    }

    AreaQuery area(int handle) {
        return (AreaQuery) get(handle);
    }

    void move(int handle, int lonE7, int latE7, double reachMeters, long tag) {
        NearestQuery query = (NearestQuery) get(handle);
        matcher.unlist(query);
        guests -= isGuest(query) ? 1 : 0;
        query.move(lonE7, latE7, reachMeters);
        guests += isGuest(query) ? 1 : 0;
        query.tag = tag;
        gathering.add(handle);
    }

    void gatherMore(int handle) {
        AreaQuery query = area(handle);
        if (query.paused) {
            query.paused = false;
            query.unfinished = true;
            ungathered++;
            gathering.add(handle);
        }
    }

    QueryCost cost(int handle) {
        StandingQuery query = get(handle);
        query.charge(0, snapshot);
        return new QueryCost(handle, query.tag, (long) query.recentNanos, query.bytes());
    }

    List<QueryCost> dearest(int most) {
        return IntStream.range(0, handles())
                .filter(handle -> byHandle[handle] != null)
                .mapToObj(this::cost)
                .sorted(Comparator.comparingLong(cost -> -cost.nanosPerSecond()))
                .limit(most)
                .toList();
    }

    void settle(long next, long budgetNanos, PartialSink sink) {
        snapshot = next;
        Hits hits = bench.hits;
        listNewCovers();
        for (int i = 0; i < gathering.size(); i++) {
            if (byHandle[gathering.getInt(i)] != null) {
                hits.wake(gathering.getInt(i));
            }
        }
        gathering.clear();
        matcher.matchChanges();
        bench.renewBudgets(budgetNanos);
        ungathered = 0;
        for (int from = 0; from < hits.awakeCount(); from += BATCH) {
            int to = Math.min(hits.awakeCount(), from + BATCH);
            fetch(from, to);
            for (int i = from; i < to; i++) {
                takeTurn(get(hits.awake(i)));
                if (bench.writer.isFull()) {
                    bench.writer.flush(sink);
                }
            }
        }
        bench.writer.flush(sink);
        endedPieces.forEach((int handle) -> sink.pieceEnded(get(handle).tag));
        endedPieces.clear();
        hits.clear();
        if (!isGathering()) {
            bench.writer.trim();
        }
    }

    private void listNewCovers() {
        for (int i = 0; i < unlisted.size(); i++) {
            StandingQuery query = byHandle[unlisted.getInt(i)];
            if (query != null && query.announced && !query.isListed()) {
                matcher.list(query);
            }
        }
        unlisted.clear();
    }

    /** Each pass follows one reference. With more in one loop, the processor has too few misses in flight. */
    private void fetch(int from, int to) {
        Hits hits = bench.hits;
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += byHandle[hits.awake(i)] == null ? 1 : 0;
        }
        for (int i = from; i < to; i++) {
            StandingQuery query = get(hits.awake(i));
            sum += query.handle + query.tag + (query.turnWords == null ? 1 : 0);
        }
        for (int i = from; i < to; i++) {
            long[] words = get(hits.awake(i)).turnWords;
            // A branch, unlike an index computed from the length, lets these reads start before the length has come.
            sum += words.length > 22 ? words[6] + words[14] + words[22] : words[Math.min(words.length - 1, 6)];
        }
        touched = sum;
    }

    private void takeTurn(StandingQuery query) {
        IntArrayList changes = bench.hits.take(query.handle);
        boolean wasPaused = query.paused;
        long budget = bench.nanosLeft;
        if (query.announced || (budget > 0 && (query.aheadSeconds == 0 || fleet.gridChoice.isReady()))) {
            bench.nanosLeft -= query.announced ? 0 : 5_000;
            query.settle(changes, bench);
        }
        query.charge(200L * changes.size() + budget - bench.nanosLeft, snapshot);
        if (query.paused && !wasPaused) {
            endedPieces.add(query.handle);
        }
        query.unfinished = !query.isGathered() && !query.paused;
        if (query.unfinished) {
            ungathered++;
            gathering.add(query.handle);
        }
        double meters = query.coverMeters();
        if (meters > query.listedMeters || meters * LOOSEST_COVER < query.listedMeters) {
            matcher.unlist(query);
            unlisted.add(query.handle);
        }
    }

    private StandingQuery get(int handle) {
        return Objects.requireNonNull(byHandle[handle]);
    }
}
