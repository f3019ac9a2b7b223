package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.env.NodeSettings.Role;
import io.starling.cluster.sim.SimNode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** On two machines a write is acknowledged only once both have it. */
class TwoMachinesTest {
    private static final int STALL_MS = 20_000;

    enum Fault {
        CUT_OFF,
        STALLED_DISK,
        LONG_REPLAY;

        void strike(TestCluster cluster, int node) {
            SimNode victim = cluster.world.node(TestCluster.name(node));
            if (this == CUT_OFF) {
                cluster.world.network().isolate(List.of(TestCluster.name(node)));
            } else {
                victim.laneDelay(millis(STALL_MS), millis(STALL_MS));
            }
            if (this == LONG_REPLAY) {
                victim.crash();
                cluster.start(node);
            }
            cluster.world.runFor(millis(2_000));
        }
    }

    /** Three nodes, of which the last is alone on the second machine, so that every commit needs it. */
    @Nested
    class WithNoSpareNode {
        private final TestCluster cluster = new TestCluster(1, node -> node < 2 ? "first" : name(node), node -> "");
        private final SimNode lone = cluster.world.node(name(2));

        WithNoSpareNode() {
            IntStream.of(1, 2).forEach(cluster::start);
            cluster.world.runFor(millis(8_000));
            cluster.place(500, 10);
        }

        @Test
        void aDiskThatIsMerelySlowIsWaitedFor() {
            lone.laneDelay(millis(200), millis(200));
            cluster.world.runFor(millis(3_000));
            long before = cluster.world.nanos();

            assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);

            assertThat(cluster.world.nanos() - before).isGreaterThan(millis(200));
        }

        @Test
        void writesGoOnWhileTheLoneNodeIsRefilledOverASlowLink() {
            assertThat(cluster.place(400_000, 10)).containsOnly(Outcome.APPLIED);
            cluster.world.runFor(millis(3_000));
            lone.wipe();
            cluster.world.network().capacity(name(2), 5);
            cluster.start(2);
            cluster.world.runFor(millis(3_000));

            for (int round = 0; round < 20; round++) {
                long before = cluster.world.nanos();
                assertThat(cluster.place(100, 10)).containsOnly(Outcome.APPLIED);
                assertThat(cluster.world.nanos() - before).isLessThan(millis(500));
                cluster.world.runFor(millis(100));
            }

            assertThat(cluster.status(0).orElseThrow().getShardsList()).anyMatch(shard -> shard.getCopies() < 3);
        }

        @ParameterizedTest
        @EnumSource
        void oneMachineAcknowledgesNothing(Fault fault) {
            fault.strike(cluster, 2);

            assertThat(cluster.place(10, 10)).doesNotContain(Outcome.APPLIED);
        }

        @Test
        void theStatusSaysThatWritesWaitForAStalledDisk() {
            checkThatTheStatusSaysThatWritesWait(Fault.STALLED_DISK);
        }

        @Test
        void theStatusSaysThatWritesWaitForALongReplay() {
            checkThatTheStatusSaysThatWritesWait(Fault.LONG_REPLAY);
        }

        private void checkThatTheStatusSaysThatWritesWait(Fault fault) {
            fault.strike(cluster, 2);
            cluster.world.runFor(millis(3_000));

            assertThat(cluster.await(s -> true).getProblemsList())
                    .anyMatch(problem -> problem.startsWith("Writes wait"));
        }

        @ParameterizedTest
        @EnumSource(names = {"STALLED_DISK", "LONG_REPLAY"})
        void writesResumeOnceTheDiskGoesOn(Fault fault) {
            long goesOnNanos = cluster.world.nanos() + millis(STALL_MS);
            fault.strike(cluster, 2);
            lone.laneDelay(millis(1), millis(1)); // Only the work that has begun takes long.
            assertThat(cluster.place(500, 10)).doesNotContain(Outcome.APPLIED);
            cluster.world.runFor(goesOnNanos - cluster.world.nanos());

            assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);

            assertThat(cluster.world.nanos() - goesOnNanos).isLessThan(millis(1_000));
            cluster.await(TwoMachinesTest::isWell);
        }

        @Test
        void aStalledDiskIsNamedUntilItGoesOn() {
            Fault.STALLED_DISK.strike(cluster, 2);
            cluster.await(s -> s.getProblemsList().stream().anyMatch(problem -> problem.startsWith("The disk of n2")));

            lone.laneDelay(millis(1), millis(1));

            cluster.await(TwoMachinesTest::isWell);
            assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
        }

        @Test
        void writesWaitWhileItsOnlyNodeKeepsRestartingAndGoOnOnceItLasts() {
            for (int life = 0; life < 6; life++) {
                Fault.LONG_REPLAY.strike(cluster, 2);
                assertThat(cluster.place(500, 10)).doesNotContain(Outcome.APPLIED);
            }

            lone.laneDelay(millis(1), millis(1));
            lone.crash();
            cluster.start(2);

            cluster.await(s -> s.getNodesCount() == 3 && isWell(s));
            assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
        }

        @Test
        void writesGoOnOnlyOnceTheSecondMachineIsRetired() {
            Fault.CUT_OFF.strike(cluster, 2);
            assertThat(cluster.await(s -> true).getProblemsList())
                    .anyMatch(problem -> problem.startsWith("Writes wait"));

            cluster.world.runFor(millis(7_000));
            assertThat(cluster.place(500, 10)).doesNotContain(Outcome.APPLIED);
            // By then the loss is forgotten, and the cutter keeps no more steps.
            cluster.world.runFor(millis(610_000));
            assertThat(cluster.place(500, 10)).doesNotContain(Outcome.APPLIED);
            assertThat(cluster.await(s -> true).getProblemsList())
                    .anyMatch(problem -> problem.startsWith("Writes wait"))
                    .anyMatch(problem -> problem.contains("starling drain n2"));

            cluster.drain(2);
            cluster.world.runFor(millis(1_000));

            assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
        }

        @Test
        void resultsAreFreshWithinASecondOnceWritesGoOn() {
            var stale = new AtomicBoolean();
            cluster.world.network().tap((from, to, message) -> {
                if (message.hasCut() && to.node().equals(name(0))) {
                    stale.set(message.getCut().getClear().getOverdue());
                }
                return message;
            });
            cluster.world.network().isolate(List.of(name(2)));
            // The gateway gives up its log 3 s and 6 s after the first write, so the second time is before the removal.
            cluster.world.runFor(millis(1_000));
            Preconditions.checkState(IntStream.range(0, 145).noneMatch(attempt -> isAppliedAtOnce()));
            cluster.drain(2);
            Preconditions.checkState(IntStream.range(0, 55).anyMatch(attempt -> isAppliedAtOnce()));

            for (int ms = 0; ms < 1_000; ms += 50) {
                Preconditions.checkState(isAppliedAtOnce());
            }

            assertThat(stale).isFalse();
        }

        private boolean isAppliedAtOnce() {
            List<WriteReply> replies = cluster.send(name(0), 1, 10);
            cluster.world.runFor(millis(50));
            return replies.stream().anyMatch(reply -> reply.getOutcomes(0) == Outcome.APPLIED);
        }

        @Test
        void theImagesOfAnEmptiedNodeAreWaitedForOnceNoMoreStepsAreKept() {
            lone.wipe();

            commitsForAWhileAndThenWaitsForTheNewcomersImages(2);
        }

        @Test
        void soAreThoseOfOneThatReplacesALostNode() {
            lone.crash();
            cluster.world.runFor(millis(10_000));

            commitsForAWhileAndThenWaitsForTheNewcomersImages(3);
        }

        @Test
        void aBrokenLinkFromAGatewayIsGoneRoundAndBothMachinesAreStillNeeded() {
            cluster.world.network().cut(name(0), name(2));
            cluster.world.network().cut(name(2), name(0));
            for (long end = cluster.world.nanos() + millis(12_000);
                    cluster.world.nanos() < end;
                    cluster.world.runFor(millis(100))) {
                cluster.place(10, 10);
            }
            assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);

            cluster.world
                    .network()
                    .tap((from, to, message) ->
                            to.node().equals(name(2)) && message.getLedger().hasBatches() ? null : message);

            assertThat(cluster.place(500, 10)).doesNotContain(Outcome.APPLIED);
        }

        private void commitsForAWhileAndThenWaitsForTheNewcomersImages(int node) {
            withholdImages(cluster);
            cluster.start(node);
            cluster.world.runFor(millis(2_000));

            // More steps than the cutter keeps for a shard that stores none.
            long applied = IntStream.range(0, 3_500)
                    .takeWhile(step -> cluster.place(1, 10).contains(Outcome.APPLIED))
                    .count();
            assertThat(applied).isBetween(2_500L, 3_000L);

            cluster.world.network().tap((from, to, message) -> message);
            cluster.await(TwoMachinesTest::isWell);
            cluster.world.runFor(millis(1_000));
            assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
        }
    }

    /** The first machine has three nodes and most votes, so the cluster can outlive the second. */
    @Nested
    class WithASpareNode {
        private final TestCluster cluster = new TestCluster(3, node -> node < 3 ? "first" : "second", node -> "");
        private final int victim;

        WithASpareNode() {
            cluster.roles.put(4, Set.of(Role.LEDGER, Role.REGIONS));
            IntStream.of(3, 4).forEach(cluster::start);
            cluster.world.runFor(millis(20_000));
            cluster.place(500, 10);
            ClusterStatus status = cluster.await(TwoMachinesTest::isWell);
            victim = IntStream.of(1, 2)
                    .filter(node -> status.getShardsList().stream()
                            .anyMatch(shard ->
                                    shard.getReplicasList().containsAll(List.of(name(node), name(3), name(4)))))
                    .findFirst()
                    .orElseThrow();
        }

        @Test
        void resultsAreStaleForUnderASecondUntilItStandsIn() {
            long[] staleNanos = {0, 0};
            cluster.world.network().tap((from, to, message) -> {
                if (message.getCut().getClear().getOverdue() && to.node().equals(name(0))) {
                    staleNanos[0] = staleNanos[0] == 0 ? cluster.world.nanos() : staleNanos[0];
                    staleNanos[1] = cluster.world.nanos();
                }
                return message;
            });
            cluster.world.network().isolate(List.of(name(victim)));

            for (int ms = 0; ms < 3_000; ms += 10) {
                cluster.send(name(0), 1, 10);
                cluster.world.runFor(millis(10));
            }

            assertThat(staleNanos[1] - staleNanos[0]).isBetween(1L, millis(900));
        }

        @ParameterizedTest
        @EnumSource
        void itTakesTheCopyAndTheWritesOutliveTheOtherMachine(Fault fault) {
            fault.strike(cluster, victim);

            assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);

            loseTheSecondMachine();
            assertThat(cluster.seqsNear(10)).hasSize(500).containsOnly(2L);
        }

        @Test
        void aStalledDiskIsStillNamedOnceItsCopiesHaveMovedAndGetsThemBackWhenItGoesOn() {
            SimNode stalled = cluster.world.node(name(3));
            stalled.laneDelay(millis(40_000), millis(40_000));
            cluster.world.runFor(millis(30_000));

            ClusterStatus status = cluster.await(s -> true);
            assertThat(TestCluster.ledgerNodes(status)).doesNotContain(name(3));
            assertThat(status.getProblemsList()).anyMatch(problem -> problem.startsWith("The disk of n3"));

            stalled.laneDelay(millis(1), millis(1));
            cluster.await(s -> isWell(s) && TestCluster.ledgerNodes(s).contains(name(3)));
        }

        @Test
        void theWritesThatItTookBeforeItsImageCompleteTheCopyThatReturns() {
            withholdImages(cluster);
            Fault.CUT_OFF.strike(cluster, victim);

            assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);

            cluster.world.runFor(millis(3_000));
            loseTheSecondMachine();
            assertThat(cluster.seqsNear(10)).hasSize(500).containsOnly(2L);
        }

        private void loseTheSecondMachine() {
            IntStream.of(3, 4).forEach(node -> cluster.world.node(name(node)).wipe());
            cluster.world.network().heal();
            cluster.world.node(name(victim)).laneDelay(millis(1), millis(1));
            cluster.world.runFor(millis(30_000));
        }
    }

    private static boolean isWell(ClusterStatus status) {
        return status.getProblemsList().stream().allMatch(problem -> problem.contains("half of"));
    }

    private static void withholdImages(TestCluster cluster) {
        cluster.world.network().tap((from, to, message) -> message.getLedger().hasImageChunk() ? null : message);
    }
}
