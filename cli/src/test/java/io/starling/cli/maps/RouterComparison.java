package io.starling.cli.maps;

import com.graphhopper.GHRequest;
import com.graphhopper.GHResponse;
import com.graphhopper.GraphHopper;
import com.graphhopper.routing.ev.RoadClass;
import com.graphhopper.routing.ev.RoadEnvironment;
import com.graphhopper.routing.ev.Subnetwork;
import com.graphhopper.util.CustomModel;
import com.graphhopper.util.EdgeIteratorState;
import com.graphhopper.util.FetchMode;
import com.graphhopper.util.PointList;
import com.graphhopper.util.shapes.GHPoint;
import io.starling.api.v1.Road;
import io.starling.roads.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Compares a map's driving times with those of GraphHopper's own router, between random points on the roads. Takes an extract, and a number of trips. */
public final class RouterComparison {
    private RouterComparison() {}

    public static void main(String[] arguments) throws IOException {
        Path extract = Path.of(arguments[0]);
        var trips = new Trips(Extract.toMap(extract, Profile.CAR), Road.By.SECONDS);
        GraphHopper hopper = Extract.read(extract, Profile.CAR, Files.createTempDirectory("starling-map"));
        var random = new SplittableRandom(1);
        double[] gaps = new double[Integer.parseInt(arguments[1])];
        for (int trip = 0; trip < gaps.length; ) {
            GHPoint from = somePoint(hopper, random);
            GHPoint to = somePoint(hopper, random);
            GHResponse theirs = hopper.route(new GHRequest(from, to)
                    .setProfile("car")
                    .setSnapPreventions(List.of())
                    .setCustomModel(new CustomModel().setDistanceInfluence(0.0)));
            // Its weight is seconds here. Its time leaves out the U-turns that the weight counts.
            double seconds = theirs.hasErrors()
                    ? Double.POSITIVE_INFINITY
                    : theirs.getBest().getRouteWeight();
            double ours = trips.cost(from.lon, from.lat, to.lon, to.lat);
            if (Math.min(seconds, ours) < 1_790) {
                gaps[trip] = Math.abs(ours - seconds);
                if (gaps[trip++] > 1) {
                    System.out.printf("From %s to %s: %.3f s, and GraphHopper says %.3f%n", from, to, ours, seconds);
                }
            }
        }
        Arrays.sort(gaps);
        System.out.printf(
                "%s: the times differ by %.3f s at the median, %.3f at p99 and %.3f at most. %d are over 1 s.%n",
                extract.getFileName(),
                gaps[gaps.length / 2],
                gaps[gaps.length * 99 / 100],
                gaps[gaps.length - 1],
                Arrays.stream(gaps).filter(gap -> gap > 1).count());
    }

    /** On a road of the map where a rider may be met. */
    private static GHPoint somePoint(GraphHopper hopper, SplittableRandom random) {
        var values = hopper.getEncodingManager();
        var access = values.getBooleanEncodedValue("car_access");
        while (true) {
            EdgeIteratorState edge = hopper.getBaseGraph()
                    .getEdgeIteratorStateForKey(
                            2 * random.nextInt(hopper.getBaseGraph().getEdges()));
            if ((edge.get(access) || edge.getReverse(access))
                    && !edge.get(values.getBooleanEncodedValue(Subnetwork.key("car")))
                    && edge.get(values.getEnumEncodedValue(RoadClass.KEY, RoadClass.class)) != RoadClass.MOTORWAY
                    && edge.get(values.getEnumEncodedValue(RoadEnvironment.KEY, RoadEnvironment.class))
                            == RoadEnvironment.ROAD) {
                PointList points = edge.fetchWayGeometry(FetchMode.ALL);
                int first = random.nextInt(points.size() - 1);
                double share = random.nextDouble(0.2, 0.8);
                return new GHPoint(
                        points.getLat(first) + share * (points.getLat(first + 1) - points.getLat(first)),
                        points.getLon(first) + share * (points.getLon(first + 1) - points.getLon(first)));
            }
        }
    }
}
