package io.starling.cli.maps;

import com.google.common.base.Splitter;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a small extract. Tags are given as {@code "highway=primary oneway=yes"}, and equal spots are one node. */
final class Osm {
    /** In metres east and north of a place on the equator. */
    record Spot(double east, double north) {
        private static final double METERS_PER_DEGREE = 111_195.08;

        double lon() {
            return Math.round(1e7 * (10 + east / METERS_PER_DEGREE)) / 1e7;
        }

        double lat() {
            return Math.round(1e7 * north / METERS_PER_DEGREE) / 1e7;
        }
    }

    final List<String> ways = new ArrayList<>();
    final List<String> relations = new ArrayList<>();

    private final Map<Spot, Integer> ids = new LinkedHashMap<>();
    private final Map<Spot, String> nodeTags = new LinkedHashMap<>();

    static Spot at(double east, double north) {
        return new Spot(east, north);
    }

    /** Returns its id. */
    int way(String tags, Spot... spots) {
        String nodes =
                Stream.of(spots).map(spot -> "<nd ref='" + id(spot) + "'/>").collect(Collectors.joining());
        ways.add("<way id='%d'>%s%s</way>".formatted(ways.size() + 1, nodes, tags(tags)));
        return ways.size();
    }

    void tag(Spot spot, String tags) {
        nodeTags.put(spot, tags);
    }

    void restrict(String tags, List<Integer> from, Spot via, List<Integer> to) {
        relate(tags, ways("from", from) + "<member type='node' ref='" + id(via) + "' role='via'/>" + ways("to", to));
    }

    void restrict(String tags, int from, List<Integer> via, int to) {
        relate(tags, ways("from", List.of(from)) + ways("via", via) + ways("to", List.of(to)));
    }

    List<String> nodes(Predicate<Spot> inside) {
        return ids.keySet().stream()
                .filter(inside)
                .map(spot -> String.format(
                        Locale.ROOT,
                        "<node id='%d' lon='%.7f' lat='%.7f'>%s</node>",
                        id(spot),
                        spot.lon(),
                        spot.lat(),
                        tags(nodeTags.getOrDefault(spot, ""))))
                .toList();
    }

    String xml() {
        return xml(spot -> true);
    }

    /** The ways still name the nodes that are left out. */
    String xml(Predicate<Spot> inside) {
        return document(
                Stream.of(nodes(inside), ways, relations).flatMap(List::stream).toList());
    }

    static String document(List<String> elements) {
        return "<?xml version='1.0' encoding='UTF-8'?>\n<osm version='0.6'>\n" + String.join("\n", elements)
                + "\n</osm>\n";
    }

    static RoadMap map(Path folder, String xml, Profile profile) throws IOException {
        return MapSource.read(Files.writeString(folder.resolve("town.osm"), xml), Optional.of(profile));
    }

    private int id(Spot spot) {
        return ids.computeIfAbsent(spot, fresh -> ids.size() + 1);
    }

    private void relate(String tags, String members) {
        relations.add("<relation id='%d'>%s%s</relation>"
                .formatted(relations.size() + 1, members, tags("type=restriction " + tags)));
    }

    private static String ways(String role, List<Integer> ids) {
        return ids.stream()
                .map(id -> "<member type='way' ref='%d' role='%s'/>".formatted(id, role))
                .collect(Collectors.joining());
    }

    private static String tags(String tags) {
        return Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(tags)
                .map(tag -> "<tag k='" + tag.replace("=", "' v='") + "'/>")
                .collect(Collectors.joining());
    }
}
