package io.starling.index.queries;

import io.starling.index.labels.Filters;
import io.starling.index.labels.LabelFilter;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Numbers;
import io.starling.model.Includes;
import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A region's queries by number, and their subscribers by handle. Subscribers to equal nearest queries share one. */
public final class QueryTable {
    private static final int NONE = -1;
    private static final int MOST_RECENT = 1 << 12;

    final QueryRows rows = new QueryRows();
    final AreaRows areas = new AreaRows(rows);
    final Charts charts = new Charts();
    final Ranking ranking;
    final Filters filters;

    /** The numbers of the queries that include any values. */
    final BitSet including = new BitSet(0);

    /** How many queries rank by road. */
    int byRoad;

    private final Numbers numbers = new Numbers();
    private @Nullable RegionQuery[] byNumber = {};

    /** Nearest queries that have started lately, by the hash of what decides their results. Some have changed since. */
    private int[] recent = {};

    private final Numbers handles = new Numbers();

    // By handle. A follower's position is in its query's list.
    private int[] queries = {};
    private int[] positions = {};
    private long[] tags = {};

    QueryTable(RegionObjects fleet) {
        ranking = new Ranking(rows, charts, fleet, this::at);
        filters = new Filters(fleet.labels);
    }

    public int subscribers() {
        return handles.inUse();
    }

    /** Every query's number is below this. */
    public int limit() {
        return numbers.limit();
    }

    public @Nullable RegionQuery find(int number) {
        return byNumber[number];
    }

    public RegionQuery of(int handle) {
        if (handle < 0 || handle >= handles.limit() || queries[handle] == NONE) {
            Invariant.check(false, "No query has handle %d", handle);
        }
        return get(queries[handle]);
    }

    public long tag(int handle) {
        return tags[handle];
    }

    /** The numbers of all dear queries, and of a few others. */
    public IntStream perhapsDear(long snapshot) {
        rows.perhapsDear.removeIf(number -> find(number) == null || !rows.mayBeDear(get(number).row, snapshot));
        return rows.perhapsDear.intStream();
    }

    public long nanosPerSecond(long snapshot) {
        return rows.totalNanosPerSecond(snapshot);
    }

    RegionQuery get(int number) {
        return Objects.requireNonNull(byNumber[number]);
    }

    RegionQuery at(int row) {
        return get(rows.number(row));
    }

    LabelFilter filter(int row) {
        return filters.get(rows.filter(row));
    }

    /** It spares most queries a look at their objects. */
    int includes(int row) {
        return including.get(rows.number(row)) ? at(row).includes : Includes.NONE;
    }

    int newNumber() {
        return numbers.take();
    }

    int newHandle() {
        int handle = handles.take();
        if (handle == queries.length) {
            queries = Arrays.copyOf(queries, handle + handle / 2 + 2);
            positions = Arrays.copyOf(positions, queries.length);
            tags = Arrays.copyOf(tags, queries.length);
        }
        return handle;
    }

    void freeHandle(int handle) {
        queries[handle] = NONE;
        handles.giveBack(handle);
    }

    void add(RegionQuery query) {
        if (query.number == byNumber.length) {
            byNumber = Arrays.copyOf(byNumber, query.number + query.number / 2 + 2);
        }
        byNumber[query.number] = query;
    }

    void remove(RegionQuery query) {
        byNumber[query.number] = null;
        numbers.giveBack(query.number);
        query.release();
        filters.release(query.filter);
    }

    void setFirstSubscriber(RegionQuery query, int handle, long tag) {
        query.handle = handle;
        rows.setTag(query.row, tag);
        queries[handle] = query.number;
        tags[handle] = tag;
    }

    /** Takes one of several subscribers from a query. */
    void unsubscribe(RegionQuery query, int handle) {
        IntArrayList followers = Objects.requireNonNull(query.followers);
        int last = followers.popInt();
        if (handle == query.handle) {
            setFirstSubscriber(query, last, tags[last]);
        } else if (handle != last) {
            followers.set(positions[handle], last);
            positions[last] = positions[handle];
        }
        query.followers = followers.isEmpty() ? null : followers;
        rows.set(query.row, QueryRows.SHARED, !followers.isEmpty());
    }

    /** Gives all the subscribers of one query to another. */
    void handOver(RegionQuery from, RegionQuery to) {
        follow(to, from.handle);
        if (from.followers != null) {
            from.followers.forEach((int handle) -> follow(to, handle));
        }
    }

    /** Gives a new query its subscribers, from one that has more than that. */
    void handOverSome(RegionQuery from, RegionQuery to, int subscribers) {
        for (int given = 0; given < subscribers; given++) {
            int handle = from.handle(from.subscribers() - 1);
            unsubscribe(from, handle);
            if (given == 0) {
                setFirstSubscriber(to, handle, tags[handle]);
            } else {
                follow(to, handle);
            }
        }
    }

    /** Returns a live query with the same result, if it knows of one. If not, later ones may join this one. */
    @Nullable
    NearestQuery joinOrOffer(NearestQuery query) {
        if (recent.length < Math.min(MOST_RECENT, 4 * limit())) {
            recent = new int[Math.min(MOST_RECENT, Integer.highestOneBit(16 * limit()))];
        }
        int hash = query.resultHash();
        int at = (2 * hash) & (recent.length - 1);
        if (recent[at] == hash
                && find(recent[at + 1]) instanceof NearestQuery other
                && other != query
                && other.live
                && !rows.is(other.row, QueryRows.LEAVING)
                && other.hasSameResult(query)) {
            return other;
        }
        recent[at] = hash;
        recent[at + 1] = query.number;
        return null;
    }

    private void follow(RegionQuery query, int handle) {
        if (query.followers == null) {
            query.followers = new IntArrayList(2);
            rows.set(query.row, QueryRows.SHARED, true);
        }
        queries[handle] = query.number;
        positions[handle] = query.followers.size();
        query.followers.add(handle);
    }
}
