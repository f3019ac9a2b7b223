package io.starling.server.api.json;

import com.fasterxml.jackson.core.JsonToken;
import io.starling.api.v1.Area;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Ring;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads GeoJSON into the union of its polygons. Members may come in any order, and foreign ones are skipped, but for a {@code crs}. */
final class GeoJsonReader {
    private static final FieldNames MEMBERS =
            new FieldNames("type", "coordinates", "geometry", "geometries", "features");

    /** One misplaced brace puts these inside the area, where skipping them would widen the result. */
    private static final Set<String> OF_THE_QUERY =
            Set.of("filter", "exclude", "aheadSeconds", "sampleOneIn", "moves", "changes");

    /** Repairing a polygon can leave these beside it. They hold no area. */
    private static final Set<String> WITHOUT_AREA = Set.of("Point", "MultiPoint", "LineString", "MultiLineString");

    private record Position(double lon, double lat) {}

    private final JsonInput in;
    private final Area.Builder area = Area.newBuilder();
    private int positions;
    private int lists;

    private GeoJsonReader(JsonInput in) {
        this.in = in;
    }

    static Area read(JsonInput in) throws IOException {
        GeoJsonReader reader = new GeoJsonReader(in);
        reader.new GeoObject().readArea();
        return reader.area.build();
    }

    /** A geometry, a feature or a collection. Its type may come last, so its coordinates wait as nested lists. */
    private final class GeoObject {
        private String type = "";
        private Object coordinates = List.of();

        /** The type of a line or point in it that has no polygon beside it. */
        private @Nullable String stray;

        void readArea() throws IOException {
            read();
            if (stray != null) {
                throw notAnArea(stray);
            }
        }

        private BadInput notAnArea(String found) {
            return in.bad((found.equals(type) ? "has" : "holds no polygon, only") + " the type " + BadInput.quote(found)
                    + ", but an area is a Polygon, a MultiPolygon, or a Feature or collection of them");
        }

        private void read() throws IOException {
            int polygonsBefore = area.getPolygonsCount();
            long seen = in.object(MEMBERS, this::member, this::foreignMember);
            in.require(MEMBERS, seen, MEMBERS.bit("type"));
            if (WITHOUT_AREA.contains(type) && (seen & ~MEMBERS.setOf("type", "coordinates")) == 0) {
                stray = type;
                return;
            }
            if (area.getPolygonsCount() > polygonsBefore) {
                stray = null;
            }
            String content = switch (type) {
                case "Polygon", "MultiPolygon" -> "coordinates";
                case "Feature" -> "geometry";
                case "FeatureCollection" -> "features";
                case "GeometryCollection" -> "geometries";
                default -> throw notAnArea(type);
            };
            in.require(MEMBERS, seen, MEMBERS.bit(content));
            long misplaced = seen & ~MEMBERS.setOf("type", content);
            if (misplaced != 0) {
                throw in.bad("is a " + type + ", which cannot have " + MEMBERS.describe(misplaced));
            }
            if (type.equals("Polygon")) {
                addPolygon(coordinates);
            } else if (type.equals("MultiPolygon")) {
                listOf(coordinates).forEach(this::addPolygon);
            }
        }

        private void member(String name) throws IOException {
            switch (name) {
                case "type" -> type = in.text();
                case "coordinates" -> coordinates = in.token() == JsonToken.VALUE_NULL ? List.of() : nested();
                case "geometry" -> {
                    if (in.token() != JsonToken.VALUE_NULL) {
                        new GeoObject().readArea();
                    }
                }
                case "geometries" -> {
                    in.startArray();
                    while (in.nextElement()) {
                        GeoObject part = new GeoObject();
                        part.read();
                        stray = stray == null ? part.stray : stray;
                    }
                }
                default -> {
                    in.startArray();
                    while (in.nextElement()) {
                        new GeoObject().readArea();
                    }
                }
            }
        }

        private void foreignMember(String name) throws IOException {
            if (OF_THE_QUERY.contains(name)) {
                throw in.bad("belongs beside within, not inside it");
            }
            in.skipUnlessOtherDatum(name);
        }

        private void addPolygon(Object rings) {
            if (listOf(rings).stream().allMatch(List.of()::equals)) {
                return; // The other ways in which tools write a feature with no shape.
            }
            Polygon.Builder polygon = Polygon.newBuilder();
            for (Object corners : listOf(rings)) {
                Ring.Builder ring = Ring.newBuilder();
                for (Object corner : listOf(corners)) {
                    if (!(corner instanceof Position position)) {
                        throw badNesting();
                    }
                    ring.addLonLat(position.lon()).addLonLat(position.lat());
                }
                polygon.addRings(ring);
            }
            area.addPolygons(polygon);
        }

        private List<?> listOf(Object nested) {
            if (nested instanceof List<?> list) {
                return list;
            }
            throw badNesting();
        }

        private BadInput badNesting() {
            String form = type.equals("Polygon") ? "[[[lon,lat],...]]" : "[[[[lon,lat],...]]]";
            return in.bad("is a " + type + ", so its coordinates must be nested as " + form);
        }
    }

    /** Returns a {@link Position}, or a list of what this method returns. */
    private Object nested() throws IOException {
        in.startArray();
        boolean more = in.nextElement();
        boolean isPosition = more && in.token() != JsonToken.START_ARRAY;
        if ((isPosition ? ++positions : ++lists) > Limits.CORNERS) {
            throw BadInput.of("within is over the limit of %d corners; simplify it", Limits.CORNERS);
        }
        if (isPosition) {
            return position();
        }
        List<Object> list = new ArrayList<>();
        for (; more; more = in.nextElement()) {
            list.add(nested());
        }
        return list;
    }

    private Position position() throws IOException {
        double lon = in.number();
        if (!in.nextElement()) {
            throw in.bad("has a lon but no lat");
        }
        double lat = in.number();
        for (int extra = 0; in.nextElement(); extra++) {
            if (extra == 2) {
                throw in.bad("is one number too many; a corner is [lon,lat], perhaps with a height and a measure");
            }
            if (in.token() != JsonToken.VALUE_NULL) {
                in.number();
            }
        }
        return new Position(lon, lat);
    }
}
