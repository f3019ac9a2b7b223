package io.starling.model;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.starling.api.v1.Area;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Filter;
import io.starling.api.v1.IdList;
import io.starling.api.v1.Include;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.api.v1.Watch;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** What makes a query valid, whichever interface it came through. Each check throws {@link BadInput}. */
public final class QueryRules {
    private static final long MOST_NANOS_FOR_HOLES = 1_000_000_000;

    private QueryRules() {}

    public static void check(Query query) {
        checkKnown("the query", query);
        switch (query.getShapeCase()) {
            case NEAREST -> checkNearest(query.getNearest());
            case CIRCLE -> checkCircle(query.getCircle());
            case WITHIN -> checkArea(query.getWithin(), Limits.CORNERS);
            case IDS -> checkIds(query.getIds());
            case SHAPE_NOT_SET -> throw new BadInput("a query needs one of nearest, circle, within and ids");
        }
        checkFilter(query.getFilter());
        if (Centres.isIn(query)) {
            Centres.checkPairs(query);
        }
        if (query.getNearest().hasRoad()) {
            MapRules.check(query);
        }
        checkTexts("exclude", query.getExcludeList(), Limits.EXCLUDES, Limits.ID_BYTES);
        for (int i = 0; i < query.getIncludeCount(); i++) {
            if (query.getInclude(i) == Include.INCLUDE_UNSPECIFIED || query.getInclude(i) == Include.UNRECOGNIZED) {
                throw BadInput.of("include may have fields, speed and heading, but has %d", query.getIncludeValue(i));
            }
        }
        double ahead = query.getAheadSeconds();
        if (!(ahead >= 0 && ahead <= Limits.AHEAD_SECONDS)) {
            throw BadInput.of("aheadSeconds must be from 0 to %d, but is %s", Limits.AHEAD_SECONDS, ahead);
        }
        if (query.hasNearest() || query.hasIds()) {
            String shape = query.hasIds() ? "ids" : "nearest";
            if (Integer.compareUnsigned(query.getSampleOneIn(), 1) > 0) {
                throw BadInput.of("sampleOneIn is for circle and within, not for %s", shape);
            }
            if (query.getCount()) {
                throw BadInput.of("count is for circle and within, not for %s", shape);
            }
        }
        if (query.getSampleOneIn() < 0) {
            throw BadInput.of("sampleOneIn must be at most %d", Integer.MAX_VALUE);
        }
    }

    /** Whether a valid query's answer is sure to fit one message, and to take less time to assemble than to hand over. */
    public static boolean isSmall(Query query) {
        return query.hasNearest() && query.getNearest().getK() <= Limits.SMALL_K;
    }

    public static void checkFilter(Filter filter) {
        checkKnown("the filter", filter);
        Ages.check(filter);
        checkTexts("the filter's all", filter.getAllList(), Limits.FILTER_TAGS, Limits.TAG_BYTES);
        checkTexts("the filter's any", filter.getAnyList(), Limits.FILTER_TAGS, Limits.TAG_BYTES);
        checkTexts("the filter's none", filter.getNoneList(), Limits.FILTER_TAGS, Limits.TAG_BYTES);
        if (filter.getWhereCount() > 0) {
            FieldRules.checkRanges(filter.getWhereList());
        }
    }

    public static void check(Watch watch) {
        checkKnown("the watch", watch);
        checkName(watch.getName());
        checkWhole("version", watch.getVersion());
        check(watch.getQuery());
    }

    /** Checks a {@code uint64}, of which only the lower half is allowed. */
    public static void checkWhole(String field, long value) {
        if (value < 0) {
            throw BadInput.of(
                    "%s must be from 0 to %d, but is %s", field, Long.MAX_VALUE, Long.toUnsignedString(value));
        }
    }

    /** Checks a standing query's name. */
    public static void checkName(String name) {
        checkText("a query's name", name, Limits.NAME_BYTES);
    }

    /** Checks that a text has from 1 to {@code mostBytes} bytes in UTF-8. */
    public static void checkText(String field, String text, int mostBytes) {
        if (!fits(text, mostBytes)) {
            throw BadInput.of(
                    "%s must have 1 to %d bytes, but %s has %d",
                    field, mostBytes, BadInput.quote(text), text.getBytes(StandardCharsets.UTF_8).length);
        }
    }

    public static void checkTexts(String field, List<String> texts, int mostTexts, int mostBytes) {
        if (texts.size() > mostTexts) {
            throw BadInput.of("%s has %d entries, over the limit of %d", field, texts.size(), mostTexts);
        }
        for (int i = 0; i < texts.size(); i++) {
            if (!fits(texts.get(i), mostBytes)) {
                checkText("each entry of " + field, texts.get(i), mostBytes);
            }
        }
    }

    /** Checks a place. The owner, such as {@code "nearest."} or nothing, goes before the field's name in an error. */
    public static void checkPlace(String owner, double lon, double lat) {
        if (!roundsToWithin(lon, 180)) {
            throw BadInput.of("%slon must be from -180 to 180, but is %s", owner, lon);
        }
        if (!roundsToWithin(lat, 90)) {
            boolean swapped = Math.abs(lat) <= 180 && Math.abs(lon) <= 90;
            throw BadInput.of(
                    "%slat must be from -90 to 90, but is %s%s",
                    owner, lat, swapped ? "; are lon and lat swapped?" : "");
        }
    }

    private static boolean roundsToWithin(double degrees, int most) {
        return Math.abs(degrees) <= most
                || (Math.abs(degrees) < most + 1 && Math.abs(Degrees.toE7(degrees)) == Degrees.toE7(most));
    }

    /** Compares sizes on the wire, which protobuf counts without encoding the text. */
    private static boolean fits(String text, int mostBytes) {
        return !text.isEmpty()
                && CodedOutputStream.computeStringSizeNoTag(text)
                        <= CodedOutputStream.computeUInt32SizeNoTag(mostBytes) + mostBytes;
    }

    /** A newer client's field may narrow the result, so to skip it would give a wrong answer. */
    public static void checkKnown(String what, Message message) {
        if (!message.getUnknownFields().isEmpty()) {
            throw BadInput.of(
                    "%s has fields that this server does not know, or of the wrong type, with the numbers %s",
                    what,
                    message.getUnknownFields().asMap().keySet().stream()
                            .limit(10)
                            .toList());
        }
    }

    /** What a call says of itself, so that a late copy of it changes nothing. */
    public static void checkCall(long seen, String requestId) {
        checkWhole("seen", seen);
        if (!requestId.isEmpty()) {
            checkText("the request's id", requestId, Limits.NAME_BYTES);
        }
    }

    private static void checkNearest(Nearest nearest) {
        checkKnown("nearest", nearest);
        if (nearest.hasOf()) {
            Centres.check("nearest", nearest.getOf(), nearest.hasLon() || nearest.hasLat());
        } else {
            require("nearest.lon", nearest.hasLon());
            require("nearest.lat", nearest.hasLat());
        }
        checkPlace("nearest.", nearest.getLon(), nearest.getLat());
        if (nearest.getK() < 1 || nearest.getK() > Limits.K) {
            throw BadInput.of(
                    "nearest.k must be from 1 to %d, but is %d", Limits.K, Integer.toUnsignedLong(nearest.getK()));
        }
        checkMeters("nearest.maxMeters", nearest.getMaxMeters());
        if (nearest.hasWithin()) {
            checkArea(nearest.getWithin(), Limits.NEAREST_CORNERS);
        }
    }

    private static void checkIds(IdList ids) {
        checkKnown("ids", ids);
        if (ids.getValuesCount() == 0) {
            throw new BadInput("ids is empty");
        }
        checkTexts("ids", ids.getValuesList(), Limits.IDS, Limits.ID_BYTES);
    }

    private static void checkCircle(Circle circle) {
        checkKnown("circle", circle);
        if (circle.hasOf()) {
            Centres.check("circle", circle.getOf(), circle.hasLon() || circle.hasLat());
        } else {
            require("circle.lon", circle.hasLon());
            require("circle.lat", circle.hasLat());
        }
        require("circle.meters", circle.hasMeters());
        checkPlace("circle.", circle.getLon(), circle.getLat());
        checkMeters("circle.meters", circle.getMeters());
    }

    private static void checkMeters(String field, double meters) {
        if (!(meters >= 0 && Double.isFinite(meters))) {
            throw BadInput.of("%s must be a finite number of 0 or more, but is %s", field, meters);
        }
    }

    private static void checkArea(Area area, int mostCorners) {
        checkKnown("within", area);
        if (area.getPolygonsCount() == 0) {
            throw new BadInput("within has no polygon");
        }
        long corners = 0;
        Effort effort = new Effort();
        for (int p = 0; p < area.getPolygonsCount(); p++) {
            Polygon polygon = area.getPolygons(p);
            checkKnown("a polygon", polygon);
            if (polygon.getRingsCount() == 0) {
                throw BadInput.of("within: polygon %d has no ring", p);
            }
            for (int r = 0; r < polygon.getRingsCount(); r++) {
                corners += polygon.getRings(r).getLonLatCount() / 2;
                if (corners > mostCorners) {
                    throw BadInput.of("within is over the limit of %d corners; simplify it", mostCorners);
                }
                try {
                    checkRing(polygon.getRings(r));
                } catch (BadInput bad) {
                    throw BadInput.of("within: ring %d of polygon %d: %s", r, p, bad.getMessage());
                }
            }
            checkHoles(polygon, p, effort);
        }
    }

    /** Islands that are written as holes would silently be left out. A hole that only pokes out is as tools leave it. */
    private static void checkHoles(Polygon polygon, int number, Effort effort) {
        if (polygon.getRingsCount() > 1) {
            Polygons outer = Polygons.of(Area.newBuilder()
                    .addPolygons(Polygon.newBuilder().addRings(polygon.getRings(0)))
                    .build());
            checkHoles(polygon.getRingsList().subList(1, polygon.getRingsCount()), 1, number, outer, effort);
        }
    }

    /** Holes that lie together are cleared by one test, since each test may have to read every edge. */
    private static void checkHoles(List<Ring> holes, int firstRing, int number, Polygons outer, Effort effort) {
        if (holes.size() == 1 && liesOutside(holes.get(0), outer, effort)) {
            throw BadInput.of(
                    "within: ring %d of polygon %d is a hole, but lies outside ring 0. Put the outer ring first, and"
                            + " write separate parts as a MultiPolygon",
                    firstRing, number);
        }
        if (holes.size() > 1 && overlap(outer, aroundFirstCorners(holes), effort) != Polygons.Overlap.ALL) {
            int half = holes.size() / 2;
            checkHoles(holes.subList(0, half), firstRing, number, outer, effort);
            checkHoles(holes.subList(half, holes.size()), firstRing + half, number, outer, effort);
        }
    }

    private static Box aroundFirstCorners(List<Ring> rings) {
        return Box.around(rings.stream()
                .mapToLong(ring -> Place.of(Degrees.toE7(ring.getLonLat(0)), Degrees.toE7(ring.getLonLat(1))))
                .toArray());
    }

    private static Polygons.Overlap overlap(Polygons outer, Box box, Effort effort) {
        if (effort.nanos() > MOST_NANOS_FOR_HOLES) {
            throw new BadInput("within has so many holes among thousands of layers of an outer ring that checking them"
                    + " would take too long; simplify it, or split it into several polygons");
        }
        return outer.overlap(box, effort);
    }

    private static boolean liesOutside(Ring hole, Polygons outer, Effort effort) {
        boolean anyOutside = false;
        for (int i = 0; i < hole.getLonLatCount(); i += 2) {
            int lon = Degrees.toE7(hole.getLonLat(i));
            int lat = Degrees.toE7(hole.getLonLat(i + 1));
            Polygons.Overlap corner = overlap(outer, new Box(lon, lat, lon, lat), effort);
            if (corner == Polygons.Overlap.ALL) {
                return false;
            }
            anyOutside |= corner == Polygons.Overlap.NONE;
        }
        return anyOutside;
    }

    private static void checkRing(Ring ring) {
        checkKnown("it", ring);
        int count = ring.getLonLatCount();
        if (count % 2 != 0) {
            throw BadInput.of("its %d numbers are not pairs of lon and lat", count);
        }
        if (count < 8) {
            throw BadInput.of("it has %d corners, but needs 4 or more, with the first repeated last", count / 2);
        }
        for (int i = 0; i < count; i += 2) {
            checkPlace("a corner's ", ring.getLonLat(i), ring.getLonLat(i + 1));
        }
        if (Degrees.toE7(ring.getLonLat(0)) != Degrees.toE7(ring.getLonLat(count - 2))
                || Degrees.toE7(ring.getLonLat(1)) != Degrees.toE7(ring.getLonLat(count - 1))) {
            throw BadInput.of(
                    "it is not closed; repeat its first corner [%s,%s] at the end",
                    ring.getLonLat(0), ring.getLonLat(1));
        }
    }

    private static void require(String field, boolean present) {
        if (!present) {
            throw BadInput.of("%s is missing", field);
        }
    }
}
