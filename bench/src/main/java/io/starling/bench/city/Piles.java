package io.starling.bench.city;

import io.starling.bench.plan.Traits;
import io.starling.bench.roads.Atlas;
import io.starling.bench.roads.Driver;
import io.starling.bench.roads.Position;
import io.starling.bench.roads.Roads;
import io.starling.bench.roads.Route;
import io.starling.bench.roads.Spot;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/** Objects that stand on one coordinate. Those of a depot drive out together now and then, and come back. */
final class Piles {
    private static final int WAYS_OUT = 8;
    private static final double CYCLE_SECONDS = 100;
    private static final double AWAY_SECONDS = 25;
    private static final double FARTHEST_METERS = 200;

    private final Traits.Piles traits;
    private final long seed;
    private final Spot[] spots;
    private final Route[] waysOut;

    Piles(Traits.Piles traits, Atlas atlas, IntSupplier anyTown, SplittableRandom random) {
        this.traits = traits;
        seed = random.nextLong();
        spots = new Spot[traits.count()];
        waysOut = new Route[WAYS_OUT * spots.length];
        for (int pile = 0; pile < spots.length; pile++) {
            Roads roads = atlas.roads(anyTown.getAsInt());
            int junction = roads.anyJunction(random);
            spots[pile] = roads.spotAt(junction, 0);
            for (int way = 0; way < WAYS_OUT; way++) {
                Driver driver = new Driver(roads, junction, random);
                driver.cruise(junction, 300, FARTHEST_METERS);
                waysOut[pile * WAYS_OUT + way] = driver.finish();
            }
        }
    }

    boolean holds(long lot) {
        return Dice.unit(lot, 0) < traits.share();
    }

    /** Puts one of the piles' objects in its place. */
    void aim(long character, double time, Fix fix) {
        double lot = Dice.unit(character, 0);
        fix.pile = (int) ((traits.depots() ? lot * lot : lot) * spots.length);
        double sinceLeaving = (time + CYCLE_SECONDS * Dice.unit(Dice.roll(seed, fix.pile), 0)) % CYCLE_SECONDS;
        fix.exact = !traits.depots() || sinceLeaving >= AWAY_SECONDS;
        if (fix.exact) {
            fix.moveTo(spots[fix.pile]);
            fix.speed = 0;
            fix.heading = 0;
        } else {
            fix.speed = 3 + (int) (12 * Dice.unit(character, 1));
            waysOut[fix.pile * WAYS_OUT + (int) (WAYS_OUT * Dice.unit(character, 2))].aimAt(
                    fix.speed * Math.min(sinceLeaving, AWAY_SECONDS - sinceLeaving),
                    sinceLeaving < AWAY_SECONDS / 2,
                    fix);
        }
    }

    /** Goes to one of the piles, each as likely as the next. */
    void visit(long character, Position position) {
        position.moveTo(spots[(int) (Dice.unit(character, 0) * spots.length)]);
    }
}
