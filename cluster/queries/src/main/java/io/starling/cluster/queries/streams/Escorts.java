package io.starling.cluster.queries.streams;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.api.v1.Center;
import io.starling.api.v1.Member;
import io.starling.cluster.follows.Followed;
import io.starling.cluster.follows.Follows;
import io.starling.cluster.queries.plans.Extent;
import io.starling.cluster.queries.plans.Plans;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.timeline.Timeline;
import io.starling.model.Centres;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps standing queries with {@code of} around their centres. The gateway follows each centre at the ledger, and moves an
 * ordinary plan after it. Every reset names the centre that it is for.
 *
 * <p>A move opens a gap, for which a stream in order waits. So moves are made in turns, between which the gaps can close.
 * Meanwhile the stream's {@link Trails} know how far each centre is behind, and judge its freshness.
 */
final class Escorts {
    private static final long LEAST_TURN_NANOS = MILLISECONDS.toNanos(100);
    private static final long MOST_TURN_NANOS = MILLISECONDS.toNanos(200);

    /** A query whose centre may be this far behind has long been stale, and is halted until it can move. */
    private static final long MOST_TRAIL_MICROS = MILLISECONDS.toMicros(450);

    /** At the gateway and at the ledger. */
    private static final long ESCORT_BYTES = 1500;

    private static final int KEPT_BYTES = 4 << 10;

    final class Escort implements Followed.Listener {
        /** The writes that could move the centre. */
        final Extent ofCentre;

        private final StandingQuery query;
        private final Followed object;
        private final long bytes;

        /** That of the result before the last move. */
        @Nullable
        Extent former;

        /** What the query's results are for, or null while it is halted. */
        private @Nullable Center centre;

        /** The ledger must have been heard this far, so that the first result has all earlier writes. */
        private final long floor = timeline.newest();

        /** That of the centre, while it is doubted. */
        private Trails.@Nullable Trail trail;

        /** That of the centre before it, until there is a result for this one. */
        private Trails.@Nullable Trail formerTrail;

        /** The object has been as it is since this snapshot or an earlier one. */
        private long sightedBy = follows.published();

        private Escort(StandingQuery query, String id, long bytes) {
            this.query = query;
            this.bytes = bytes;
            ofCentre = Extent.ofIds(Set.of(id));
            object = follows.follow(query.stream.outlet.space, id, this);
        }

        /** Whether its result is empty for want of a centre. */
        boolean isAlone() {
            return centre != null && centre.getAbsent();
        }

        /** Puts the centre into a reset. What it returns is valid until the next call. */
        ChangeBuffer head(long snapshot, byte[] reset, int offset, int length) {
            int skipped = ChangeReader.resetBytes(reset, offset, length);
            reader.open(reset, offset, offset + length, snapshot).next();
            headed.begin(snapshot, KEPT_BYTES);
            headed.reset(reader.count(), ChangeBuffer.heading(Objects.requireNonNull(centre)));
            headed.append(reset, offset + skipped, length - skipped, snapshot);
            return headed;
        }

        @Override
        public void onSighting(Followed same, @Nullable Member before) {
            if (!Centres.of(object.member()).equals(centre)) {
                sighted.add(this);
                onLost();
            }
        }

        @Override
        public void onLost() {
            if (centre != null && doubted.add(this)) {
                trail = query.stream.outlet.staleness.trails.begin(query.number);
            }
        }

        /** The query has a whole result for the centre. */
        void onLive(long snapshot) {
            if (formerTrail != null) {
                formerTrail.endAt(snapshot);
                formerTrail = null;
            }
        }

        /** Results that have the centre keep its trail, or that of an earlier one. */
        private void leaveCentre() {
            if (formerTrail == null) {
                formerTrail = trail;
                trail = null;
            }
            cancelTrail();
        }

        /** The centre is true again, but results from the time between may still be sent. */
        private void endTrail() {
            if (trail != null) {
                trail.endAt(follows.published());
                trail = null;
            }
        }

        private void cancelTrail() {
            if (trail != null) {
                trail.cancel();
                trail = null;
            }
        }

        @Override
        public void onRefused(String node) {
            refused.put(this, node);
        }

        private boolean canMove() {
            return object.isKnown() && follows.published() >= floor && sightedBy <= timeline.newest();
        }
    }

    private final Plans plans;
    private final Follows follows;
    private final Timeline timeline;
    private final Watches watches;
    private final ChangeReader reader = new ChangeReader();
    private final ChangeBuffer headed = new ChangeBuffer();
    private final ChangeBuffer empty = new ChangeBuffer();

    // Each is in one of these two.
    private final ObjectLinkedOpenHashSet<Escort> running = new ObjectLinkedOpenHashSet<>();
    private final Set<Escort> halted = new LinkedHashSet<>();

    /** Those that run, and whose centre has or may have moved, in the order of their trails. */
    private final ObjectLinkedOpenHashSet<Escort> doubted = new ObjectLinkedOpenHashSet<>();

    private final List<Escort> sighted = new ArrayList<>();
    private final List<Escort> lastMoved = new ArrayList<>();
    private final Map<Escort, String> refused = new LinkedHashMap<>();
    private OptionalLong turnNanos = OptionalLong.empty();

    Escorts(Plans plans, Timeline timeline, Watches watches) {
        this.plans = plans;
        this.timeline = timeline;
        this.watches = watches;
        follows = plans.follows;
    }

    void add(StandingQuery query, Request request, String id) {
        plans.prepare(query, request);
        var escort = new Escort(query, id, ESCORT_BYTES + request.search().heapBytes());
        query.escort = escort;
        query.stream.outlet.staleness.trails.setEscorted(query.number, true);
        watches.room.charge(escort.bytes);
        halted.add(escort);
    }

    /** Takes any query. Its plan must be closed or opened next. */
    void remove(StandingQuery query) {
        Escort escort = query.escort;
        if (escort != null) {
            query.escort = null;
            query.stream.outlet.staleness.trails.setEscorted(query.number, false);
            escort.cancelTrail();
            escort.onLive(0);
            watches.room.charge(-escort.bytes);
            follows.drop(escort.object, escort);
            running.remove(escort);
            halted.remove(escort);
            doubted.remove(escort);
            refused.remove(escort);
        }
    }

    void haltTrailing(long snapshot) {
        while (!running.isEmpty() && snapshot - follows.published() > MOST_TRAIL_MICROS) {
            halt(running.first());
        }
        while (!doubted.isEmpty()
                && snapshot - Objects.requireNonNull(doubted.first().trail).trueAt > MOST_TRAIL_MICROS) {
            halt(doubted.first());
        }
    }

    /** Comes with each cut. */
    void review(long nowNanos) {
        sighted.forEach(escort -> escort.sightedBy = follows.published());
        sighted.clear();
        while (!refused.isEmpty()) {
            Map.Entry<Escort, String> first = refused.entrySet().iterator().next();
            StandingQuery query = first.getKey().query;
            String error = "The ledger on " + first.getValue() + " has no memory to follow more ids.";
            remove(query);
            if (!query.stream.closed) {
                watches.end(query, error);
            }
        }
        if (!halted.isEmpty() && timeline.newest() - follows.published() <= MOST_TRAIL_MICROS / 2) {
            halted.removeIf(escort -> escort.canMove() && move(escort));
        }
        if (!doubted.isEmpty() && isTurn(nowNanos)) {
            turnNanos = OptionalLong.of(nowNanos);
            lastMoved.clear();
            // One that is still on its way to the last centre would never have a result.
            doubted.removeIf(escort -> escort.canMove() && !escort.query.isUnderWay() && move(escort));
        }
    }

    private boolean isTurn(long nowNanos) {
        long waitedNanos = nowNanos - turnNanos.orElse(nowNanos - MOST_TURN_NANOS);
        return waitedNanos >= MOST_TURN_NANOS
                || (waitedNanos >= LEAST_TURN_NANOS
                        && lastMoved.stream()
                                .noneMatch(each -> each.query.stream.coverage.gaps.isBrief(each.query.number)));
    }

    private void halt(Escort escort) {
        escort.onLost();
        watches.halt(escort.query);
        escort.centre = null;
        escort.leaveCentre();
        running.remove(escort);
        doubted.remove(escort);
        halted.add(escort);
    }

    /** Returns false if its stream has closed. */
    private boolean move(Escort escort) {
        StandingQuery query = escort.query;
        WatchStream stream = query.stream;
        Center next = Centres.of(escort.object.member());
        if (stream.closed) {
            return false;
        } else if (next.equals(escort.centre)) {
            escort.endTrail();
            return true;
        }
        if (escort.centre == null) {
            running.add(escort);
        } else {
            lastMoved.add(escort);
            escort.former = stream.outlet.reaches.extent(query.number, stream.outlet.reaches.meters(query.number));
        }
        if (next.getAbsent()) {
            watches.halt(query);
        } else {
            if (escort.isAlone()) {
                stream.coverage.gaps.open(query.number, timeline.newest());
            }
            plans.recentre(query, next.getLonE7(), next.getLatE7());
            stream.leftBehind.remove(query.number);
        }
        escort.centre = next; // Not before the changes for the old one have been published.
        escort.leaveCentre();
        stream.outlet.staleness.onRecentred(query.number);
        if (next.getAbsent()) {
            long snapshot = Math.max(timeline.newest(), timeline.newestReported());
            empty.begin(snapshot, 0);
            empty.count(query.counts() ? 0 : ChangeReader.NO_COUNT);
            query.onCatchingUp(snapshot, empty.array(), 0, empty.size(), false);
            query.onLive(snapshot);
        }
        return true;
    }
}
