package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.ChangeReader;
import io.starling.api.Members;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.index.results.Helpers;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Room;
import io.starling.model.geo.Box;
import io.starling.model.geo.Polygons;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** An index together with a plain copy of its objects. Each settle checks every result and every change. */
final class CheckedRegion implements PartialSink {
    static final long AMPLE_NANOS = Long.MAX_VALUE;

    final RegionIndex index;
    final Map<Integer, Report> fleet = new LinkedHashMap<>();
    final Map<Long, Subscriber> subscribers = new LinkedHashMap<>();

    private long settling;
    /** The objects at each snapshot that was settled. */
    final Map<Long, List<Report>> pasts = new HashMap<>();

    Helpers helpers = Helpers.NONE;

    int longestChange;
    long settledBytes;
    int putOffs;
    int refusals;

    private final Box box;
    private final boolean unlimited;
    private final Set<Integer> written = new HashSet<>();
    private final Set<Long> completed = new HashSet<>();
    private final List<Long> refused = new ArrayList<>();
    private long nextTag;

    /** What one query's subscriber knows. */
    static final class Subscriber {
        final Members members = new Members();
        final Query query;
        final double reachMeters;
        final boolean moves;
        int handle;
        int changes;
        int count;
        boolean complete;
        double lastMeters;
        boolean countOnly;
        boolean paused;
        boolean putOff;
        Optional<ByRoad> roads = Optional.empty();

        /** The size of the result that it started from, or -1. */
        int heldBefore = -1;

        Subscriber(Query query, double reachMeters, boolean moves) {
            this.query = query;
            this.reachMeters = reachMeters;
            this.moves = moves || query.hasNearest();
        }
    }

    CheckedRegion(Box box) {
        this(box, Room.UNLIMITED);
    }

    CheckedRegion(Box box, Room room) {
        this.box = box;
        index = new RegionIndex(box, room);
        unlimited = room.equals(Room.UNLIMITED);
    }

    /** Leaves out what the index must already know, if {@code terse}. */
    void put(Report report, boolean terse) {
        Report old = fleet.put(report.key(), report);
        boolean known = terse && old != null && old.id().equals(report.id());
        boolean labelsKnown =
                known && old.tags().equals(report.tags()) && old.marks().equals(report.marks());
        index.put(report.toState(!known, !labelsKnown));
        written.add(report.key());
    }

    void remove(int key) {
        fleet.remove(key);
        index.remove(key);
    }

    long watch(Query query, double reachMeters, boolean moves) {
        Subscriber subscriber = new Subscriber(query, reachMeters, moves);
        if (query.hasWithin() && nextTag % 2 == 0) {
            Polygons piece = Polygons.of(query.getWithin()).piece(box, query.getAheadSeconds());
            subscriber.handle = index.watch(query.toBuilder().clearShape().build(), piece, moves, withFlags(nextTag));
        } else {
            subscriber.handle = index.watch(query, reachMeters, moves, withFlags(nextTag));
        }
        return add(subscriber);
    }

    long watch(Query query, double reachMeters, ByRoad roads) {
        Subscriber subscriber = new Subscriber(query, reachMeters, true);
        subscriber.roads = Optional.of(roads);
        subscriber.handle = index.watch(query, roads.map(), reachMeters, withFlags(nextTag));
        return add(subscriber);
    }

    private long add(Subscriber subscriber) {
        if (subscriber.query.getNearest().hasWithin()) {
            index.confine(
                    subscriber.handle, Polygons.of(subscriber.query.getNearest().getWithin()));
        }
        subscribers.put(nextTag, subscriber);
        return nextTag++;
    }

    /** Returns the query's new tag. */
    long move(long tag, int lonE7, int latE7, double reachMeters) {
        Subscriber old = subscribers.remove(tag);
        Query.Builder query = old.query.toBuilder();
        query.getNearestBuilder().setLon(lonE7 / 1e7).setLat(latE7 / 1e7);
        Subscriber moved = new Subscriber(query.build(), reachMeters, true);
        moved.handle = old.handle;
        moved.roads = old.roads;
        index.move(old.handle, lonE7, latE7, reachMeters, withFlags(nextTag));
        subscribers.put(nextTag, moved);
        return nextTag++;
    }

    void unwatch(long tag) {
        index.unwatch(subscribers.remove(tag).handle);
    }

    void countOnly(long tag) {
        subscribers.get(tag).countOnly = true;
        index.countOnly(subscribers.get(tag).handle);
    }

    /** Returns whether the index remembers the snapshot. */
    boolean startFrom(long tag, long snapshot) {
        Subscriber subscriber = subscribers.get(tag);
        List<Member> held = FullScan.answer(subscriber.query, 0, pasts.get(snapshot), snapshot);
        subscriber.members.apply(Change.newBuilder().addAllEntered(held).build());
        subscriber.heldBefore = held.size();
        return index.startFrom(subscriber.handle, snapshot);
    }

    /** Asks for the next piece of each result that waits. Returns whether any result is unfinished. */
    boolean gatherMore() {
        for (Subscriber subscriber : subscribers.values()) {
            if (subscriber.paused) {
                subscriber.paused = false;
                index.gatherMore(subscriber.handle);
            }
        }
        return index.gathering();
    }

    void settle(long snapshot) {
        settle(snapshot, AMPLE_NANOS, AMPLE_NANOS);
    }

    void settle(long snapshot, long upkeepNanos, long startingNanos) {
        fleet.values().removeIf(report -> report.expires() <= snapshot);
        pasts.put(snapshot, List.copyOf(fleet.values()));
        pasts.keySet().removeIf(past -> past < snapshot - 4_000_000);
        settling = snapshot;
        index.settle(snapshot, upkeepNanos, startingNanos, this, helpers);
        refused.forEach(this::unwatch);
        refused.clear();
        written.clear();
        completed.clear();
        assertThat(index.objects()).isEqualTo(fleet.size());
        assertThat(index.queries()).isEqualTo(subscribers.size());
        assertThat(index.gathering())
                .isEqualTo(subscribers.values().stream().anyMatch(each -> !each.complete && !each.paused));
        for (Subscriber subscriber : subscribers.values()) {
            if (subscriber.changes > 0) {
                check(subscriber, snapshot);
            } else if (unlimited) { // A small room also bounds the bytes of one settle.
                assertThat(startingNanos).as("the first change comes at once").isLessThan(AMPLE_NANOS);
            }
        }
    }

    @Override
    public void partial(
            long flagged, int count, double lastMeters, boolean complete, byte[] bytes, int at, int length) {
        long tag = flagged & ~LEAN_MOVES;
        assertThat(completed).as("no change follows a complete one in a settle").doesNotContain(tag);
        if (complete) {
            completed.add(tag);
        }
        settledBytes += length;
        longestChange = Math.max(longestChange, length);
        Subscriber subscriber = subscribers.get(tag);
        Change change =
                new ChangeReader().open(bytes, at, at + length, settling).toChange(subscriber.members::get);
        checkKind(subscriber, change, count, complete);
        subscriber.putOff = !complete && length == 0 && (subscriber.complete || subscriber.putOff);
        apply(subscriber, change);
        subscriber.heldBefore = change.getReset() ? -1 : subscriber.heldBefore;
        subscriber.count = count + Math.max(0, subscriber.heldBefore);
        if (!subscriber.countOnly) {
            assertThat(subscriber.members.size()).isEqualTo(subscriber.count);
        }
        subscriber.paused &= !subscriber.putOff && !change.getReset();
        subscriber.changes++;
        subscriber.complete = complete;
        subscriber.lastMeters = lastMeters;
    }

    @Override
    public void pieceEnded(long flagged) {
        long tag = flagged & ~LEAN_MOVES;
        subscribers.get(tag).paused = true;
    }

    @Override
    public void putOff(long flagged) {
        long tag = flagged & ~LEAN_MOVES;
        Subscriber subscriber = subscribers.get(tag);
        assertThat(subscriber.complete).isFalse();
        subscriber.putOff = true;
        subscriber.paused = false;
        putOffs++;
    }

    @Override
    public void refused(long flagged) {
        long tag = flagged & ~LEAN_MOVES;
        assertThat(unlimited).as("only a lack of room refuses a query").isFalse();
        refused.add(tag);
        refusals++;
    }

    /** Two of three queries take lean moves. */
    private static long withFlags(long tag) {
        return tag % 3 == 0 ? tag : tag | LEAN_MOVES;
    }

    private void checkKind(Subscriber subscriber, Change change, int count, boolean complete) {
        boolean first = subscriber.changes == 0;
        if (!first || subscriber.heldBefore < 0) {
            assertThat(change.getReset()).isEqualTo(first || subscriber.putOff);
        }
        if (subscriber.countOnly) {
            assertThat(change.toBuilder().clearReset().build()).isEqualTo(Change.getDefaultInstance());
            assertThat(!subscriber.complete
                            || (!complete && !unlimited)
                            || count + Math.max(0, subscriber.heldBefore) != subscriber.count)
                    .as("a change changes the count, or says that the query must wait")
                    .isTrue();
        } else if (subscriber.complete) {
            assertThat(change.getSerializedSize() > 0)
                    .as("a change changes something, or says that the query must wait")
                    .isEqualTo(complete);
        }
    }

    private void apply(Subscriber subscriber, Change change) {
        Set<Integer> held = new HashSet<>();
        if (!change.getReset()) {
            subscriber.members.ranked().forEach(member -> held.add(member.getKey()));
        }
        for (int key : change.getLeftList()) {
            assertThat(held.remove(key)).as("only a member leaves").isTrue();
        }
        for (Member entered : change.getEnteredList()) {
            assertThat(held.add(entered.getKey())).as("no member enters").isTrue();
        }
        for (Member moved : change.getMovedList()) {
            assertThat(subscriber.moves
                            && (written.contains(moved.getKey()) || subscriber.changes == 0)
                            && moved.getId().isEmpty())
                    .as("moved %s", moved)
                    .isTrue();
        }
        // The key of a replaced member leaves and enters in one change.
        subscriber.members.apply(
                Change.newBuilder().addAllLeft(change.getLeftList()).build());
        subscriber.members.apply(change.toBuilder().clearLeft().build());
    }

    private void check(Subscriber subscriber, long snapshot) {
        if (!subscriber.complete && (subscriber.putOff || subscriber.countOnly)) {
            return;
        }
        List<Member> truth = subscriber
                .roads
                .map(roads -> roads.answer(subscriber.query, subscriber.reachMeters, fleet, snapshot))
                .orElseGet(() -> FullScan.answer(subscriber.query, subscriber.reachMeters, fleet.values(), snapshot));
        if (subscriber.countOnly) {
            assertThat(subscriber.count).as("%s", subscriber.query).isEqualTo(truth.size());
            return;
        }
        List<Member> expected = comparable(truth, subscriber.moves);
        List<Member> actual = comparable(subscriber.members.ranked(), subscriber.moves);
        if (!subscriber.complete) {
            assertThat(new HashSet<>(expected).containsAll(actual))
                    .as("an unfinished result is a subset")
                    .isTrue();
        } else if (!actual.equals(expected)) {
            assertThat(actual)
                    .as("at %d, reach %s, %s", snapshot, subscriber.reachMeters, subscriber.query)
                    .containsExactlyElementsOf(expected);
        }
        boolean ranks = subscriber.query.hasNearest() && !truth.isEmpty();
        double lastMeters = ranks ? truth.get(truth.size() - 1).getMeters() : 0;
        assertThat(subscriber.lastMeters)
                .isBetween(lastMeters, ranks ? Math.min(subscriber.reachMeters, lastMeters * (1 + 1e-6)) : 0);
    }

    private static List<Member> comparable(List<Member> members, boolean moves) {
        List<Member> kept = new ArrayList<>();
        for (Member member : members) {
            kept.add(
                    moves
                            ? member.toBuilder().clearSpeedClass().build()
                            : Member.newBuilder()
                                    .setKey(member.getKey())
                                    .setId(member.getId())
                                    .build());
        }
        kept.sort(Members.RANK);
        return kept;
    }
}
