package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.sim.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster whose status names a gap to its clocks is whole only if most voters' clocks do not contradict that. */
class ClockGapTest {
    private static final long SECOND_MICROS = 1_000_000;

    private final World world = new World(1);

    @ParameterizedTest(name = "jumps of {0} s and {1} s")
    @CsvSource({"40, 80", "-40, -80"})
    void twoVotersAllowAnyTimeBetweenTheirClocksAndNoOther(long first, long second) {
        Cluster cluster = afterJumps(first, second);
        assertThat(cluster.isWhole()).as("%s", cluster.status()).isTrue();

        world.node("n0").jumpClock(SECOND_MICROS * 10 * Long.signum(first));
        assertThat(cluster.isWhole()).as("the status from before a third jump").isFalse();
    }

    @ParameterizedTest(name = "the middle clock moves on by {0} s")
    @CsvSource({"2", "-2"})
    void threeVotersAllowOnlyTheTimeOfTheMiddleClock(long seconds) {
        Cluster cluster = afterJumps(40, 80, 120);
        assertThat(cluster.isWhole()).as("%s", cluster.status()).isTrue();

        world.node("n1").jumpClock(seconds * SECOND_MICROS);
        assertThat(cluster.isWhole()).as("the status from before that").isFalse();
    }

    private Cluster afterJumps(long... seconds) {
        var cluster = new Cluster(world, seconds.length);
        world.runFor(millis(10_000));
        for (int node = 0; node < seconds.length; node++) {
            world.node("n" + node).jumpClock(seconds[node] * SECOND_MICROS);
        }
        world.runFor(millis(10_000));
        cluster.askStatus();
        world.runFor(millis(100));
        assertThat(cluster.status().getProblemsList()).anyMatch(problem -> problem.startsWith("Snapshot time"));
        return cluster;
    }
}
