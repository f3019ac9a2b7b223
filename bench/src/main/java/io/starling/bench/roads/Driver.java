package io.starling.bench.roads;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.SplittableRandom;

/** Lays one route. At each junction it prefers large roads that lead towards its goal, so it seldom needs a search. */
public final class Driver {
    private static final double ARRIVED_METERS = 80;

    private final Roads roads;
    private final SplittableRandom random;
    private final FloatArrayList corners = new FloatArrayList();
    private int junction;
    private int cameFrom = -1;
    private double meters;

    public Driver(Roads roads, int start, SplittableRandom random) {
        this.roads = roads;
        this.random = random;
        junction = start;
        startHere();
    }

    /** Forgets the way so far. */
    public void startHere() {
        meters = 0;
        corners.clear();
        addCorner();
    }

    double meters() {
        return meters;
    }

    /** Drives to a place that is drawn from a normal distribution around a junction. */
    public void driveNear(int center, double spreadMeters) {
        driveTo(
                mirror(roads.x[center] + spreadMeters * bell(), roads.halfWidth),
                mirror(roads.y[center] + spreadMeters * bell(), roads.halfHeight));
    }

    /** Drives from place to place around a junction, for at least so far. On one-way streets it ends where it began. */
    public void cruise(int center, double spreadMeters, double leastMeters) {
        int start = junction;
        double until = meters + leastMeters;
        while (meters < until) {
            driveNear(center, spreadMeters);
        }
        if (roads.directed) {
            returnTo(start);
        }
    }

    /** Searches on from the junction that is nearest to the goal, until it has a way. */
    private void returnTo(int goal) {
        var before = new Int2IntOpenHashMap();
        var open = new IntHeapPriorityQueue(
                IntComparator.comparingDouble((int each) -> roads.meters(each, roads.x[goal], roads.y[goal])));
        before.put(junction, junction);
        for (int at = junction; at != goal; at = open.dequeueInt()) {
            for (int exit = roads.firstExit[at]; exit < roads.firstExit[at + 1]; exit++) {
                if (!before.containsKey(roads.exitTo[exit])) {
                    before.put(roads.exitTo[exit], at);
                    open.enqueue(roads.exitTo[exit]);
                }
            }
        }
        var way = new IntArrayList();
        for (int at = goal; at != junction; at = before.get(at)) {
            way.add(at);
        }
        while (!way.isEmpty()) {
            driveOn(way.popInt());
        }
    }

    /** Takes at least one road, and gives up after a detour as long as the way. */
    void driveTo(double x, double y) {
        double giveUpAt = meters + 2 * roads.meters(junction, x, y);
        do {
            driveOn(chooseExit(x, y));
        } while (meters < giveUpAt && roads.meters(junction, x, y) > ARRIVED_METERS);
    }

    /** The arguments are those of {@link Route#Route}. */
    Route finish(double leaveMeters, double arriveMeters) {
        return new Route(roads.town, corners.toFloatArray(), roads.directed, leaveMeters, arriveMeters);
    }

    public Route finish() {
        return finish(Route.STAYS, Route.STAYS);
    }

    private void driveOn(int next) {
        double east = roads.x[next] - roads.x[junction];
        double north = roads.y[next] - roads.y[junction];
        corners.set(corners.size() - 1, Math.floorMod(Math.round(Math.toDegrees(StrictMath.atan2(east, north))), 360));
        meters += roads.meters(junction, roads.x[next], roads.y[next]);
        cameFrom = junction;
        junction = next;
        addCorner();
    }

    private void addCorner() {
        corners.add((float) meters);
        corners.add(roads.x[junction]);
        corners.add(roads.y[junction]);
        corners.add(0);
    }

    private int chooseExit(double x, double y) {
        double remaining = roads.meters(junction, x, y);
        int chosen = cameFrom; // Only a dead end makes a driver turn round.
        double total = 0;
        for (int exit = roads.firstExit[junction]; exit < roads.firstExit[junction + 1]; exit++) {
            int to = roads.exitTo[exit];
            if (to == cameFrom) {
                continue;
            }
            double length = Math.max(0.01, roads.meters(junction, roads.x[to], roads.y[to]));
            double gain = 1.1 + (remaining - roads.meters(to, x, y)) / length;
            double weight = roads.exitKind[exit].appeal * gain * gain * gain * gain * gain * gain;
            total += weight;
            if (random.nextDouble() * total < weight) {
                chosen = to;
            }
        }
        return chosen;
    }

    /** Nearly normal, and unlike {@code nextGaussian} the same on every JDK. */
    private double bell() {
        return 2 * (random.nextDouble() + random.nextDouble() + random.nextDouble() - 1.5);
    }

    /** Reflects a coordinate at the city's edges, so that traffic does not gather there. */
    private static double mirror(double value, double half) {
        return Math.abs(Route.shuttle(Math.abs(value + half), 2 * half)) - half;
    }
}
