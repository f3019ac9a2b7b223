package io.starling.bench;

import io.starling.bench.city.City;
import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Scenario;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Cities for tests: 20 s of warm-up, and then a minute. */
public final class Plans {
    private Plans() {}

    public static City city(long seed, Scenario scenario, double scale) {
        try {
            return City.build(
                    new Plan(seed, scenario, scale, 1, 20, 60, 3, new Plan.Crowd(10, Plan.Visit.LEAVES), null, 7));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
