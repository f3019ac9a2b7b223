package io.starling.server.api.json;

import static io.starling.server.api.json.ByteBuilder.ascii;
import static io.starling.server.api.json.FenceJson.area;
import static io.starling.server.api.json.FenceJson.array;
import static io.starling.server.api.json.FenceJson.filter;
import static io.starling.server.api.json.FenceJson.key;
import static io.starling.server.api.json.FenceJson.number;
import static io.starling.server.api.json.FenceJson.texts;

import io.starling.api.v1.Circle;
import io.starling.api.v1.ListedWatch;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.Road;
import io.starling.api.v1.WatchList;
import java.nio.charset.StandardCharsets;

/** Writes the list of watches. Each definition has the form in which a query is sent. */
public final class WatchListJson {
    private WatchListJson() {}

    public static byte[] of(WatchList list) {
        var out = new ByteBuilder().add(ascii("{\"total\":")).whole(list.getTotal());
        texts("unanswered", list.getUnansweredList(), out);
        array(list.getWatchesCount(), out.add(key("watches")), i -> watch(list.getWatches(i), out));
        return out.add('}').add('\n').toArray();
    }

    public static String of(Query query) {
        var out = new ByteBuilder();
        query(query, out);
        return new String(out.toArray(), StandardCharsets.UTF_8);
    }

    private static void watch(ListedWatch watch, ByteBuilder out) {
        out.add(ascii("{\"id\":")).quoted(watch.getId());
        out.add(key("name")).quoted(watch.getName());
        out.add(key("caller")).quoted(watch.getCaller());
        out.add(key("gateway")).quoted(watch.getGateway());
        out.add(key("state")).quoted(watch.getState());
        if (watch.hasStaleBecause()) {
            out.add(CauseJson.of(watch.getStaleBecause()));
        }
        out.add(key("cores")).add(number(Math.rint(watch.getCores() * 1e9) / 1e9));
        query(watch.getDefinition(), out.add(key("definition")));
        out.add(ascii(watch.getAbridged() ? ",\"abridged\":true}" : "}"));
    }

    private static void query(Query query, ByteBuilder out) {
        int open = out.size();
        switch (query.getShapeCase()) {
            case NEAREST -> nearest(query.getNearest(), out);
            case CIRCLE -> circle(query.getCircle(), out);
            case WITHIN -> area(query.getWithin(), out.add(key("within")));
            default -> texts("ids", query.getIds().getValuesList(), out);
        }
        if (query.hasFilter()) {
            filter(query.getFilter(), out);
        }
        texts("exclude", query.getExcludeList(), out);
        texts("include", query.getIncludeList().stream().map(FenceJson::word).toList(), out);
        if (query.getAheadSeconds() > 0) {
            out.add(key("aheadSeconds")).add(number(query.getAheadSeconds()));
        }
        if (query.getSampleOneIn() > 1) {
            out.add(key("sampleOneIn")).whole(query.getSampleOneIn());
        }
        out.add(ascii(query.getCount() ? ",\"count\":true}" : "}")).array()[open] = '{';
    }

    private static void nearest(Nearest nearest, ByteBuilder out) {
        centre(nearest.getOf(), nearest.getLon(), nearest.getLat(), out.add(key("nearest")));
        out.add(key("k")).whole(nearest.getK());
        if (nearest.hasMaxMeters()) {
            out.add(key("maxMeters")).add(number(nearest.getMaxMeters()));
        }
        if (nearest.hasRoad()) {
            Road road = nearest.getRoad();
            out.add(ascii(",\"road\":{\"map\":")).quoted(road.getMap());
            out.add(key("by")).quoted(FenceJson.word(road.getBy()));
            out.add(key("max")).add(number(road.getMax())).add('}');
        }
        out.add('}');
        if (nearest.hasWithin()) {
            area(nearest.getWithin(), out.add(key("within")));
        }
    }

    private static void circle(Circle circle, ByteBuilder out) {
        centre(circle.getOf(), circle.getLon(), circle.getLat(), out.add(key("circle")));
        out.add(key("meters")).add(number(circle.getMeters())).add('}');
    }

    private static void centre(String id, double lon, double lat, ByteBuilder out) {
        if (id.isEmpty()) {
            out.add(ascii("{\"lon\":")).add(number(lon)).add(key("lat")).add(number(lat));
        } else {
            out.add(ascii("{\"of\":")).quoted(id);
        }
    }
}
