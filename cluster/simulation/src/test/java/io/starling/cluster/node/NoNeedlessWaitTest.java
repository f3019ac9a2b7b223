package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes wait neither for most members to answer a new leader, nor for the regions. */
class NoNeedlessWaitTest {
    private static final List<String> ALL =
            IntStream.range(0, 11).mapToObj(number -> "n" + number).toList();
    private static final List<String> SEEDS = ALL.subList(0, 3);

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;

    NoNeedlessWaitTest() {
        ALL.forEach(name -> nodes.start(name, SEEDS));
        world.runFor(millis(20_000));
    }

    @Test
    void aNewLeaderCutsOnTheOldLeaseAndRenewsNoneWithoutAMajority() {
        var status = nodes.status("n0").orElseThrow();
        List<NodeStatus> others = status.getNodesList().stream()
                .filter(node -> !node.getName().equals(status.getLeader()))
                .toList();
        String gateway = others.stream()
                .filter(node -> !node.getStandby())
                .findFirst()
                .orElseThrow()
                .getName();
        others.stream()
                .filter(node -> !node.getVoter())
                .forEach(node -> world.node(node.getName()).stall(Address.AGENT, millis(5000)));
        world.node(status.getLeader()).pause();
        long lostNanos = world.nanos();

        assertThat(nodes.place(gateway, 1)).isEqualTo(Outcome.APPLIED);
        assertThat(world.nanos() - lostNanos).isLessThan(millis(250));
        assertThat(nodes.place(gateway, 2)).isEqualTo(Outcome.APPLIED);

        world.runFor(lostNanos + millis(900) - world.nanos());
        assertThat(nodes.place(gateway, 3)).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void anElectionGetsOnlyTheLostLeadersLogSealed() {
        var status = nodes.status("n0").orElseThrow();
        List<String> sealed = new ArrayList<>();
        world.network().tap((from, to, message) -> {
            if (message.getCuts().getNotice().getWriter().getSealed()) {
                sealed.add(to.node());
            }
            return message;
        });
        List<String> gateways = status.getNodesList().stream()
                .filter(node -> !node.getStandby() && !node.getName().equals(status.getLeader()))
                .map(NodeStatus::getName)
                .toList();
        for (int seq = 1; seq <= 100; seq++) {
            if (seq == 50) {
                world.node(gateways.get(0)).stall(Address.WRITES, millis(300));
                world.node(status.getLeader()).pause();
            }
            nodes.send(gateways.get(1), seq, Arrival.Kind.LIVE, outcome -> {});
            world.runFor(millis(10));
        }

        assertThat(sealed).isSubsetOf(status.getLeader());
    }

    @Test
    void afterARestartOfAllWritesApplyWhileTheRegionsLoad() {
        ALL.forEach(name -> world.node(name).powerLoss());
        world.runFor(millis(1000));
        ALL.forEach(name -> nodes.start(name, SEEDS));
        ALL.forEach(name -> world.node(name).stall(Address.FIRST_HOST, millis(10_000)));
        world.runFor(millis(5000));

        var status = nodes.status("n0").orElseThrow();
        assertThat(status.getProblemsList()).anyMatch(problem -> problem.contains("no serving region"));
        NodeStatus gateway = status.getNodesList().stream()
                .filter(node -> !node.getStandby())
                .findFirst()
                .orElseThrow();
        assertThat(nodes.place(gateway.getName(), 1)).isEqualTo(Outcome.APPLIED);
    }
}
