package io.starling.bench.city;

import io.starling.bench.geometry.Bounds;
import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Scenario;
import io.starling.bench.plan.Scenarios;
import io.starling.bench.plan.Traits;
import io.starling.bench.roads.Atlas;
import io.starling.bench.roads.CityMaps;
import java.io.IOException;
import java.util.SplittableRandom;

/**
 * A plan, worked out.
 *
 * @param bounds holds every report, stray fixes included
 */
public record City(
        Plan plan,
        Traits traits,
        Fleet fleet,
        Questions questions,
        Seats seats,
        Stadium stadium,
        Bounds bounds,
        CityMaps maps) {

    /** Takes a few seconds at the full size. */
    public static City build(Plan plan) throws IOException {
        Traits traits = Scenarios.traitsOf(plan);
        SplittableRandom random = new SplittableRandom(plan.seed());
        Atlas atlas = new Atlas(plan, traits.land, traits.byRoad, random);
        Traffic traffic = new Traffic(plan, traits, atlas, random.split());
        Stadium stadium = new Stadium(traits.crowd, atlas.roads(0), random.split());
        Fleet fleet = new Fleet(plan, traits, random.nextLong(), atlas, traffic, stadium);
        Questions questions = new Questions(plan, traits, random.nextLong(), atlas, fleet, traffic, stadium);
        if (plan.scenario() == Scenario.MIXED) {
            new Budget(plan, fleet, questions).fit(traits.standing);
        }
        Seats seats = new Seats(plan, traits, questions, stadium);
        return new City(
                plan,
                traits,
                fleet,
                questions,
                seats,
                stadium,
                atlas.bounds(Fleet.LONGEST_JUMP_METERS + 500),
                new CityMaps(atlas.roads(0)));
    }
}
