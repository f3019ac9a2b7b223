package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.ChangeReader;
import io.starling.api.Members;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.cluster.queries.mirrors.MirrorIndex;
import io.starling.cluster.queries.mirrors.MirrorKey;
import io.starling.index.objects.Motion;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Room;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Polygons;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A mirror with its guests. Each settle checks their results against a scan of the whole fleet. */
final class CheckedMirror implements PartialSink {
    final MirrorIndex index;
    final Map<Integer, Guest> guests = new LinkedHashMap<>();
    int checkedMembers;

    private int nextNumber;
    private long settling;

    static final class Guest {
        final Members members = new Members();
        Query query;
        int handle;
        boolean complete;
        boolean refused;

        Guest(Query query) {
            this.query = query;
        }
    }

    CheckedMirror(MirrorKey key, Room room) {
        index = new MirrorIndex(key, room);
    }

    void watch(Query query) {
        var guest = new Guest(query);
        Nearest shape = query.getNearest();
        guest.handle = index.watch(
                query.toBuilder()
                        .setNearest(shape.toBuilder().clearLon().clearLat())
                        .build()
                        .toByteString(),
                shape.hasWithin() ? Polygons.of(shape.getWithin()) : null,
                Degrees.toE7(shape.getLon()),
                Degrees.toE7(shape.getLat()),
                isLean(nextNumber),
                nextNumber);
        guests.put(nextNumber++, guest);
    }

    void move(int number, int lonE7, int latE7) {
        Guest guest = guests.get(number);
        Query.Builder moved = guest.query.toBuilder();
        moved.getNearestBuilder().setLon(lonE7 / 1e7).setLat(latE7 / 1e7);
        guest.query = moved.build();
        guest.complete = false;
        index.move(guest.handle, lonE7, latE7, isLean(number), number);
    }

    void unwatch(int number) {
        index.unwatch(guests.remove(number).handle);
    }

    void settle(long snapshot, long budgetNanos, Map<Integer, Report> fleet) {
        settling = snapshot;
        index.settle(snapshot, budgetNanos, this);
        List.copyOf(guests.keySet()).stream()
                .filter(number -> guests.get(number).refused)
                .forEach(this::unwatch);
        assertThat(index.guests()).isEqualTo(guests.size());
        assertThat(index.gathering()).isEqualTo(guests.values().stream().anyMatch(guest -> !guest.complete));
        guests.values().stream().filter(guest -> guest.complete).forEach(guest -> check(guest, fleet));
    }

    @Override
    public void partial(long tag, int count, double lastMeters, boolean complete, byte[] bytes, int at, int length) {
        Guest guest = guests.get(MirrorIndex.numberOf(tag));
        Change change =
                new ChangeReader().open(bytes, at, at + length, settling).toChange(guest.members::get);
        assertThat(change.getReset()).isEqualTo(complete && !guest.complete);
        // The key of a replaced member leaves and enters in one change.
        guest.members.apply(Change.newBuilder().addAllLeft(change.getLeftList()).build());
        guest.members.apply(change.toBuilder().clearLeft().build());
        guest.complete = complete;
    }

    @Override
    public void refused(long tag) {
        guests.get(MirrorIndex.numberOf(tag)).refused = true;
    }

    private void check(Guest guest, Map<Integer, Report> fleet) {
        List<Member> expected =
                FullScan.answer(guest.query, Double.POSITIVE_INFINITY, fleet.values(), settling).stream()
                        .map(member -> member.toBuilder()
                                .setSpeedClass(Motion.speedClass(
                                        Motion.of(fleet.get(member.getKey()).toState(false, false))))
                                .build())
                        .toList();
        if (!guest.members.ranked().equals(expected)) {
            assertThat(guest.members.ranked())
                    .as("at %d, %s", settling, guest.query)
                    .containsExactlyElementsOf(expected);
        }
        checkedMembers += expected.size();
    }

    private static boolean isLean(int number) {
        return number % 3 > 0;
    }
}
