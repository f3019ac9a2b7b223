package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.wire.SpaceWord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nobody is demoted, and no lead is handed over, while most nodes are late. */
class OverloadTest {
    private final TestCluster cluster = new TestCluster(5, TestCluster::name, node -> "", 5);
    private final String leader;
    private final List<String> others;
    private boolean hostsAreLate;
    private String starved = "";

    OverloadTest() {
        cluster.place(60_000, 10);
        cluster.world.runFor(millis(5_000));
        leader = cluster.await(s -> s.getProblemsCount() == 0).getLeader();
        others = IntStream.range(1, 5)
                .mapToObj(TestCluster::name)
                .filter(node -> !node.equals(leader))
                .toList();
        cluster.world.network().tap((from, to, message) -> {
            if (!message.getMember().hasHeartbeat()) {
                return message;
            }
            var changed = message.toBuilder();
            var beat = changed.getMemberBuilder().getHeartbeatBuilder();
            if (hostsAreLate && beat.getHost().getSnapshot() != 0) {
                beat.getHostBuilder().setSnapshot(beat.getHost().getSnapshot() - 160_000);
            }
            if (from.node().equals(starved)) {
                beat.getVitalsBuilder().setLateNanos(millis(30));
            }
            return changed.build();
        });
    }

    @ParameterizedTest(name = "it leads: {0}")
    @ValueSource(booleans = {false, true})
    void aNodeWithLateTimersKeepsItsWorkUntilTheOthersHaveCaughtUp(boolean leads) {
        hostsAreLate = true;
        starved = leads ? leader : others.get(0);

        write(12_000);

        ClusterStatus status = cluster.await(s -> true);
        assertThat(status.getLeader()).isEqualTo(leader);
        assertThat(unlisted(status)).isEmpty();

        hostsAreLate = false;
        write(8_000);

        status = cluster.await(s -> true);
        assertThat(status.getLeader()).isNotEqualTo(starved);
        assertThat(unlisted(status)).containsExactly(starved);
    }

    @Test
    void aLeaderThatMakesAllOthersLateHandsOver() {
        hostsAreLate = true;
        IntStream.range(0, 5).mapToObj(TestCluster::name).forEach(node -> {
            if (!node.equals(leader)) {
                cluster.world.network().lengthen(leader, node, millis(35));
                cluster.world.network().lengthen(node, leader, millis(35));
            }
        });

        write(12_000);

        assertThat(cluster.await(s -> true).getLeader()).isNotEqualTo(leader);
    }

    /** The leader's own status is asked for, since the stalled agents would pass none on. */
    @ParameterizedTest(name = "{0} of five")
    @ValueSource(ints = {1, 2})
    void gatewaysThatFollowTheCutsStayListedIfManyAreLateWithTheirAnswers(int late) {
        List<String> stalled = others.subList(0, late);
        stalled.forEach(node -> cluster.world.node(node).stall(Address.AGENT, millis(2_000)));

        write(1_800);

        ClusterStatus status =
                cluster.status(Integer.parseInt(leader.substring(1))).orElseThrow();
        assertThat(unlisted(status)).isEqualTo(late == 1 ? stalled : List.of());
    }

    @Test
    void thoseThatHaveDiedAreUnlistedEvenInAnOverload() {
        hostsAreLate = true;
        write(1_000);
        others.subList(0, 2).forEach(node -> cluster.world.node(node).powerLoss());

        write(1_800);

        assertThat(unlisted(cluster.await(s -> true))).isEqualTo(others.subList(0, 2));
    }

    @ParameterizedTest(name = "one sender: {0}")
    @ValueSource(booleans = {false, true})
    void noSenderIsBlamedWhileTheWritesOfSeveralWait(boolean alone) {
        List<String> blamed = new ArrayList<>();
        cluster.world.network().tap((from, to, message) -> {
            message.getCut().getClear().getUnlistedMap().values().forEach(space -> blamed.add(space.getSender()));
            if (!message.getCuts().getBeat().hasWord()) {
                return message;
            }
            String sender = alone ? "app" : "app at " + from.node();
            var changed = message.toBuilder();
            changed.getCutsBuilder()
                    .getBeatBuilder()
                    .getWordBuilder()
                    .setWrittenSpaces(1)
                    .setOpenAgeNanos(millis(600))
                    .addSpaces(SpaceWord.newBuilder()
                            .setName("default")
                            .setSender(sender)
                            .setAgeNanos(millis(600)));
            return changed.build();
        });
        write(500);
        blamed.clear();

        write(1_000);

        assertThat(blamed).containsOnly(alone ? "app" : "");
        assertThat(cluster.await(s -> true).getProblemsList())
                .filteredOn(problem -> problem.contains("from the client"))
                .hasSize(alone ? 1 : 0);
    }

    /** Writes keep the cuts coming. */
    private void write(int millis) {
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
