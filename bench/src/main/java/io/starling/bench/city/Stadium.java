package io.starling.bench.city;

import java.util.Arrays;
import java.util.SplittableRandom;

/** A crowd that waits around the city, converges on a few hundred metres, and may go home again. */
public final class Stadium {
    private static final double GROUNDS_SPREAD_METERS = 100;
    private static final double MILLING_METERS = 150;

    private final long seed;
    private final double travelSeconds;
    private final double lon;
    private final double lat;

    /** Each leads from the grounds outwards. */
    private final Route[] routes;

    /** When the crowd sets out: to the stadium and home, in turn. */
    private volatile double[] departures;

    Stadium(Plan plan, Roads roads, SplittableRandom random) {
        seed = random.nextLong();
        travelSeconds = plan.crowd().travelSeconds();
        int center = roads.innerJunction(random);
        lon = roads.projection.lon(roads.x[center]);
        lat = roads.projection.lat(roads.y[center]);
        routes = new Route[plan.scenario() == Scenario.STADIUM ? 4000 : 0];
        for (int i = 0; i < routes.length; i++) {
            Driver driver = new Driver(roads, center, random);
            driver.driveNear(center, GROUNDS_SPREAD_METERS);
            driver.startHere();
            driver.cruise(center, GROUNDS_SPREAD_METERS, MILLING_METERS);
            driver.cruise(center, 2500, 1000);
            routes[i] = driver.finish();
        }
        departures = switch (plan.crowd().visit()) {
            case STAYS -> new double[] {plan.warmupSeconds()};
            case LEAVES -> new double[] {plan.warmupSeconds(), plan.warmupSeconds() + plan.seconds() / 2.0};
            case ON_CALL -> new double[0];
        };
    }

    /** Returns how many of a crowd of the full size take part. Only very small cities get fewer. */
    static int crowd(Plan plan, int fullSize) {
        return plan.scenario() == Scenario.STADIUM ? (int) Math.round(fullSize * Math.min(1, plan.scale() / 0.05)) : 0;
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
}
