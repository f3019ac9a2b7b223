package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.SimNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestartsTest {
    @Test
    void aRestartedNodeHasCaughtUpOnlyOnceItHasRegionsAgain() {
        var cluster = new TestCluster(3);
        cluster.place(8_000, 10);
        cluster.world.nodes().forEach(node -> node.busy(slot -> 0.4));
        cluster.await(s -> TestCluster.loadedNodes(s) == 3);
        cluster.world.node(name(2)).crash();
        cluster.world.runFor(millis(4_000));
        // A real host starts before its agent, which so misses its first report.
        cluster.world.network().tap((from, to, message) -> message.getReport().hasHost() ? null : message);
        cluster.world.node(name(2)).laneDelay(millis(4_000), millis(4_001));
        cluster.start(2);
        cluster.world.node(name(2)).laneDelay(100_000, 1_000_000);
        cluster.world.node(name(2)).env(Address.FIRST_HOST).execute(() -> {});
        cluster.world.runFor(millis(1));
        cluster.world.network().tap((from, to, message) -> message);
        cluster.await(s -> !s.getNodes(2).getStandby());

        assertThat(TestCluster.loadedNodes(cluster.await(s -> s.getNodes(2).getCaughtUp())))
                .isEqualTo(3);
    }

    @Test
    void aLeaderThatStopsHandsOverToTheVoterThatHasRunLongest() {
        var cluster = new TestCluster(3);
        String leader = cluster.await(s -> true).getLeader();
        List<Integer> others = IntStream.range(0, 3)
                .filter(node -> !name(node).equals(leader))
                .boxed()
                .toList();
        cluster.world.node(name(others.get(0))).crash();
        cluster.start(others.get(0));
        cluster.world.runFor(millis(3_000));

        cluster.announceStop(Integer.parseInt(leader.substring(1)));

        assertThat(cluster.await(s -> !s.getLeader().equals(leader)).getLeader())
                .isEqualTo(name(others.get(1)));
    }

    @Test
    void aRestartedNodeGetsNoClientsOrRegionsUntilItsCopiesHaveCaughtUp() {
        var cluster = new TestCluster(3);
        cluster.place(500, 10);
        String host = cluster.await(s -> s.getProblemsCount() == 0).getRegionsList().stream()
                .map(RegionStatus::getOwner)
                .filter(owner -> !owner.equals(name(0)))
                .findFirst()
                .orElseThrow();
        int number = Integer.parseInt(host.substring(1));
        SimNode restarted = cluster.world.node(host);
        restarted.crash();
        restarted.laneDelay(millis(4_000), millis(4_001));
        cluster.start(number);
        restarted.laneDelay(100_000, 1_000_000);
        cluster.world.runFor(millis(3_000));

        ClusterStatus reading = cluster.await(s -> true);
        assertThat(reading.getNodes(number).getStandby()).isTrue();
        assertThat(reading.getRegionsList())
                .noneMatch(region -> region.getOwner().equals(host));

        cluster.await(s -> !s.getNodes(number).getStandby() && s.getProblemsCount() == 0);
    }
}
