package io.starling.cli.maps;

import com.google.common.base.Suppliers;
import com.graphhopper.GraphHopper;
import com.graphhopper.GraphHopperConfig;
import com.graphhopper.reader.ReaderNode;
import com.graphhopper.reader.ReaderRelation;
import com.graphhopper.reader.ReaderWay;
import com.graphhopper.routing.DefaultWeightingFactory;
import com.graphhopper.routing.ev.Country;
import com.graphhopper.routing.ev.RoadClass;
import com.graphhopper.routing.ev.RoadEnvironment;
import com.graphhopper.routing.ev.State;
import com.graphhopper.routing.util.AreaIndex;
import com.graphhopper.routing.util.CustomArea;
import com.graphhopper.routing.util.EncodingManager;
import com.graphhopper.routing.util.FerrySpeedCalculator;
import com.graphhopper.routing.util.OSMParsers;
import com.graphhopper.routing.util.parsers.AbstractAccessParser;
import com.graphhopper.routing.weighting.Weighting;
import com.graphhopper.storage.BaseGraph;
import com.graphhopper.storage.IntsRef;
import com.graphhopper.util.EdgeIteratorState;
import com.graphhopper.util.GHUtility;
import com.graphhopper.util.PMap;
import io.starling.cli.maps.Extract.Relation;
import io.starling.model.geo.Place;
import io.starling.roads.Profile;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Asks GraphHopper's rules for a profile about tags: which kinds of road are open, how fast they are, and which barriers block. */
final class StockRules {
    /** A pace is microseconds for each metre, or 0 for a closed direction. */
    record Verdict(int forwardPace, int backwardPace, boolean letsStop) {}

    private final EncodingManager values;
    private final OSMParsers parsers;
    private final AbstractAccessParser access;
    private final BaseGraph graph;
    /** The graph's only one, which takes on the tags of each way in turn. */
    private final EdgeIteratorState edge;

    private final Weighting weighting;
    /** By way. Signed routes are faster for a bike. */
    private final Long2ObjectOpenHashMap<IntsRef> routes = new Long2ObjectOpenHashMap<>();

    private final Supplier<AreaIndex<CustomArea>> countries =
            Suppliers.memoize(() -> new AreaIndex<>(GHUtility.readCountries()))::get;

    /** It makes the parsers of tags, and imports nothing. */
    private static final class Parsers extends GraphHopper {
        Parsers(GraphHopperConfig config) {
            init(config);
            prepareImport();
        }
    }

    StockRules(Profile profile, Collection<Relation> relations) {
        var model = new com.graphhopper.config.Profile(profile.word())
                .setCustomModel(GHUtility.loadCustomModelFromJar(profile.word() + ".json"));
        var hopper = new Parsers(new GraphHopperConfig()
                .setProfiles(List.of(model))
                .putObject("graph.location", "unused")
                .putObject("import.osm.ignored_highways", "")
                .putObject("graph.encoded_values", valuesFor(profile)));
        values = hopper.getEncodingManager();
        parsers = hopper.getOSMParsers();
        access = parsers.getWayTagParsers().stream()
                .filter(AbstractAccessParser.class::isInstance)
                .map(AbstractAccessParser.class::cast)
                .filter(parser -> parser.getName().equals(profile.word() + "_access"))
                .findAny()
                .orElseThrow();
        graph = new BaseGraph.Builder(values).create();
        edge = graph.edge(0, 1).setDistance(1000); // Its milliseconds are then its microseconds for each metre.
        weighting = new DefaultWeightingFactory(graph, values).createWeighting(model, new PMap(), true);
        relations.forEach(this::noteRoute);
    }

    /** Takes tags that say nothing of one-way streets, and some place on the way. */
    Verdict judge(long id, Map<String, String> tags, long place) {
        var way = new ReaderWay(0);
        tags.forEach(way::setTag);
        if (FerrySpeedCalculator.isFerry(way)) {
            return new Verdict(0, 0, false);
        }
        // The only rule that depends on the country. Its borders take long to load.
        way.setTag("country", way.hasTag("highway", "bridleway") && isInGermany(place) ? Country.DEU : Country.MISSING);
        edge.setFlags(values.createEdgeFlags());
        parsers.handleWayTags(
                edge.getEdge(), graph.getEdgeAccess(), way, routes.getOrDefault(id, parsers.createRelationFlags()));
        RoadEnvironment around = edge.get(values.getEnumEncodedValue(RoadEnvironment.KEY, RoadEnvironment.class));
        return new Verdict(
                pace(false),
                pace(true),
                edge.get(values.getEnumEncodedValue(RoadClass.KEY, RoadClass.class)) != RoadClass.MOTORWAY
                        && around != RoadEnvironment.TUNNEL
                        && around != RoadEnvironment.BRIDGE);
    }

    boolean blocks(Map<String, String> barrier) {
        return access.isBarrier(new ReaderNode(0, 0, 0, new HashMap<>(barrier)));
    }

    private int pace(boolean backwards) {
        return Double.isFinite(weighting.calcEdgeWeight(edge, backwards))
                ? (int) Math.min(Integer.MAX_VALUE, weighting.calcEdgeMillis(edge, backwards))
                : 0;
    }

    private void noteRoute(Relation relation) {
        var route = new ReaderRelation(0);
        relation.tags().forEach(route::setTag);
        for (Extract.Member member : relation.members()) {
            if (member.isWay() && route.hasTag("type", "route")) {
                parsers.handleRelationTags(
                        route, routes.computeIfAbsent(member.id(), way -> parsers.createRelationFlags()));
            }
        }
    }

    private boolean isInGermany(long place) {
        return countries.get().query(Place.lat(place) / 1e7, Place.lon(place) / 1e7).stream()
                .anyMatch(area -> Objects.equals(area.getProperties().get(State.ISO_3166_2), "DE"));
    }

    /** Those that GraphHopper's own model of the profile reads. */
    private static String valuesFor(Profile profile) {
        String ofPaths = ",foot_road_access,hike_rating,mtb_rating,country,road_class";
        return switch (profile) {
            case CAR -> "car_access,car_average_speed";
            case BIKE -> "bike_access,bike_average_speed,bike_priority,bike_road_access,roundabout" + ofPaths;
            case FOOT -> "foot_access,foot_average_speed,foot_priority" + ofPaths;
        };
    }
}
