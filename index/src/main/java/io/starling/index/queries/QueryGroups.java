package io.starling.index.queries;

import io.starling.api.v1.Query;
import io.starling.index.objects.RegionObjects;
import io.starling.index.results.PartialSink;
import io.starling.index.results.RecordedResults;
import io.starling.index.store.Allowance;
import io.starling.index.store.Numbers;
import io.starling.index.store.Room;
import io.starling.model.Invariant;
import io.starling.model.geo.Polygons;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A region's queries, in groups that can settle at once on different threads. Each group needs grids of its own, so there
 * is only one until its nearest queries are too much for a thread. Some then start again in other groups.
 *
 * <p>While they settle, groups only read the objects. What they change of the labels has a lock.
 */
public final class QueryGroups {
    /** Runs jobs numbered from 0, perhaps at once, and returns when all are done. */
    public interface Threads {
        void run(int jobs, IntConsumer job);
    }

    private static final int MOST = 4;
    private static final int NONE = -1;
    private static final double LOAD_MEMORY_MICROS = 50_000;

    // About as many queries as one settle can start change their group at a time.
    private static final int MOST_SPREAD = 600;
    private static final int SETTLES_TO_SPREAD = 24;
    /** Storms come back, so the groups are gathered only after so long, and a few queries at a time. */
    private static final long CALM_MICROS = 10_000_000;

    private static final int MOST_GATHERED = 16;

    private final RegionObjects fleet;
    private final Room room;
    private final List<Group> groups = new ArrayList<>(0);
    private Numbers handles = new Numbers();
    /** By handle: the one that it has in its group, times {@link #MOST}, plus the group. */
    private int[] places = {};

    private Threads threads = (jobs, job) -> job.accept(0);
    private int mostGroups = 1;
    private double loadPerGroup;
    private long settled;
    private long calmSince;

    private final class Group {
        final Allowance allowance = new Allowance(room);
        final RegionQueries queries = new RegionQueries(fleet, allowance);
        final RecordedResults results = new RecordedResults();
        /** By the handle within the group. */
        int[] outerHandles = {};

        double load;
    }

    public QueryGroups(RegionObjects fleet, Room room) {
        this.fleet = fleet;
        this.room = room;
    }

    /** Lets it use up to so many threads, for each of which that {@link #load} is enough. */
    public void allow(Threads helpers, int mostThreads, double loadPerThread) {
        threads = helpers;
        mostGroups = Math.min(MOST, mostThreads);
        loadPerGroup = loadPerThread;
    }

    /** The share of a thread that the upkeep of nearest queries has taken in the last few settles, at the index's prices. */
    public double load() {
        double load = 0;
        for (int i = 0; i < groups.size(); i++) {
            load += groups.get(i).load;
        }
        return load;
    }

    public int size() {
        return groups.size();
    }

    public RegionQueries get(int group) {
        return groups.get(group).queries;
    }

    public long sum(ToLongFunction<RegionQueries> count) {
        long sum = 0;
        for (int i = 0; i < groups.size(); i++) {
            sum += count.applyAsLong(get(i));
        }
        return sum;
    }

    /** Returns a handle that stays the same in whichever group the query is. */
    public int watch(Query source, @Nullable Polygons polygons, double reachMeters, boolean moves, long tag) {
        if (groups.isEmpty()) {
            groups.add(new Group());
        }
        int handle = handles.take();
        place(handle, 0, get(0).watch(source, polygons, reachMeters, moves, tag));
        return handle;
    }

    public void unwatch(int handle) {
        of(handle).unwatch(inner(handle));
        places[handle] = NONE;
        handles.giveBack(handle);
    }

    public RegionQueries of(int handle) {
        return get(placeOf(handle) % MOST);
    }

    /** The handle by which its group knows the query. */
    public int inner(int handle) {
        return placeOf(handle) / MOST;
    }

    public int outer(int group, int innerHandle) {
        return groups.get(group).outerHandles[innerHandle];
    }

    /** Forgets all queries, and gives back their room. */
    public void clear() {
        groups.forEach(group -> group.allowance.giveBackAll());
        groups.clear();
        handles = new Numbers();
        places = new int[0];
    }

    /** Each group gets the budgets. The sink is called on the caller's thread. */
    public void settle(long snapshot, long upkeepNanos, long startingNanos, PartialSink sink) {
        if (groups.isEmpty()) {
            return;
        }
        if (snapshot > settled) {
            measure(snapshot);
            balance(sink);
        }
        if (groups.size() == 1) {
            get(0).settle(snapshot, upkeepNanos, startingNanos, sink);
        } else {
            threads.run(groups.size(), i -> get(i).settle(snapshot, upkeepNanos, startingNanos, groups.get(i).results));
            groups.forEach(group -> group.results.moveTo(sink));
        }
        fleet.logChanges(sum(RegionQueries::grids) > 0);
        while (!groups.isEmpty() && get(groups.size() - 1).isIdle()) {
            groups.remove(groups.size() - 1).allowance.giveBackAll();
        }
        if (groups.isEmpty()) {
            clear();
        }
    }

    private void measure(long snapshot) {
        double micros = (double) (snapshot - settled);
        double pull = 1 - StrictMath.exp(-micros / LOAD_MEMORY_MICROS);
        for (int i = 0; i < groups.size(); i++) {
            Group group = groups.get(i);
            group.load += pull * ((double) group.queries.takeUpkeepNanos() / 1000 / micros - group.load);
        }
        settled = snapshot;
    }

    private void balance(PartialSink sink) {
        calmSince = load() > loadPerGroup ? settled : calmSince;
        int heaviest = 0;
        int lightest = 0;
        for (int i = 1; i < groups.size(); i++) {
            heaviest = groups.get(i).load > groups.get(heaviest).load ? i : heaviest;
            lightest = groups.get(i).load < groups.get(lightest).load ? i : lightest;
        }
        double most = groups.get(heaviest).load;
        boolean uneven = groups.get(lightest).load < most / 2;
        if (most > loadPerGroup && (uneven || groups.size() < mostGroups)) {
            int count = Math.min(MOST_SPREAD, 1 + get(heaviest).table.subscribers() / SETTLES_TO_SPREAD);
            move(heaviest, get(heaviest).nextMovable(count, true), uneven ? lightest : groups.size(), sink);
        } else if (groups.size() > 1 && settled - calmSince > CALM_MICROS) {
            move(groups.size() - 1, get(groups.size() - 1).nextMovable(MOST_GATHERED, false), 0, sink);
        }
    }

    private void move(int from, List<NearestQuery> queries, int to, PartialSink sink) {
        if (to == groups.size() && !queries.isEmpty()) {
            groups.add(new Group());
        }
        for (NearestQuery query : queries) {
            for (int left = query.subscribers(); left > 0; left--) {
                int inner = query.handle(left - 1);
                place(outer(from, inner), to, get(from).handOver(inner, get(to), sink));
            }
        }
    }

    private void place(int handle, int group, int inner) {
        if (handle >= places.length) {
            places = Arrays.copyOf(places, handle + handle / 2 + 2);
        }
        places[handle] = inner * MOST + group;
        Group own = groups.get(group);
        if (inner >= own.outerHandles.length) {
            own.outerHandles = Arrays.copyOf(own.outerHandles, inner + inner / 2 + 2);
        }
        own.outerHandles[inner] = handle;
    }

    private int placeOf(int handle) {
        if (handle < 0 || handle >= handles.limit() || places[handle] == NONE) {
            Invariant.check(false, "No query has handle %d", handle);
        }
        return places[handle];
    }
}
