package io.starling.client;

import io.starling.api.v1.Area;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Filter;
import io.starling.api.v1.IdList;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Range;
import io.starling.api.v1.Ring;
import io.starling.api.v1.Road;
import java.util.Arrays;
import java.util.List;

/** Short ways to start a query. Places are degrees, longitude first. The builders take the other options. */
public final class Queries {
    private Queries() {}

    public static Query.Builder nearest(double lon, double lat, int k) {
        return Query.newBuilder()
                .setNearest(Nearest.newBuilder().setLon(lon).setLat(lat).setK(k));
    }

    public static Query.Builder nearest(double lon, double lat, int k, double maxMeters) {
        Query.Builder query = nearest(lon, lat, k);
        query.getNearestBuilder().setMaxMeters(maxMeters);
        return query;
    }

    /** The k objects that can get here soonest on this map, within so many seconds. It is for one-shot queries. */
    public static Query.Builder quickest(double lon, double lat, int k, String map, double maxSeconds) {
        return nearest(
                lon, lat, k, Road.newBuilder().setMap(map).setMax(maxSeconds).build());
    }

    /** The same for any {@link Road}, such as one by metres. */
    public static Query.Builder nearest(double lon, double lat, int k, Road road) {
        Query.Builder query = nearest(lon, lat, k);
        query.getNearestBuilder().setRoad(road);
        return query;
    }

    /** The k nearest of the objects inside an area, such as that of {@link #within}. */
    public static Query.Builder nearest(double lon, double lat, int k, Area within) {
        Query.Builder query = nearest(lon, lat, k);
        query.getNearestBuilder().setWithin(within);
        return query;
    }

    public static Query.Builder circle(double lon, double lat, double meters) {
        return Query.newBuilder()
                .setCircle(Circle.newBuilder().setLon(lon).setLat(lat).setMeters(meters));
    }

    /** The k nearest to the object with this id, wherever it goes. */
    public static Query.Builder nearestTo(String id, int k) {
        return Query.newBuilder().setNearest(Nearest.newBuilder().setOf(id).setK(k));
    }

    public static Query.Builder circleAround(String id, double meters) {
        return Query.newBuilder().setCircle(Circle.newBuilder().setOf(id).setMeters(meters));
    }

    /** A polygon without holes, as longitude and latitude in turn. The last corner repeats the first. */
    public static Query.Builder within(double... lonLat) {
        var ring = Ring.newBuilder().addAllLonLat(Arrays.stream(lonLat).boxed().toList());
        return Query.newBuilder()
                .setWithin(Area.newBuilder().addPolygons(Polygon.newBuilder().addRings(ring)));
    }

    /** These objects, wherever they are, with their moves. */
    public static Query.Builder ids(String... ids) {
        return Query.newBuilder().setIds(IdList.newBuilder().addAllValues(List.of(ids)));
    }

    /** Starts a filter for objects that have each of these tags or marks. */
    public static Filter.Builder having(String... labels) {
        return Filter.newBuilder().addAllAll(List.of(labels));
    }

    /** A range for a filter's {@code addWhere}. Like the next two, it includes its bounds. */
    public static Range atLeast(String field, double min) {
        return Range.newBuilder().setField(field).setMin(min).build();
    }

    public static Range atMost(String field, double max) {
        return Range.newBuilder().setField(field).setMax(max).build();
    }

    public static Range between(String field, double min, double max) {
        return Range.newBuilder().setField(field).setMin(min).setMax(max).build();
    }
}
