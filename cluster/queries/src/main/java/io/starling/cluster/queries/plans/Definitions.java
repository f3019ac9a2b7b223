package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.starling.api.v1.Area;
import io.starling.api.v1.Filter;
import io.starling.api.v1.ListedWatch;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.cluster.port.Encodings;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Footprint;
import io.starling.model.geo.Polygons;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a plan's query again, for the list of watches. Only of a long one is a short form kept for that. */
public final class Definitions {
    /** The longest list then fits any client's default message size. */
    private static final int MOST_BYTES = 5 << 10;

    private static final int ABRIDGED_ENTRIES = 8;

    private Definitions() {}

    /** Takes a way to undo what the stream has changed in the query. */
    public static void describe(Plan plan, Consumer<Query.Builder> asAsked, ListedWatch.Builder to) {
        Search search = plan.search;
        Query.Builder query = Encodings.parse(Query.parser(), search.listed).toBuilder();
        if (search.isNearest()) {
            query.getNearestBuilder().setLon(Degrees.fromE7(plan.lonE7)).setLat(Degrees.fromE7(plan.latE7));
        }
        query.getFilterBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()); // They name the space.
        if (query.getFilter().getSerializedSize() == 0) {
            query.clearFilter();
        }
        asAsked.accept(query);
        if (search.largeArea != null) {
            query.setWithin(around(search.largeArea));
        }
        boolean tooLong = isLong(search.encoded) || query.build().getSerializedSize() > MOST_BYTES;
        if (tooLong) {
            abridge(query, search.confines, search.footprint instanceof Footprint.Area area ? area.polygons() : null);
        }
        to.setDefinition(query).setAbridged(tooLong || search.largeArea != null);
    }

    /** Whether it is sure to be abridged, and is too long to be read again on an actor's thread. */
    static boolean isLong(ByteString encoded) {
        return encoded.size() > 2 * MOST_BYTES;
    }

    /** For its caller's thread. The last excluded id stays too, since it may stand for the centre. */
    static ByteString shorten(Query whole, @Nullable Polygons confines, @Nullable Polygons area) {
        Query.Builder query = whole.toBuilder();
        abridge(query, confines, area);
        if (whole.getExcludeCount() > ABRIDGED_ENTRIES) {
            query.addExclude(whole.getExclude(whole.getExcludeCount() - 1));
        }
        return query.build().toByteString();
    }

    private static void abridge(Query.Builder query, @Nullable Polygons confines, @Nullable Polygons area) {
        Query whole = query.build();
        query.clearExclude().addAllExclude(first(whole.getExcludeList()));
        if (whole.hasIds()) {
            query.getIdsBuilder().clear().addAllValues(first(whole.getIds().getValuesList()));
        } else if (confines != null) {
            query.getNearestBuilder().setWithin(around(confines));
        } else if (area != null) {
            query.setWithin(around(area));
        }
        if (whole.hasFilter()) {
            Filter filter = whole.getFilter();
            query.getFilterBuilder()
                    .clearAll()
                    .addAllAll(first(filter.getAllList()))
                    .clearAny()
                    .addAllAny(first(filter.getAnyList()))
                    .clearNone()
                    .addAllNone(first(filter.getNoneList()));
        }
    }

    private static List<String> first(List<String> all) {
        return all.subList(0, Math.min(ABRIDGED_ENTRIES, all.size()));
    }

    private static Area around(Polygons polygons) {
        Box box = polygons.boxes().stream().reduce(Box::joinedWith).orElseThrow();
        var ring = Ring.newBuilder();
        IntStream.of(
                        box.west(),
                        box.south(),
                        box.east(),
                        box.south(),
                        box.east(),
                        box.north(),
                        box.west(),
                        box.north(),
                        box.west(),
                        box.south())
                .forEach(e7 -> ring.addLonLat(Degrees.fromE7(e7)));
        return Area.newBuilder()
                .addPolygons(Polygon.newBuilder().addRings(ring))
                .build();
    }
}
