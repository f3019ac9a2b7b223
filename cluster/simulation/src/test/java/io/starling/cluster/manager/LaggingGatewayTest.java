package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.env.Address;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways whose thread for writes stalls again and again, while their timers and heartbeats are on time. */
class LaggingGatewayTest {
    private static final int STALL_MILLIS = 240;

    private final TestCluster cluster = new TestCluster(5, TestCluster::name, node -> "", 5);

    @Test
    void oneIsUnlistedSoonAndKeepsItsRegions() {
        String victim = start(cluster).get(0);

        stall(cluster, List.of(victim), 6);

        ClusterStatus status = cluster.await(s -> true);
        assertThat(unlisted(status)).containsExactly(victim);
        assertThat(status.getProblemsList()).singleElement().asString().contains(victim, "lagging");
        stall(cluster, List.of(victim), 24);
        assertThat(cluster.await(s -> true).getRegionsList())
                .extracting(RegionStatus::getOwner)
                .contains(victim);
    }

    @Test
    void itIsListedAgainAndRestsLongerAfterARelapse() {
        List<String> victim = start(cluster).subList(0, 1);
        stall(cluster, victim, 6);
        cluster.world.runFor(millis(6_000));
        assertThat(unlisted(cluster.await(s -> true))).isEmpty();

        stall(cluster, victim, 6);
        cluster.world.runFor(millis(12_000));

        assertThat(unlisted(cluster.await(s -> true))).isEqualTo(victim);
    }

    @Test
    void twoStallsAreNoReason() {
        stall(cluster, start(cluster).subList(0, 1), 2);
        cluster.world.runFor(millis(1_000));

        assertThat(unlisted(cluster.await(s -> true))).isEmpty();
    }

    @Test
    void noneIsUnlistedWhileAllAreLateInTurn() {
        start(cluster);
        for (int turn = 0; turn < 60; turn++) {
            cluster.world.node(name(turn % 5)).stall(Address.WRITES, millis(STALL_MILLIS));
            write(cluster, STALL_MILLIS / 2);
            assertThat(unlisted(cluster.await(s -> true))).isEmpty();
        }
    }

    @Test
    void noneIsUnlistedWhileMostHostsAreLate() {
        cluster.place(60_000, 10);
        List<String> victim = start(cluster).subList(0, 1);
        cluster.world.network().tap((from, to, message) -> {
            long snapshot = message.getMember().getHeartbeat().getHost().getSnapshot();
            if (snapshot == 0) {
                return message;
            }
            var changed = message.toBuilder();
            changed.getMemberBuilder().getHeartbeatBuilder().getHostBuilder().setSnapshot(snapshot - 160_000);
            return changed.build();
        });

        stall(cluster, victim, 12);

        assertThat(unlisted(cluster.await(s -> true))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 450})
    void oneWhoseWritesTakeLongIsUnlistedOnlyIfTheOthersKeepUpWithTheirs(int othersMillis) {
        String victim = start(cluster).get(0);
        cluster.world.network().tap((from, to, message) -> {
            if (!message.getCuts().getBeat().hasWord()) {
                return message;
            }
            var changed = message.toBuilder();
            changed.getCutsBuilder()
                    .getBeatBuilder()
                    .getWordBuilder()
                    .setWrittenSpaces(1)
                    .setOpenAgeNanos(millis(from.node().equals(victim) ? 1_100 : othersMillis));
            return changed.build();
        });

        write(cluster, 2_000);

        assertThat(unlisted(cluster.await(s -> true))).isEqualTo(othersMillis == 50 ? List.of(victim) : List.of());
    }

    @Test
    void theOthersTakeTheClientsOfOnlyOneInFive() {
        stall(cluster, start(cluster).subList(0, 2), 12);

        assertThat(unlisted(cluster.await(s -> true))).hasSize(1);
    }

    @Test
    void noColdNodeTakesItsSeat() {
        var large = new TestCluster(12, TestCluster::name, node -> "z" + node % 3, 12);
        String victim = start(large).get(0);
        List<String> before = unlisted(large.await(s -> true));

        stall(large, List.of(victim), 12);

        assertThat(unlisted(large.await(s -> true))).containsAll(before).contains(victim);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shortGapsInItsCpuMakeANodeSlowOnceTheGatewaysAvoidItsHost(boolean avoided) {
        String victim = start(cluster).get(0);
        report(victim, avoided ? 5 : 0, seconds -> 8);
        cluster.world.runFor(millis(5_000));

        for (int second = 0; second < 20; second++) {
            assertThat(unlisted(cluster.await(s -> true))).isEqualTo(avoided ? List.of(victim) : List.of());
            cluster.world.runFor(millis(1_000));
        }
    }

    @Test
    void theFadingMemoryOfOnePauseDoesNot() {
        report(start(cluster).get(0), 2, seconds -> 60 * Math.exp(-seconds / 1.8));

        for (int second = 0; second < 8; second++) {
            cluster.world.runFor(millis(1_000));
            assertThat(unlisted(cluster.await(s -> true))).isEmpty();
        }
    }

    /** Takes for how long the others avoid its host, and how late its timers are so many seconds from now. */
    private void report(String victim, int avoidedSeconds, DoubleUnaryOperator lateMillis) {
        long startNanos = cluster.world.nanos();
        cluster.world.network().tap((from, to, message) -> {
            if (!message.getMember().hasHeartbeat()) {
                return message;
            }
            double seconds = (cluster.world.nanos() - startNanos) / 1e9;
            var changed = message.toBuilder();
            var vitals = changed.getMemberBuilder().getHeartbeatBuilder().getVitalsBuilder();
            if (from.node().equals(victim)) {
                vitals.setLateNanos((long) (1e6 * lateMillis.applyAsDouble(seconds)));
            } else if (seconds < avoidedSeconds) {
                vitals.getGatewayBuilder().addSlowHosts("host 0 of " + victim);
            }
            return changed.build();
        });
    }

    /** Returns the gateways that neither lead nor take the writes. */
    private static List<String> start(TestCluster cluster) {
        cluster.world.runFor(millis(5_000));
        ClusterStatus status = cluster.await(s -> s.getProblemsCount() == 0);
        return status.getNodesList().stream()
                .filter(node -> !node.getStandby())
                .map(NodeStatus::getName)
                .filter(node -> !node.equals(status.getLeader()) && !node.equals(name(0)))
                .toList();
    }

    private static void stall(TestCluster cluster, List<String> nodes, int times) {
        for (int i = 0; i < times; i++) {
            nodes.forEach(node -> cluster.world.node(node).stall(Address.WRITES, millis(STALL_MILLIS)));
            write(cluster, STALL_MILLIS + 20);
        }
    }

    /** Writes keep the cuts coming. */
    private static void write(TestCluster cluster, int millis) {
        for (int ms = 0; ms < millis; ms += 20) {
            cluster.send(name(0), 1, 10);
            cluster.world.runFor(millis(20));
        }
    }

    private static List<String> unlisted(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(NodeStatus::getStandby)
                .map(NodeStatus::getName)
                .toList();
    }
}
