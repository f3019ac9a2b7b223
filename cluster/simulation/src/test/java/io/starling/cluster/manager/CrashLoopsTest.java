package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.sim.SimNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes that keep restarting, and never finish reading their disks. In a layout each letter is a node's machine, and in
 * its states a node is well (.), loops (L), is drained (D) or has memory for few copies (S).
 */
class CrashLoopsTest {
    private static final int OBJECTS = 20_000;
    private static final int SMALL_HEAP = 2 << 20;

    @ParameterizedTest
    @CsvSource({"aaabb, ...LL", "aaabb, ...DL", "aaabb, ...SL", "aaabc, ...DL", "aaaabbb, ....DLL", "aaaab, ...LL"})
    void writesWaitForThemIfNobodyCanStandInAndGoOnOnceTheyLast(String machines, String states) {
        TestCluster cluster = on(machines, states);

        for (int life = 0; life < 6; life++) {
            restart(cluster, states);
            assertThat(cluster.place(500, 10)).as("life %d", life).doesNotContain(Outcome.APPLIED);
        }

        nodesThat('L', states).forEach(node -> restart(cluster, node, 1));
        cluster.await(s -> s.getNodesCount() == machines.length() && isOnTwoMachines(s));
        assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
        assertThat(cluster.seqsNear(10)).hasSize(OBJECTS);
    }

    @ParameterizedTest
    @CsvSource({"aaabb, ....L", "aaabb, ..L..", "aaabc, ....L", "aaaabbb, .....LL"})
    void theyStayIfAnotherNodeKeepsTheWritesOnTwoMachines(String machines, String states) {
        TestCluster cluster = on(machines, states);

        for (int life = 0; life < 6; life++) {
            restart(cluster, states);

            assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
            ClusterStatus status = cluster.await(s -> true);
            assertThat(status.getNodesCount()).isEqualTo(machines.length());
            assertThat(isOnTwoMachines(status)).isTrue();
        }
    }

    @Test
    void aNeighbourThatHasRestartedTwiceButWorksAgainStandsIn() {
        TestCluster cluster = on("aaabb", ".....");
        for (int node : List.of(3, 4, 3, 4)) {
            restart(cluster, node, 1);
            cluster.world.runFor(millis(10_000));

            assertThat(cluster.await(s -> true).getNodesCount()).isEqualTo(5);
        }
    }

    @ParameterizedTest
    @CsvSource({"aaabc, 5000, false", "aaabc, 2000, false", "aaabc, 1000, true", "aaabb, 2000, false"})
    void nodesThatAreRestartedInTurnTwiceStayMembers(String machines, int pauseMs, boolean announced) {
        TestCluster cluster = on(machines, ".....");
        for (int node : List.of(3, 4, 3, 4)) {
            if (announced) {
                cluster.announceStop(node);
            }
            restart(cluster, node, 1);
            cluster.world.runFor(millis(pauseMs));

            assertThat(cluster.status(0).orElseThrow().getNodesCount()).isEqualTo(5);
        }
    }

    @Test
    void twoOfThreeMachinesAreWaitedForThoughTheyLoopTogether() {
        TestCluster cluster = on("aaabc", "...LL");
        for (int life = 0; life < 6; life++) {
            restart(cluster, "...LL");

            assertThat(cluster.status(0).orElseThrow().getNodesCount()).isEqualTo(5);
        }
    }

    @ParameterizedTest
    @CsvSource({"3000, true", "10000, false"})
    void soDoesASecondMachinesOnlyNodeThatWasStoppedOnPurposeOrHadWorkedForAWhile(int lifeMs, boolean announced) {
        TestCluster cluster = on("aab", "...");
        for (int life = 0; life < 4; life++) {
            if (announced) {
                cluster.announceStop(2);
            }
            restart(cluster, 2, 1);
            cluster.world.runFor(millis(lifeMs));

            assertThat(cluster.status(0).orElseThrow().getNodesCount()).isEqualTo(3);
        }
    }

    @Test
    void theOnlyHostIsNotKeptOut() {
        var cluster = new TestCluster(1, node -> node < 2 ? "a" : "b", node -> "");
        IntStream.of(1, 2).forEach(node -> cluster.start(node, node - 1));
        cluster.world.runFor(millis(10_000));
        cluster.world.node(name(0)).crash();
        cluster.start(0, 0);
        cluster.world.runFor(millis(10_000));
        cluster.place(500, 10);

        for (int life = 0; life < 3; life++) {
            restart(cluster, 2, 1);
            cluster.world.runFor(millis(4_000));

            assertThat(cluster.seqsNear(10)).hasSize(500);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"aab", "abc"})
    void theStatusNamesThoseForWhoseDisksWritesWait(String machines) {
        TestCluster cluster = on(machines, "...");
        List<Integer> stalled = machines.equals("aab") ? List.of(2) : List.of(1, 2);
        stalled.forEach(node -> cluster.world.node(name(node)).laneDelay(millis(20_000), millis(20_000)));

        assertThat(cluster.place(10, 10)).doesNotContain(Outcome.APPLIED);

        assertThat(cluster.await(s -> true).getProblemsList())
                .anyMatch(problem -> problem.startsWith("Writes wait")
                        && stalled.stream().allMatch(node -> problem.contains(name(node))));
    }

    private static TestCluster on(String machines, String states) {
        var cluster = new TestCluster(1, node -> machines.substring(node, node + 1), node -> "");
        for (int node = 1; node < machines.length(); node++) {
            if (states.charAt(node) != 'S') {
                cluster.start(node);
            }
        }
        cluster.world.runFor(millis(10_000));
        assertThat(cluster.place(OBJECTS, 10)).containsOnly(Outcome.APPLIED);
        for (int node : nodesThat('S', states)) {
            cluster.world.node(name(node)).heapBytes(SMALL_HEAP);
            cluster.start(node, 0);
        }
        nodesThat('D', states).forEach(cluster::drain);
        cluster.world.runFor(millis(10_000));
        return cluster;
    }

    private static void restart(TestCluster cluster, String states) {
        nodesThat('L', states).forEach(node -> restart(cluster, node, 20_000));
        cluster.world.runFor(millis(2_000));
    }

    private static void restart(TestCluster cluster, int node, int diskMs) {
        SimNode victim = cluster.world.node(name(node));
        victim.laneDelay(millis(diskMs), millis(diskMs));
        victim.crash();
        cluster.start(node);
    }

    private static List<Integer> nodesThat(char state, String states) {
        return IntStream.range(0, states.length())
                .filter(node -> states.charAt(node) == state)
                .boxed()
                .toList();
    }

    private static boolean isOnTwoMachines(ClusterStatus status) {
        return status.getProblemsList().stream()
                .noneMatch(problem -> problem.contains("share a machine") || problem.startsWith("Writes wait"));
    }
}
