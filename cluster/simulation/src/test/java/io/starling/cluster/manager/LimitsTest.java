package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Outcome;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.sim.SimNode;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Faults that the cluster does not outlive. Each is set up apart, so that only its last assertion may fail. */
class LimitsTest {
    /** Any other cluster of one does not grow. */
    @Nested
    class ASoleSurvivorWhoseClusterHasGrown {
        private final TestCluster cluster = new TestCluster(1);
        private final SimNode founder = cluster.world.node(name(0));
        private final Runnable rollBack = founder.backUp();

        @BeforeEach
        void growAndCutOff() {
            IntStream.of(1, 2).forEach(cluster::start);
            cluster.await(s -> s.getNodesCount() == 3 && s.getProblemsCount() == 0);
            founder.crash();
            cluster.world.network().isolate(List.of(name(0)));
        }

        @Test
        void refusesWhenItsFolderIsRolledBack() {
            rollBack.run();

            assertThat(startAndWrite()).containsOnly(Outcome.REFUSED);
        }

        @Test
        void doesNotStartWhenItHasLostItsNotesToo() {
            rollBack.run();
            founder.notes.lose();

            assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("has no note");
        }

        @Test
        void servesAloneWhenItsWholeMachineIsRolledBack() {
            rollBack.run();
            cluster.rollNotesBack(0);

            assertThat(startAndWrite()).containsOnly(Outcome.APPLIED);
        }

        @Test
        void refusesWhenItHasLostEverything() {
            founder.notes.lose();
            founder.wipe();

            assertThat(startAndWrite()).containsOnly(Outcome.REFUSED);
        }

        private List<Outcome> startAndWrite() {
            cluster.start(0);
            cluster.world.runFor(millis(5_000));
            return cluster.place(10, 10);
        }
    }

    @Nested
    class SeedsWithTheFoldersAndNotesOfAnEarlierTrial {
        private final TestCluster cluster = new SecondHistoryTest.TrialComesBack().cluster;
        private final List<String> seeds = List.of(name(0), name(1), name(2));

        @BeforeEach
        void rollNotesBack() {
            IntStream.range(0, 3).forEach(cluster::rollNotesBack);
            cluster.world.expectStops(
                    stop -> String.valueOf(stop.cause().getMessage()).contains("Two clusters"));
        }

        @Test
        void doNotServe() {
            assertThat(startAndWrite()).doesNotContain(Outcome.APPLIED);
        }

        @Test
        void serveThatTrialWhileTheyAreCutOff() {
            cluster.world.network().isolate(seeds);

            assertThat(startAndWrite()).containsOnly(Outcome.APPLIED);
        }

        private List<Outcome> startAndWrite() {
            IntStream.range(0, 3).forEach(cluster::start);
            cluster.world.runFor(millis(10_000));
            return cluster.world.node(name(0)).up() ? cluster.place(10, 10) : List.of();
        }
    }

    @Nested
    class HalfOfTheNodesWithMostVotesAndACopyOfEachShard {
        private final TestCluster cluster = new TestCluster(3);

        @BeforeEach
        void loseTheOtherHalf() {
            for (int node = 3; node < 6; node++) {
                cluster.roles.put(
                        node, EnumSet.complementOf(EnumSet.of(NodeSettings.Role.VOTER, NodeSettings.Role.LEDGER)));
                cluster.start(node);
            }
            cluster.await(s -> s.getNodesCount() == 6 && s.getProblemsCount() == 0);
            IntStream.range(3, 6).forEach(node -> cluster.world.node(name(node)).powerLoss());
            cluster.world.runFor(millis(20_000));
        }

        @Test
        void refuseUntilAnotherIsBack() {
            assertThat(cluster.place(10, 10)).containsOnly(Outcome.REFUSED);

            cluster.start(3);
            cluster.world.runFor(millis(5_000));

            assertThat(cluster.place(10, 10)).containsOnly(Outcome.APPLIED);
        }
    }
}
