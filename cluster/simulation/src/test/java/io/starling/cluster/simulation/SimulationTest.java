package io.starling.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    static LongStream seeds() {
        // The last three once failed. Seeds drift as the code changes, so they are a weak guard.
        return LongStream.concat(LongStream.range(0, 40), LongStream.of(921100, 3028482, 4067321));
    }

    static LongStream seedsWithFields() {
        return LongStream.range(0, 12).map(seed -> Simulation.SEEDS_WITHOUT_FIELDS + seed);
    }

    static LongStream seedsAskingFurther() {
        return LongStream.range(0, 8).map(seed -> Simulation.FIRST_SEED_ASKING_FURTHER + seed);
    }

    static LongStream seedsByRoad() {
        return LongStream.range(0, 6).map(seed -> Simulation.FIRST_SEED_BY_ROAD + seed);
    }

    static LongStream seedsWithMirrors() {
        return LongStream.concat(LongStream.range(0, 12), seedsWithFields().limit(8))
                .map(seed -> Simulation.FIRST_SEED_WITH_MIRRORS + seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource({"seeds", "seedsWithFields", "seedsAskingFurther", "seedsByRoad", "seedsWithMirrors"})
    void keepsEveryPromise(long seed) {
        Simulation.Summary summary = new Simulation(seed).run();
        assertThat(summary.writes()).isPositive();
        assertThat(summary.answers()).isPositive();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
    void keepsEveryPromiseThroughAnUpgrade(long seed) {
        assertThat(Simulation.upgrading(seed).run().answers()).isPositive();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {0, 1, 2, 3})
    void repairEndsThoughOutagesOverlapAndANodeFlaps(long seed) {
        assertThat(Simulation.repairing(seed).run().answers()).isPositive();
    }

    static LongStream seedsOfOtherHabits() {
        return seeds().filter(seed -> seed % Habit.values().length != 0);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seedsOfOtherHabits")
    void keepsEveryPromiseThoughSendersNeverRetryOrNeverFailOver(long seed) {
        assertThat(new Simulation(seed).withAnyHabit().run().answers()).isPositive();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {2, 4, 10, 12, 20})
    void someResultsStayFreshBesideLateWrites(long seed) {
        assertThat(new Simulation(seed).withOnlyLateWrites().run().resultsPastLateWrites())
                .isPositive();
    }

    /** A cluster with fewer than three boxes opens no mirror, and seeds drift, so no single one is relied on. */
    @Test
    void inSomeSeedsQueriesChangeBetweenMirrorsAndParts() {
        assertThat(seedsWithMirrors()
                        .mapToObj(seed -> new Simulation(seed).run())
                        .filter(summary -> summary.placingsInMirrors() > 0 && summary.changeovers() > 0)
                        .limit(4)
                        .count())
                .isEqualTo(4);
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 40; seed < 44; seed++) {
            assertThat(new Simulation(seed).run()).isEqualTo(new Simulation(seed).run());
        }
    }
}
