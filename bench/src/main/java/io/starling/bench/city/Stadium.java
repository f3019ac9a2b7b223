package io.starling.bench.city;

import io.starling.bench.plan.Traits.Gathering;
import io.starling.bench.roads.Driver;
import io.starling.bench.roads.Roads;
import io.starling.bench.roads.Route;
import io.starling.bench.roads.Spot;
import java.util.Arrays;
import java.util.SplittableRandom;

/** A crowd that waits around the city, converges on a few hundred metres or a few gates, and may go home again. */
public final class Stadium {
    private static final double GROUNDS_METERS = 400;
    private static final double GROUNDS_SPREAD_METERS = 100;
    private static final double MILLING_METERS = 150;
    private static final double GATES_FROM_CENTER_METERS = 120;

    private final long seed;
    private final double travelSeconds;
    private final double lon;
    private final double lat;
    private final Spot grounds;
    private final Spot[] gates;

    /** Each leads from the grounds outwards. */
    private final Route[] routes;

    /** When the crowd sets out: to the stadium and home, in turn. */
    private volatile double[] departures;

    Stadium(Gathering crowd, Roads roads, SplittableRandom random) {
        seed = random.nextLong();
        travelSeconds = crowd.travelSeconds();
        int center = roads.innerJunction(random);
        grounds = roads.spotAt(center, GROUNDS_METERS);
        lon = roads.projection.lon(grounds.x());
        lat = roads.projection.lat(grounds.y());
        routes = new Route[crowd.objects() > 0 ? 4000 : 0];
        for (int i = 0; i < routes.length; i++) {
            Driver driver = new Driver(roads, center, random);
            driver.driveNear(center, GROUNDS_SPREAD_METERS);
            driver.startHere();
            driver.cruise(center, GROUNDS_SPREAD_METERS, MILLING_METERS);
            driver.cruise(center, 2500, 1000);
            routes[i] = driver.finish();
        }
        gates = new Spot[crowd.gates()];
        Arrays.setAll(gates, gate -> {
            double angle = 2 * Math.PI * gate / gates.length;
            return new Spot(
                    grounds.town(),
                    grounds.x() + GATES_FROM_CENTER_METERS * StrictMath.cos(angle),
                    grounds.y() + GATES_FROM_CENTER_METERS * StrictMath.sin(angle),
                    crowd.gateMeters());
        });
        departures =
                crowd.departures().stream().mapToDouble(Double::doubleValue).toArray();
    }

    Spot grounds() {
        return grounds;
    }

    /** The point that many riders share. */
    Spot mainGate() {
        return gates.length == 0 ? grounds : gates[0];
    }

    public double lon() {
        return lon;
    }

    public double lat() {
        return lat;
    }

    /**
     * Calls the crowd, or sends it home if it was called last. No report may have been derived for that time or later.
     *
     * @return whether it now heads for the stadium
     */
    public synchronized boolean turn(double time) {
        double[] more = Arrays.copyOf(departures, departures.length + 1);
        more[more.length - 1] = time;
        departures = more;
        return more.length % 2 == 1;
    }

    /** Whether the crowd travels so fast at this time that riders must move their queries more often than usual. */
    boolean isHurrying(double time) {
        return travelSeconds < 60
                && Arrays.stream(departures).anyMatch(at -> time > at && time < at + travelSeconds + 2);
    }

    void place(long visitor, double time, Fix fix) {
        long character = Dice.roll(seed, visitor);
        double ownSeconds = travelSeconds / 2;
        double delay = ownSeconds * Dice.unit(Dice.roll(character, 0), 0);
        double arrived = 0;
        int direction = 1;
        int travelling = 0;
        for (double departure : departures) {
            double done = (time - departure - delay) / ownSeconds;
            arrived += direction * Math.max(0, Math.min(1, done));
            travelling += done > 0 && done < 1 ? direction : 0;
            direction = -direction;
        }
        fix.pile = -1;
        fix.exact = false;
        if (gates.length > 0 && arrived >= 1) {
            standAtGate(character, fix);
            return;
        }
        Route route = routes[(int) (visitor % routes.length)];
        double way = route.meters() - MILLING_METERS;
        double milling = Route.shuttle(Traffic.drive(character, time, fix), MILLING_METERS);
        route.aimAt(
                Math.max(0, 1 - arrived) * way + Math.abs(milling),
                travelling == 0 ? milling >= 0 : travelling < 0,
                fix);
        fix.locate();
        if (travelling != 0) {
            fix.speed = Math.min(Fleet.TOP_SPEED, Math.rint(way / ownSeconds));
        }
    }

    private void standAtGate(long character, Fix fix) {
        Spot gate = gates[(int) (Dice.unit(character, 0) * gates.length)];
        fix.moveTo(gate);
        fix.x += gate.radiusMeters() * (2 * Dice.unit(character, 1) - 1);
        fix.y += gate.radiusMeters() * (2 * Dice.unit(character, 2) - 1);
        fix.speed = 0;
        fix.heading = 0;
        fix.exact = gate.radiusMeters() == 0;
    }
}
