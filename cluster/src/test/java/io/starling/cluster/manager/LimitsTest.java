package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.sim.SimNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that the cluster does not outlive. Each is set up apart, so that only its last assertion may fail. */
class LimitsTest {
    @Nested
    class AFounderWhoseClusterHasGrown {
        private final TestCluster cluster = new TestCluster(1);
        private final SimNode founder = cluster.world.node(name(0));
        private final Runnable rollBack = founder.backUp();

        @BeforeEach
        void growAndCutOff() {
            IntStream.of(1, 2).forEach(cluster::start);
            cluster.await(s -> s.getNodesCount() == 3 && s.getProblemsCount() == 0);
            founder.crash();
            founder.notes.lose();
            cluster.world.network().isolate(List.of(name(0)));
        }

        @Test
        @ExpectedToFail(
                value = "limit-1: a founder that is rolled back with its notes leads alone while it is cut off",
                withExceptions = AssertionError.class)
        void refusesWhenItIsRolledBackWhole() {
            rollBack.run();

            assertThat(startAndWrite()).containsOnly(Outcome.REFUSED);
        }

        @Test
        void refusesWhenItHasLostEverything() {
            founder.wipe();

            assertThat(startAndWrite()).containsOnly(Outcome.REFUSED);
        }

        private List<Outcome> startAndWrite() {
            cluster.start(0);
            cluster.world.runFor(millis(5_000));
            return cluster.place(10, 10);
        }
    }
}
