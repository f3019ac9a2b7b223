package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.node.WholeNodes;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A batch reaches only its gateway's own disk, which is then lost. Every seed ends each bout by waiting for a status without problems. */
class EarlyAckTest {
    private static final List<String> ALL = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final List<Outcome> outcomes = new ArrayList<>();

    @Test
    void itWasNeverCommittedSoTheClusterIsWholeAgain() {
        assertThat(play((from, to, message) -> message).getProblemsList()).isEmpty();
        assertThat(outcomes).doesNotContain(Outcome.APPLIED);
    }

    /** The cluster finds that it has lost a batch, and refuses before any client can see the loss. */
    @Test
    void afterAnEarlyAckItNeverIs() {
        assertThat(play(PlantedBug.ACK_BEFORE_SECOND_SYNC.newTap()).getProblemsList())
                .anyMatch(problem -> problem.contains("No member has the committed data"));
    }

    private ClusterStatus play(Network.Tap bug) {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
        String leader = nodes.status("a").orElseThrow().getLeader();
        String gateway = ALL.get((ALL.indexOf(leader) + 1) % ALL.size());
        assertThat(nodes.place(gateway, 1)).isEqualTo(Outcome.APPLIED);

        world.network()
                .tap((from, to, message) ->
                        from.node().equals(gateway) && !to.node().equals(gateway) && message.hasLedger()
                                ? null
                                : bug.pass(from, to, message));
        nodes.send(gateway, 2, Arrival.Kind.LIVE, outcomes::add);
        world.runFor(millis(100));
        world.node(gateway).crash();
        world.node(gateway).wipe();
        world.runFor(millis(100));
        world.network().tap((from, to, message) -> message);
        nodes.start(gateway, ALL);
        world.runFor(millis(20_000));
        return nodes.status(leader).orElseThrow();
    }
}
