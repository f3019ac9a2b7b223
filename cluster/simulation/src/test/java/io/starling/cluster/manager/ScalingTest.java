package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.simulation.SpreadCheck;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Clusters are scaled by clean stops and starts alone, as Kubernetes does it. */
class ScalingTest {
    private static final int OBJECTS = 200;

    private TestCluster cluster;
    private Stopper stopper;
    private long writes;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("scaling.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theRestServesAfterUnevenWavesDownAndUp(int seed) {
        var random = new Random(seed * 0x9E3779B97F4A7C15L);
        int size = random.nextInt(5, 12);
        // Nodes 0 to 2 stay, and are in two places at least.
        var layout = new StringBuilder("ab" + "abc".charAt(random.nextInt(3)) + "c");
        random.ints(size - 4, 0, random.nextInt(3, 5)).forEach(place -> layout.append("abcd".charAt(place)));
        found(seed % 3 == 0 ? "abcdefghijkl".substring(0, size + seed % 2) : layout.toString(), seed % 3 == 1);
        if (seed % 6 == 3) {
            keepCrashing(size, random);
        }

        for (int turn = 0; turn < 3; turn++) {
            List<Integer> going = new ArrayList<>(range(3, size));
            going.removeAll(stopper.gone);
            Collections.shuffle(going, random);
            for (int spared = random.nextInt(3) / 2; going.size() > spared; ) {
                List<Integer> wave = going.subList(0, 1 + random.nextInt(going.size() - spared));
                stopper.signal(wave);
                wave.clear();
                stopper.runFor(random.nextInt(List.of(300, 3_000, 12_000).get(random.nextInt(3))));
            }
            stopper.awaitExits();
            assertServes();
            stopper.runFor(random.nextInt(12_000));

            for (int node : List.copyOf(stopper.gone)) {
                if (random.nextInt(4) > 0) {
                    stopper.gone.remove(node);
                    cluster.start(node);
                    stopper.runFor(random.nextInt(1_000));
                }
            }
            assertServes();
        }
    }

    @ParameterizedTest
    @CsvSource({"abcd, 0", "abcde, 10000", "abcdefg, 2000"})
    void threeThatAreLeftAreHealthyAndOutliveACrash(String layout, int gapMillis) {
        found(layout, false);
        stopInTurn(range(3, layout.length()), gapMillis);
        cluster.await(status -> status.getNodesCount() == 3 && status.getProblemsCount() == 0);

        cluster.world.node(name(2)).crash();

        assertServes();
    }

    @Test
    void threeThatAreLeftByACrashAreNotHealthyUntilTheFourthIsRetired() {
        found("abcd", false);
        cluster.world.node(name(3)).crash();
        cluster.world.runFor(millis(20_000));

        assertThat(status().getProblemsList()).singleElement().asString().contains("One more crash", name(3));

        cluster.drain(3);
        cluster.await(status -> status.getProblemsCount() == 0);
        cluster.world.node(name(2)).crash();
        assertServes();
    }

    @Test
    void aNodeThatIsBackFromACleanStopCountsAgain() {
        found("abcd", false);
        stopInTurn(List.of(3), 12_000);
        cluster.start(3);
        cluster.await(status -> status.getNodesCount() == 4 && status.getProblemsCount() == 0);

        for (int node : List.of(3, 2)) {
            cluster.world.network().isolate(List.of(name(node)));
            cluster.world.runFor(millis(15_000));
        }

        assertThat(cluster.refusal(name(0)).orElseThrow()).contains("majority");
    }

    @Test
    void drainedNodesThatStillRunAreNotReliedOnForAMajority() {
        found("abcdefghijkl", false);
        List<String> keepers = TestCluster.ledgerNodes(status());
        List<Integer> idle = range(1, 12).stream()
                .filter(node -> !keepers.contains(name(node)))
                .limit(5)
                .toList();
        List<Integer> drained = range(1, 12).stream()
                .filter(node -> !idle.contains(node))
                .limit(4)
                .toList();
        drained.forEach(cluster::drain);
        cluster.await(status ->
                status.getNodesList().stream().filter(NodeStatus::getDrained).count() == 4);

        stopInTurn(idle, 700);
        stopInTurn(drained, 0);

        assertServes();
    }

    @ParameterizedTest
    @CsvSource({"abacbcabc, true, 0", "abacbcabc, true, 2000", "abacb, true, 12000", "abacdefg, false, 0"})
    void theLastNodesOfAThirdPlaceGoAndItIsAwaited(String layout, boolean zones, int gapMillis) {
        found(layout, zones);

        stopInTurn(range(3, layout.length()), gapMillis);

        assertServes();
        assertThat(cluster.await(status -> status.getNodesCount() == 3).getProblemsList())
                .anyMatch(problem -> problem.contains("is absent, and the cluster waits for it"));
        assertServes();
    }

    @Test
    void theSecondZoneWaitsToStopWhileTheThirdIsAwayAndTheStatusSaysSo() {
        cluster = new TestCluster(1, TestCluster::name, node -> "aaabbc".substring(node, node + 1));
        cluster.roles.put(5, EnumSet.of(NodeSettings.Role.VOTER));
        range(1, 6).forEach(cluster::start);
        cluster.world.runFor(millis(10_000));
        cluster.world.node(name(5)).crash();
        cluster.world.runFor(millis(12_000));
        stopper = new Stopper(cluster);

        stopper.signal(List.of(3, 4));
        stopper.runFor(20_000);

        assertThat(status().getNodesList())
                .filteredOn(node -> node.getVoter() && node.getZone().equals("a"))
                .hasSizeLessThan(3);
        assertThat(status().getProblemsList()).anyMatch(problem -> problem.contains("could not serve"));
        write();
    }

    /** Each letter is a node's zone, or else its machine. No place may come to rule the votes, or to commit alone. */
    private void found(String layout, boolean zones) {
        IntFunction<String> place = node -> layout.substring(node, node + 1);
        cluster = new TestCluster(1, zones ? TestCluster::name : place, zones ? place : node -> "");
        stopper = new Stopper(cluster);
        var spread =
                new SpreadCheck(node -> place.apply(Integer.parseInt(node.substring(1))), zones ? 3 : 2, node -> false);
        cluster.world.network().tap((from, to, message) -> {
            spread.observe(from.node(), message);
            return message;
        });
        range(1, layout.length()).forEach(cluster::start);
        cluster.world.runFor(millis(10_000));
        write();
    }

    private void keepCrashing(int node, Random random) {
        cluster.world.node(name(node)).crash();
        cluster.world.after(millis(2_000), () -> cluster.start(node));
        cluster.world.after(millis(random.nextInt(2_100, 5_000)), () -> keepCrashing(node, random));
    }

    private void stopInTurn(List<Integer> nodes, int gapMillis) {
        for (int node : nodes) {
            stopper.signal(List.of(node));
            stopper.runFor(gapMillis);
        }
        stopper.awaitExits();
    }

    private void assertServes() {
        cluster.world.runFor(millis(3_000));
        assertThat(cluster.seqsNear(10)).hasSize(OBJECTS).containsOnly(writes);
        write();
    }

    private void write() {
        assertThat(cluster.place(OBJECTS, 10)).containsOnly(Outcome.APPLIED);
        writes++;
    }

    private ClusterStatus status() {
        return cluster.await(status -> true);
    }

    private static List<Integer> range(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }
}
