package io.starling.server.api.json;

import io.starling.api.v1.Area;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Filter;
import io.starling.api.v1.IdList;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.Range;
import io.starling.api.v1.Road;
import io.starling.model.BadInput;
import io.starling.model.Includes;
import io.starling.model.Limits;
import io.starling.model.MapRules;
import io.starling.model.QueryRules;
import java.io.IOException;

/** Reads the JSON form of a query. */
public final class QueryReader {
    static final String[] NAMES = {
        "nearest", "circle", "within", "ids", "count", "filter", "exclude", "aheadSeconds", "sampleOneIn", "include"
    };

    private static final FieldNames QUERY = new FieldNames(NAMES);
    private static final FieldNames NEAREST = new FieldNames("lon", "lat", "k", "maxMeters", "road", "of");
    private static final FieldNames ROAD = new FieldNames("map", "by", "max");
    private static final FieldNames CIRCLE = new FieldNames("lon", "lat", "meters", "of");
    private static final FieldNames FILTER = new FieldNames("all", "any", "none", "where", "maxAgeSeconds");
    private static final FieldNames RANGE = new FieldNames("min", "max");

    private QueryReader() {}

    /** Returns a valid query, or throws {@link BadInput}. */
    public static Query parse(byte[] json) {
        Query.Builder builder = Query.newBuilder();
        JsonInput.parse(json, 0, json.length, in -> in.object(QUERY, name -> field(in, name, builder)));
        Query query = builder.build();
        QueryRules.check(query);
        return query;
    }

    /** Reads a GeoJSON document, whose area the caller must check as part of a query. */
    public static Area parseArea(byte[] geoJson) {
        return JsonInput.parse(geoJson, 0, geoJson.length, GeoJsonReader::read);
    }

    /** Reads the value of one of {@link #NAMES}. */
    static void field(JsonInput in, String name, Query.Builder query) throws IOException {
        switch (name) {
            case "filter" -> query.setFilter(filter(in));
            case "exclude" -> query.addAllExclude(in.texts(Limits.EXCLUDES));
            case "include" -> {
                while (in.nextText(query.getIncludeCount(), Limits.FIELDS)) {
                    query.addInclude(Includes.named(in.text()));
                }
            }
            case "count" -> query.setCount(in.flag());
            case "aheadSeconds" -> query.setAheadSeconds(in.number());
            case "sampleOneIn" -> query.setSampleOneIn((int) in.whole(1, Integer.MAX_VALUE));
            default -> shape(in, name, query);
        }
    }

    static Filter filter(JsonInput in) throws IOException {
        Filter.Builder filter = Filter.newBuilder();
        in.object(FILTER, name -> {
            switch (name) {
                case "all" -> filter.addAllAll(in.texts(Limits.FILTER_TAGS));
                case "any" -> filter.addAllAny(in.texts(Limits.FILTER_TAGS));
                case "maxAgeSeconds" -> filter.setMaxAgeSeconds(in.number());
                case "none" -> filter.addAllNone(in.texts(Limits.FILTER_TAGS));
                default -> in.map(Limits.RANGES, field -> filter.addWhere(range(in, field)));
            }
        });
        return filter.build();
    }

    private static Range range(JsonInput in, String field) throws IOException {
        Range.Builder range = Range.newBuilder().setField(field);
        in.object(RANGE, name -> {
            switch (name) {
                case "min" -> range.setMin(in.number());
                default -> range.setMax(in.number());
            }
        });
        return range.build();
    }

    private static void shape(JsonInput in, String name, Query.Builder query) throws IOException {
        if (name.equals("within") && query.hasNearest()) {
            query.getNearestBuilder().setWithin(GeoJsonReader.read(in));
            return;
        } else if (name.equals("nearest") && query.hasWithin()) {
            query.setNearest(nearest(in).toBuilder().setWithin(query.getWithin()));
            return;
        } else if (query.getShapeCase() != Query.ShapeCase.SHAPE_NOT_SET) {
            throw in.bad(
                    "is a second shape; a query has one of nearest, circle, within and ids, or nearest with within");
        }
        switch (name) {
            case "nearest" -> query.setNearest(nearest(in));
            case "circle" -> query.setCircle(circle(in));
            case "ids" -> query.setIds(IdList.newBuilder().addAllValues(in.texts(Limits.IDS)));
            default -> query.setWithin(GeoJsonReader.read(in));
        }
    }

    private static Nearest nearest(JsonInput in) throws IOException {
        Nearest.Builder nearest = Nearest.newBuilder();
        long seen = in.object(NEAREST, name -> {
            switch (name) {
                case "lon" -> nearest.setLon(in.number());
                case "lat" -> nearest.setLat(in.number());
                case "k" -> nearest.setK((int) in.whole(1, Limits.K));
                case "of" -> nearest.setOf(in.text());
                case "road" -> nearest.setRoad(road(in));
                default -> nearest.setMaxMeters(in.number());
            }
        });
        in.require(NEAREST, seen, NEAREST.bit("k"));
        return nearest.build();
    }

    private static Road road(JsonInput in) throws IOException {
        Road.Builder road = Road.newBuilder();
        long seen = in.object(ROAD, name -> {
            switch (name) {
                case "map" -> road.setMap(in.text());
                case "by" -> road.setBy(MapRules.by(in.text()));
                default -> road.setMax(in.number());
            }
        });
        in.require(ROAD, seen, ROAD.bit("map"));
        return road.build();
    }

    private static Circle circle(JsonInput in) throws IOException {
        Circle.Builder circle = Circle.newBuilder();
        in.object(CIRCLE, name -> {
            switch (name) {
                case "lon" -> circle.setLon(in.number());
                case "lat" -> circle.setLat(in.number());
                case "of" -> circle.setOf(in.text());
                default -> circle.setMeters(in.number());
            }
        });
        return circle.build();
    }
}
