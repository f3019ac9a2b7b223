package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The cluster of a, b and c loses c, at whose address a cluster of one then runs. Both have a car with the same id. */
class TwoClustersTest {
    private static final List<String> SEEDS = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;

    TwoClustersTest() {
        SEEDS.forEach(name -> nodes.start(name, SEEDS));
        world.runFor(millis(10_000));
        assertThat(nodes.place("a", 100)).isEqualTo(Outcome.APPLIED);
        String first = nodes.status("a").orElseThrow().getClusterId();
        world.node("c").wipe();
        world.network().isolate(List.of("c"));
        nodes.start("c", List.of("c"));
        new Operator(first).init(nodes.ports("c").admin());
        world.runFor(millis(10_000));
        assertThat(nodes.place("c", 1)).isEqualTo(Outcome.APPLIED);
        world.network().heal();
        world.runFor(millis(2000));
    }

    @Test
    void aLookupWaitsForItsOwnCopies() {
        world.node("a").stall(Address.LEDGER, millis(600));
        world.node("b").stall(Address.LEDGER, millis(600));
        Optional<GetReply> reply = nodes.ask(then -> nodes.ports("a").writes().get("car", then));
        assertThat(reply.orElseThrow().getObject().getSeq()).isEqualTo(100);
    }

    @Test
    void aNodeThatHasLostItsLeaderNeitherShowsNorDrainsTheOtherCluster() {
        world.node("b").powerLoss();
        world.runFor(millis(3000));
        Optional<ClusterStatus> shown = nodes.status("a");
        var drain = DrainRequest.newBuilder().setNode("c").build();
        nodes.<ClusterStatus>ask(then -> nodes.ports("a").admin().drain(drain, then));

        assertThat(shown).isEmpty();
        assertThat(nodes.status("c").orElseThrow().getNodesList())
                .singleElement()
                .returns(false, NodeStatus::getDraining);
    }
}
