package io.starling.cli.maps;

import com.graphhopper.GraphHopper;
import com.graphhopper.routing.ev.BooleanEncodedValue;
import com.graphhopper.routing.ev.EnumEncodedValue;
import com.graphhopper.routing.ev.RoadClass;
import com.graphhopper.routing.ev.RoadEnvironment;
import com.graphhopper.routing.ev.Subnetwork;
import com.graphhopper.routing.weighting.Weighting;
import com.graphhopper.storage.BaseGraph;
import com.graphhopper.util.EdgeExplorer;
import com.graphhopper.util.EdgeIterator;
import com.graphhopper.util.EdgeIteratorState;
import com.graphhopper.util.FetchMode;
import com.graphhopper.util.PMap;
import com.graphhopper.util.PointList;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Place;
import io.starling.roads.MapBuilder;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Copies the roads of GraphHopper's graph into a map. The graph is of no further use then. */
final class Streets {
    /** GraphHopper calls a smaller network an island. Where no larger one is, islands are all that there is. */
    private static final int LEAST_MAINLAND_EDGES = 200;

    private static final int DROPPED = -1;

    private final Profile profile;
    private final BaseGraph graph;
    private final Weighting weighting;
    private final BooleanEncodedValue island;
    private final EnumEncodedValue<RoadClass> roadClass;
    private final EnumEncodedValue<RoadEnvironment> environment;
    private final MapBuilder builder;
    /** By GraphHopper's number of an edge, the map's. */
    private final int[] numbers;

    Streets(GraphHopper hopper, Profile profile) {
        this.profile = profile;
        graph = hopper.getBaseGraph();
        weighting = hopper.createWeighting(hopper.getProfile(profile.word()), new PMap());
        island = hopper.getEncodingManager().getBooleanEncodedValue(Subnetwork.key(profile.word()));
        roadClass = hopper.getEncodingManager().getEnumEncodedValue(RoadClass.KEY, RoadClass.class);
        environment = hopper.getEncodingManager().getEnumEncodedValue(RoadEnvironment.KEY, RoadEnvironment.class);
        builder = new MapBuilder(profile);
        numbers = new int[graph.getEdges()];
    }

    RoadMap toMap() {
        int[] roads = IntStream.range(0, numbers.length).filter(this::isRoad).toArray();
        int[] mainland =
                Arrays.stream(roads).filter(edge -> !forward(edge).get(island)).toArray();
        int[] kept = mainland.length < LEAST_MAINLAND_EDGES ? roads : mainland;
        if (kept.length == 0) {
            throw Extract.noRoads(profile);
        }
        Arrays.fill(numbers, DROPPED);
        for (int edge : kept) {
            numbers[edge] = add(forward(edge));
        }
        EdgeExplorer junctions = graph.createEdgeExplorer();
        for (int edge : kept) {
            addTurns(forward(edge), junctions);
            addTurns(forward(edge).detach(true), junctions);
        }
        return builder.build();
    }

    private boolean isRoad(int number) {
        EdgeIteratorState edge = forward(number);
        return (isOpen(edge, false) || isOpen(edge, true)) && edge.get(environment) != RoadEnvironment.FERRY;
    }

    private int add(EdgeIteratorState edge) {
        PointList points = edge.fetchWayGeometry(FetchMode.ALL);
        long[] places = new long[points.size()];
        Arrays.setAll(places, i -> Place.of(Degrees.toE7(points.getLon(i)), Degrees.toE7(points.getLat(i))));
        boolean letsStop = edge.get(roadClass) != RoadClass.MOTORWAY
                && edge.get(environment) != RoadEnvironment.TUNNEL
                && edge.get(environment) != RoadEnvironment.BRIDGE;
        edge.setDistance(1000); // Its milliseconds are then its microseconds for each metre.
        return builder.addEdge(places, pace(edge, false), pace(edge, true), letsStop);
    }

    private void addTurns(EdgeIteratorState from, EdgeExplorer junctions) {
        for (EdgeIterator into = junctions.setBaseNode(from.getAdjNode()); isOpen(from, false) && into.next(); ) {
            if (numbers[into.getEdge()] != DROPPED
                    && isOpen(into, false)
                    && Double.isFinite(weighting.calcTurnWeight(from.getEdge(), from.getAdjNode(), into.getEdge()))) {
                builder.allowTurn(arcOf(from), arcOf(into));
            }
        }
    }

    private int pace(EdgeIteratorState edge, boolean backwards) {
        return isOpen(edge, backwards)
                ? (int) Math.min(Integer.MAX_VALUE, weighting.calcEdgeMillis(edge, backwards))
                : 0;
    }

    private boolean isOpen(EdgeIteratorState edge, boolean backwards) {
        return Double.isFinite(weighting.calcEdgeWeight(edge, backwards));
    }

    private int arcOf(EdgeIteratorState edge) {
        return 2 * numbers[edge.getEdge()] + edge.getEdgeKey() % 2;
    }

    private EdgeIteratorState forward(int edge) {
        return graph.getEdgeIteratorStateForKey(2 * edge);
    }
}
