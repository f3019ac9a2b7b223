package io.starling.bench.city;

import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Traits;
import io.starling.bench.roads.Atlas;
import io.starling.bench.roads.Driver;
import io.starling.bench.roads.Hotspots;
import io.starling.bench.roads.Roads;
import io.starling.bench.roads.Route;
import io.starling.bench.roads.Spot;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Where each traveller truly is at any time. Objects and riders are travellers alike, named by a number. */
final class Traffic {
    final Piles piles;
    private final long seed;

    /** Town by town. */
    private final Route[] routes;

    private final Spot busiestDistrict;

    /** The routes that start there. */
    private final int[] districtRoutes;

    Traffic(Plan plan, Traits traits, Atlas atlas, SplittableRandom random) {
        this.seed = random.nextLong();
        List<Hotspots> hotspots = atlas.towns().stream()
                .map(town -> new Hotspots(town.roads(), plan.scale() * town.share(), random))
                .toList();
        busiestDistrict = hotspots.get(0).busiestDistrict();
        List<Route> laid = new ArrayList<>();
        double pairs = Math.max(1000, 32_000 * plan.scale());
        for (int index = 0; index < hotspots.size(); index++) {
            Atlas.Town town = atlas.towns().get(index);
            for (int pair = 0; pair < (int) Math.max(1, pairs * town.share()); pair++) {
                laid.add(anyRoute(town.roads(), random));
                laid.add(
                        town.hasHotspots()
                                ? hotspots.get(index).route(random.nextDouble(), random)
                                : anyRoute(town.roads(), random));
            }
        }
        routes = laid.toArray(Route[]::new);
        districtRoutes = IntStream.range(0, routes.length)
                .filter(route -> busiestDistrict.holds(startOf(route)))
                .toArray();
        piles = new Piles(traits.piles, atlas, () -> startOf(random.nextInt(routes.length)).town, random);
    }

    private static Route anyRoute(Roads roads, SplittableRandom random) {
        int start = roads.anyJunction(random);
        Driver driver = new Driver(roads, start, random);
        driver.cruise(start, 1500, 3000);
        return driver.finish();
    }

    private Fix startOf(int route) {
        Fix start = new Fix();
        routes[route].aimAt(0, true, start);
        start.locate();
        return start;
    }

    Spot busiestDistrict() {
        return busiestDistrict;
    }

    /** Returns a traveller like this one, whose route starts in the busiest district. */
    long inBusiestDistrict(long traveller) {
        return districtRoutes.length == 0
                ? traveller
                : (traveller >>> 24) * routes.length + districtRoutes[(int) (traveller % districtRoutes.length)];
    }

    /** Puts a traveller on its route, whether or not an object of that number stands in a pile. */
    void place(long traveller, double time, Fix fix) {
        long character = Dice.roll(seed, traveller);
        routeOf(traveller).aim(drive(character, time, fix), Dice.unit(Dice.roll(character, 0), 3), fix);
        fix.locate();
    }

    Route routeOf(long traveller) {
        return routes[(int) (traveller % routes.length)];
    }

    /** From 0 to 1. Travellers whose ranks are close are mostly in one town. */
    double rankOfRoute(long traveller) {
        return (double) (traveller % routes.length) / routes.length;
    }

    /** Does all but {@link Fix#locate}, which has the cache misses. */
    void aimObject(long traveller, double time, Fix fix) {
        long character = Dice.roll(seed, traveller);
        long lot = Dice.roll(character, 0);
        if (piles.holds(lot)) {
            piles.aim(character, time, fix);
        } else {
            fix.pile = -1;
            fix.exact = false;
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
