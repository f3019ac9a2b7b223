package io.starling.cli.maps;

import io.starling.api.v1.Road;
import io.starling.cli.maps.TagRouter.Node;
import io.starling.cli.maps.TagRouter.Step;
import io.starling.roads.Profile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** Compares the car's map of an XML extract with its tags. As a program it takes the file, and how many cars to try. */
public final class TagComparison {
    /** No nearer spot can be taken for one on another road. */
    private static final double LEAST_STEP_METERS = 12;

    private final TagRouter router;
    private final List<Step> roads;
    private final List<Step> stops;
    private final Trips trips;
    private final double metersPerCost;

    /** By seconds, all roads must have a limit of 40 km/h, at which cars make 10 m/s. */
    TagComparison(Path extract, Road.By by) throws Exception {
        router = new TagRouter(extract);
        roads = router.mainland().stream()
                .filter(step -> router.meters(step) > LEAST_STEP_METERS)
                .toList();
        stops = roads.stream()
                .filter(step -> !step.way().tags().containsKey("bridge")
                        && !step.way().tags().containsKey("tunnel")
                        && !step.way().tags().getOrDefault("highway", "").startsWith("motorway"))
                .toList();
        trips = new Trips(MapSource.read(extract, Optional.of(Profile.CAR)), by);
        metersPerCost = by == Road.By.SECONDS ? 10 : 1;
    }

    public static void main(String[] arguments) throws Exception {
        var comparison = new TagComparison(Path.of(arguments[0]), Road.By.METERS);
        int cars = Integer.parseInt(arguments[1]);
        List<String> faults = comparison.faults(new SplittableRandom(1), cars, 20);
        faults.forEach(System.out::println);
        System.out.printf("%d of %d trips differ.%n", faults.size(), 20 * cars);
    }

    /** Cars stand on a node, or a quarter of the way to the next. Riders wait in the middle between two. */
    List<String> faults(SplittableRandom random, int cars, int ridersEach) {
        List<String> faults = new ArrayList<>();
        for (int car = 0; car < cars; car++) {
            Step start = roads.get(random.nextInt(roads.size()));
            boolean onNode = random.nextBoolean() && !router.isBarred(start.from());
            double uTurn = metersPerCost == 1 ? 0 : 20 * metersPerCost;
            List<Map<Step, Double>> ways = onNode
                    ? List.of(router.drive(router.leaving(start.from()), 0, uTurn))
                    : List.of(router.drive(List.of(start), 0.25, uTurn), driveBack(start, uTurn));
            Node from = along(start, onNode ? 0 : 0.25);
            for (int rider = 0; rider < ridersEach; rider++) {
                Step stop = stops.get(random.nextInt(stops.size()));
                double lawful = ways.stream()
                        .flatMap(costs -> List.of(List.of(stop), backs(stop)).stream()
                                .flatMap(List::stream)
                                .map(last -> costs.getOrDefault(last, Double.POSITIVE_INFINITY)))
                        .filter(cost -> cost >= 0)
                        .reduce(Double.POSITIVE_INFINITY, Math::min);
                Node to = along(stop, 0.5);
                double found = metersPerCost * trips.cost(from.lon(), from.lat(), to.lon(), to.lat());
                if (Math.min(lawful, found) < 17_000 && Math.abs(found - lawful) > 2 + Math.min(lawful, found) / 1000) {
                    faults.add("from %s on way %d to %s on way %d: %.1f m, but %.1f by the tags"
                            .formatted(from, start.way().id(), to, stop.way().id(), found, lawful));
                }
            }
        }
        return faults;
    }

    private Map<Step, Double> driveBack(Step step, double uTurn) {
        return router.drive(backs(step), 0.75, uTurn);
    }

    private List<Step> backs(Step step) {
        return router.leaving(step.to()).stream().filter(step::undoes).toList();
    }

    private Node along(Step step, double share) {
        Node from = router.nodes.get(step.from());
        Node to = router.nodes.get(step.to());
        return new Node(
                from.lon() + share * (to.lon() - from.lon()), from.lat() + share * (to.lat() - from.lat()), Map.of());
    }
}
