package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.Members;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An index together with a plain copy of its objects. Each settle checks every result and every change. */
final class CheckedRegion {
    final RegionIndex index;
    final Map<Integer, Report> fleet = new LinkedHashMap<>();
    final Map<Long, Subscriber> subscribers = new LinkedHashMap<>();

    private final Set<Integer> written = new HashSet<>();
    private long nextTag;

    /** What one query's subscriber knows. */
    static final class Subscriber {
        final Members members = new Members();
        final Query query;
        final double reachMeters;
        final boolean moves;
        int handle;
        int changes;
        boolean complete;
        double lastMeters;

        Subscriber(Query query, double reachMeters, boolean moves) {
            this.query = query;
            this.reachMeters = reachMeters;
            this.moves = moves || query.hasNearest();
        }
    }

    CheckedRegion(Box box) {
        index = new RegionIndex(box);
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
        subscriber.handle = index.watch(query, reachMeters, moves, nextTag);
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
        index.move(old.handle, lonE7, latE7, reachMeters, nextTag);
        subscribers.put(nextTag, moved);
        return nextTag++;
    }

    void unwatch(long tag) {
        index.unwatch(subscribers.remove(tag).handle);
    }

    void settle(long snapshot) {
        fleet.values().removeIf(report -> report.expires() <= snapshot);
        Set<Long> reported = new HashSet<>();
        index.settle(snapshot, (tag, count, lastMeters, complete, bytes, offset, length) -> {
            assertThat(reported.add(tag)).as("one change for each query").isTrue();
            Subscriber subscriber = subscribers.get(tag);
            receive(subscriber, parse(Arrays.copyOfRange(bytes, offset, offset + length)));
            assertThat(subscriber.members.size()).isEqualTo(count);
            subscriber.complete = complete;
            subscriber.lastMeters = lastMeters;
        });
        written.clear();
        assertThat(index.objects()).isEqualTo(fleet.size());
        assertThat(index.queries()).isEqualTo(subscribers.size());
        assertThat(index.gathering()).isEqualTo(subscribers.values().stream().anyMatch(each -> !each.complete));
        subscribers.values().forEach(subscriber -> check(subscriber, snapshot));
    }

    private void receive(Subscriber subscriber, Change change) {
        assertThat(change.getReset()).isEqualTo(subscriber.changes++ == 0);
        if (subscriber.complete) {
            assertThat(change.getSerializedSize())
                    .as("a change changes something")
                    .isPositive();
        }
        Set<Integer> held = new HashSet<>();
        subscriber.members.ranked().forEach(member -> held.add(member.getKey()));
        for (int key : change.getLeftList()) {
            assertThat(held.remove(key)).as("only a member leaves").isTrue();
        }
        for (Member entered : change.getEnteredList()) {
            assertThat(held.add(entered.getKey())).as("no member enters").isTrue();
        }
        for (Member moved : change.getMovedList()) {
            assertThat(subscriber.moves
                            && written.contains(moved.getKey())
                            && moved.getId().isEmpty())
                    .as("moved %s", moved)
                    .isTrue();
        }
        // The ledger waits weeks before it uses a key again. Here one can leave and enter in one change.
        subscriber.members.apply(
                Change.newBuilder().addAllLeft(change.getLeftList()).build());
        subscriber.members.apply(change.toBuilder().clearLeft().build());
    }

    private void check(Subscriber subscriber, long snapshot) {
        if (subscriber.query.getAheadSeconds() == 0 || fleet.size() < GridChoice.SLOTS_PER_SETTLE / 2) {
            assertThat(subscriber.changes).as("the first change comes at once").isPositive();
        } else if (subscriber.changes == 0) {
            return;
        }
        List<Member> truth = FullScan.answer(subscriber.query, subscriber.reachMeters, fleet.values());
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
        assertThat(subscriber.lastMeters)
                .isEqualTo(ranks ? truth.get(truth.size() - 1).getMeters() : 0);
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

    private static Change parse(byte[] bytes) {
        try {
            return Change.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }
}
