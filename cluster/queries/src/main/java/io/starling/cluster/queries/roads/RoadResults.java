package io.starling.cluster.queries.roads;

import com.google.protobuf.ByteString;
import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.api.PackedMember;
import io.starling.api.v1.Member;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import io.starling.roads.RoadMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One stream's queries by road, by their numbers. It puts their changes into the form that the subscriber gets. */
public final class RoadResults {
    private static final int KEPT_BYTES = 4 << 10;

    /** What the queries with one basis share. */
    private static final class Group {
        final Basis basis;
        final ByteString heading;
        int queries;

        Group(Basis basis) {
            this.basis = basis;
            heading = ChangeBuffer.heading(RoadMap.text(basis.hash()), basis.offRoad());
        }
    }

    private final Map<Basis, Group> groups = new HashMap<>(2);
    private final ChangeReader reader = new ChangeReader();
    private final ChangeBuffer converted = new ChangeBuffer();
    private @Nullable Group[] byNumber = {};
    private long[] places = {};

    public boolean isEmpty() {
        return groups.isEmpty();
    }

    public boolean has(int number) {
        return number < byNumber.length && byNumber[number] != null;
    }

    /** The number's changes are this query's from now on, and begin with a reset. */
    public void put(int number, RoadQuery query) {
        if (number >= byNumber.length) {
            byNumber = Arrays.copyOf(byNumber, 2 * number + 1);
            places = Arrays.copyOf(places, byNumber.length);
        }
        places[number] = Place.of(query.lonE7, query.latE7);
        if (!has(number) || !groupOf(number).basis.equals(query.basis)) {
            remove(number);
            byNumber[number] = groups.computeIfAbsent(query.basis, Group::new);
            groupOf(number).queries++;
        }
    }

    public String mapOf(int number) {
        return groupOf(number).basis.name();
    }

    public void remove(int number) {
        if (has(number)) {
            Group group = groupOf(number);
            byNumber[number] = null;
            if (--group.queries == 0) {
                groups.remove(group.basis);
            }
        }
    }

    /** Gives the name and the hash of each map in use, perhaps more than once. The action may change the queries. */
    public void forEachMap(ObjLongConsumer<String> action) {
        for (Basis basis : groups.keySet().toArray(Basis[]::new)) {
            action.accept(basis.name(), basis.hash());
        }
    }

    /** The first so many numbers of queries that use this map under this name. */
    public int[] numbersOn(String name, long hash, int most) {
        return IntStream.range(0, byNumber.length)
                .filter(number -> has(number)
                        && groupOf(number).basis.hash() == hash
                        && groupOf(number).basis.name().equals(name))
                .limit(most)
                .toArray();
    }

    /** Takes a plan's change, which has spans and no lean move. What it returns is valid until the next call. */
    public ChangeBuffer convert(int number, long snapshot, byte[] change, int offset, int length) {
        Group group = groupOf(number);
        int field = group.basis.timed() ? Member.ROAD_SECONDS_FIELD_NUMBER : Member.ROAD_METERS_FIELD_NUMBER;
        int lonE7 = Place.lon(places[number]);
        int latE7 = Place.lat(places[number]);
        double cosLat = Trig.cos(latE7);
        converted.begin(snapshot, KEPT_BYTES);
        for (reader.open(change, offset, offset + length, snapshot); reader.next(); ) {
            PackedMember member = reader.member();
            switch (reader.step()) {
                case RESET -> converted.reset(ChangeReader.NO_COUNT, group.heading);
                case LEFT -> converted.left(reader.key(), reader.isReplaced());
                case ENTERED, MOVED -> {
                    double cost = Basis.cost(member.meters);
                    member.meters = Sphere.meters(lonE7, latE7, cosLat, member.lonE7, member.latE7);
                    converted.add(member, field, cost);
                }
            }
        }
        return converted;
    }

    private Group groupOf(int number) {
        return Objects.requireNonNull(byNumber[number]);
    }
}
