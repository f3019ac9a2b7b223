package io.starling.bench.city;

import java.util.SplittableRandom;

/** Where each traveller truly is at any time. Objects and riders are travellers alike, named by a number. */
final class Traffic {
    private static final int PILES = 10;

    private final long seed;
    private final Roads roads;
    private final Route[] routes;
    private final int[] piles;

    Traffic(Plan plan, Roads roads, SplittableRandom random) {
        this.seed = random.nextLong();
        this.roads = roads;
        Hotspots hotspots = new Hotspots(roads, plan.scale(), random);
        routes = new Route[2 * (int) Math.max(1000, 32_000 * plan.scale())];
        for (int i = 0; i < routes.length; i += 2) {
            int start = roads.anyJunction(random);
            Driver driver = new Driver(roads, start, random);
            driver.cruise(start, 1500, 3000);
            routes[i] = driver.finish();
            routes[i + 1] = hotspots.route(random.nextDouble(), random);
        }
        piles = random.ints(plan.scenario() == Scenario.AWKWARD ? PILES : 0)
                .map(pile -> roads.anyJunction(new SplittableRandom(pile)))
                .toArray();
    }

    void place(long traveller, double time, Fix fix) {
        aim(traveller, time, fix);
        fix.locate();
    }

    Route routeOf(long traveller) {
        return routes[(int) (traveller % routes.length)];
    }

    /** Does all but {@link Fix#locate}, which has the cache misses. */
    void aim(long traveller, double time, Fix fix) {
        long character = Dice.roll(seed, traveller);
        long lot = Dice.roll(character, 0);
        fix.piled = piles.length > 0 && Dice.oneIn(lot, 100);
        if (fix.piled) {
            int pile = piles[(int) (Dice.unit(character, 0) * PILES)];
            fix.x = roads.x[pile];
            fix.y = roads.y[pile];
            fix.speed = 0;
            fix.heading = 0;
        } else {
            routeOf(traveller).aim(drive(character, time, fix), Dice.unit(lot, 3), fix);
        }
    }

    /**
     * Sets the speed, and returns the metres driven since time 0. A traveller repeats a trip of a few minutes: it stands
     * for 30% of it, and goes slowly for 55%, before and after going fast for 15%.
     */
    static double drive(long character, double time, Fix fix) {
        double slow = 3 + (int) (111 * Dice.unit(character, 0)) / 10.0;
        double fast = 20 + (int) (101 * Dice.unit(character, 1)) / 10.0;
        double tripSeconds = 120 + 240 * Dice.unit(character, 2);
        double trips = time / tripSeconds + Dice.unit(character, 3);
        long whole = (long) trips;
        double part = trips - whole;
        fix.speed = part >= 0.7 ? 0 : (part >= 0.275 && part < 0.425 ? fast : slow);
        double fastPart = Math.max(0, Math.min(part - 0.275, 0.15));
        double slowPart = Math.min(part, 0.7) - fastPart;
        return tripSeconds * ((whole * 0.55 + slowPart) * slow + (whole * 0.15 + fastPart) * fast);
    }
}
