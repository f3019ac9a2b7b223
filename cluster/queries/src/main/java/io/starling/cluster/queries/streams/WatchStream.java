package io.starling.cluster.queries.streams;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.api.v1.Query;
import io.starling.api.v1.StaleCause;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.queries.plans.Audience;
import io.starling.cluster.queries.plans.FirstResultPace;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.queries.plans.Touched;
import io.starling.cluster.queries.roads.RoadQuery;
import io.starling.cluster.queries.roads.RoadResults;
import io.starling.cluster.timeline.Causes;
import io.starling.cluster.timeline.Timeline;
import io.starling.model.Centres;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One subscriber's standing queries. */
final class WatchStream implements Audience {
    /** Areas' first results take this many bytes a second at most, and more on a stream with many queries. */
    private static final long FIRST_BYTES_PER_SECOND = 64 << 20;

    private static final long FIRST_BYTES_PER_SECOND_AND_QUERY = 10 << 10;

    final Outlet outlet;
    final Inbox inbox;
    final Coverage coverage = new Coverage();
    final long openedNanos;
    final int serial;

    /** Operations that wait for their read barrier, or for their turn. */
    final ArrayDeque<CheckedOp> operations = new ArrayDeque<>(1);

    /** The numbers of queries that lost their plan while there was no memory for their results. */
    final IntLinkedOpenHashSet leftBehind = new IntLinkedOpenHashSet(0);

    final IntPredicate wantsMoves = number -> numbered(number).wantsMoves();

    Progression progression;
    long progressNanos;
    boolean closed;

    /** How many of its queries have had a whole result. */
    int answered;

    /** It is among the streams with news. */
    boolean listed;

    /** How much more work its operations may bring before the next cut. */
    int allowance;

    private final Timeline timeline;
    private final Streams all;
    private final FirstResultPace pace;
    private final Touched touched = new Touched();
    private final Map<String, StandingQuery> byName = new HashMap<>();
    private final List<@Nullable StandingQuery> byNumber = new ArrayList<>();
    private final IntArrayList freeNumbers = new IntArrayList(0);

    private @Nullable RoadResults roads;

    WatchStream(Streams all, Outlet outlet, Inbox inbox, Timeline timeline, long nowNanos) {
        this.all = all;
        this.outlet = outlet;
        this.inbox = inbox;
        this.timeline = timeline;
        openedNanos = nowNanos;
        serial = ++all.serials;
        progressNanos = nowNanos - Streams.HEARTBEAT_NANOS;
        pace = new FirstResultPace(nowNanos);
        progression = new InOrder(timeline, coverage, outlet);
        outlet.plans = this::numbered;
    }

    /** It has had no query yet. */
    void begin(boolean eager, boolean packed) {
        progression = eager ? new Eager(timeline, coverage, outlet) : progression;
        outlet.packed = packed;
        outlet.staleness.eager = eager;
    }

    int queries() {
        return byName.size();
    }

    long bytes() {
        return byName.values().stream().mapToLong(StandingQuery::bytes).sum();
    }

    @Nullable
    StandingQuery find(String name) {
        return byName.get(name);
    }

    StandingQuery numbered(int number) {
        return Objects.requireNonNull(byNumber.get(number));
    }

    /** All its queries' numbers are below this. */
    int numbers() {
        return byNumber.size();
    }

    /** The query with this number, if any. */
    @Nullable
    StandingQuery running(int number) {
        return number < byNumber.size() ? byNumber.get(number) : null;
    }

    /** Turns the query that its hosts have back into the subscriber's. */
    Consumer<Query.Builder> asAsked(int number) {
        return query -> {
            if (roads != null && roads.has(number)) {
                query.getNearestBuilder().clearMaxMeters().getRoadBuilder().setMap(roads.mapOf(number));
            } else if (numbered(number).escort != null) {
                Centres.restore(query);
            }
        };
    }

    Optional<StaleCause> whyStale(int number, long nowNanos) {
        long snapshot = progression.snapshot() == 0 ? timeline.newest() : progression.snapshot();
        if (numbered(number).isResting()) {
            return Optional.of(Causes.COSTLY);
        } else if (outlet.staleness.areAllStale(snapshot, nowNanos)) {
            return Optional.of(timeline.whyStale(outlet.space, snapshot, nowNanos));
        } else if (outlet.isSlow() || progression.isStale(number)) {
            return Optional.of(Causes.LATE);
        }
        return outlet.staleness.causeOf(number, snapshot);
    }

    StandingQuery add(String name, Request request) {
        if (freeNumbers.isEmpty()) {
            freeNumbers.add(byNumber.size());
            byNumber.add(null);
        }
        StandingQuery query = new StandingQuery(this, freeNumbers.popInt(), ++all.serials, name, request);
        byNumber.set(query.number, query);
        byName.put(name, query);
        return query;
    }

    /** Nothing more is said of what the query was. It is not live. */
    void forget(StandingQuery query) {
        query.forgetResult();
        coverage.gaps.remove(query.number);
        progression.forget(query.number);
        outlet.discard(query.number);
        outlet.reaches.answered.clear(query.number);
        outlet.staleness.forget(query.number);
        if (!leftBehind.isEmpty()) {
            leftBehind.remove(query.number);
        }
    }

    RoadResults roads() {
        if (roads == null) {
            roads = new RoadResults();
        }
        return roads;
    }

    /** Takes null for a query that is not by road. */
    void rankBy(StandingQuery query, @Nullable RoadQuery road) {
        if (road != null) {
            all.mapChanges.add(this);
            roads().put(query.number, road);
        } else if (roads != null) {
            roads.remove(query.number);
        }
    }

    void remove(StandingQuery query) {
        forget(query);
        rankBy(query, null);
        byName.remove(query.name);
        byNumber.set(query.number, null);
        freeNumbers.add(query.number);
    }

    /** Takes out one query of a closed stream, or returns null when none is left. */
    @Nullable
    StandingQuery takeAny() {
        while (!byNumber.isEmpty()) {
            StandingQuery query = byNumber.remove(byNumber.size() - 1);
            if (query != null) {
                byName.remove(query.name);
                return query;
            }
        }
        return null;
    }

    void onCatchingUp(int number, long snapshot, byte[] change, int offset, int length, boolean more, boolean first) {
        if (more) {
            coverage.gaps.onPiece(number);
        }
        add(number, snapshot, change, offset, length, more, first);
    }

    private void add(int number, long snapshot, byte[] change, int offset, int length, boolean more, boolean first) {
        if (roads != null && roads.has(number)) {
            ChangeBuffer withCosts = roads.convert(number, snapshot, change, offset, length);
            progression.add(number, snapshot, withCosts.array(), 0, withCosts.size(), more, first);
        } else if (!outlet.staleness.trails.isEmpty()
                && ChangeReader.isReset(change, offset, length)
                && numbered(number).escort != null) {
            ChangeBuffer headed =
                    Objects.requireNonNull(numbered(number).escort).head(snapshot, change, offset, length);
            progression.add(number, snapshot, headed.array(), 0, headed.size(), more, first);
        } else {
            progression.add(number, snapshot, change, offset, length, more, first);
        }
        onResult();
    }

    /** Whether it expects no more for its newest snapshot. In order, a first result must not be overtaken either. */
    boolean isLevel() {
        return (progression instanceof Eager || answered == queries()) && coverage.levelAt() != 0;
    }

    /** A stream in order may hold results back, which the next host to report can release. */
    boolean isHoldingNews() {
        return !closed && !outlet.isSlow() && (outlet.hasNews() || !touched.isEmpty());
    }

    void onResult() {
        if (!listed) {
            all.onNews(this);
        }
    }

    @Override
    public QueryRoom room() {
        return all.room();
    }

    @Override
    public boolean isReading() {
        return !closed && !outlet.isFull();
    }

    @Override
    public void onChange(int number, long snapshot, byte[] change, int offset, int length) {
        add(number, snapshot, change, offset, length, false, false);
    }

    @Override
    public void onFarthest(int number, int members, double meters) {
        outlet.reaches.set(number, members, meters);
        outlet.staleness.onReach(number);
    }

    @Override
    public boolean takesLeanMoves() {
        return outlet.packed;
    }

    @Override
    public Touched touched() {
        return touched;
    }

    @Override
    public void onTouched() {
        onResult();
    }

    @Override
    public long levelAt() {
        return coverage.levelAt();
    }

    @Override
    public FirstResultPace pace() {
        return pace;
    }

    @Override
    public long firstBytesPerSecond() {
        return !closed && outlet.hasRoomForFirstResults()
                ? FIRST_BYTES_PER_SECOND + FIRST_BYTES_PER_SECOND_AND_QUERY * queries()
                : 0;
    }
}
