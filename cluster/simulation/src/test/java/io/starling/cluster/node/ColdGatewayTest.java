package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that has just started is slow in everything, and its port is so too. */
class ColdGatewayTest {
    private static final List<String> ALL = List.of("n0", "n1", "n2", "n3", "n4");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private long oldestNanos;

    @ParameterizedTest(name = "away for {0} ms")
    @ValueSource(ints = {2_000, 30_000})
    void aNodeThatStillReadsItsDiskMakesNoResultWaitAndGetsNoClients(int awayMs) {
        ALL.forEach(name -> nodes.start(name, ALL.subList(0, 3)));
        world.runFor(millis(20_000));
        SimNode cold = world.node("n4");
        cold.crash();
        world.runFor(millis(awayMs));
        world.network().tap((from, to, message) -> {
            if (message.hasCut() && to.node().equals("n1")) {
                long now = nodes.ports("n1").writes().nanos();
                oldestNanos = Math.max(oldestNanos, now - message.getCut().getCoveredNanos());
            }
            return message;
        });

        cold.laneDelay(millis(5_000), millis(5_000));
        nodes.start("n4", ALL.subList(0, 3));
        cold.laneDelay(millis(1), millis(1));
        var port = nodes.ports("n4").writes();
        long stuckNanos = port.nanos();
        port.attach(() -> stuckNanos);
        world.runFor(millis(4_000));

        assertThat(oldestNanos).isBetween(1L, millis(430));
        assertThat(nodes.ports("n4").queries().unready()).isPresent();
        assertThat(listed()).isEqualTo(4);

        port.attach(port::nanos);
        world.runFor(millis(4_000));
        assertThat(listed()).isEqualTo(5);
        assertThat(nodes.place("n4", 1)).isEqualTo(Outcome.APPLIED);
    }

    private long listed() {
        List<NodeStatus> members = nodes.status("n1").orElseThrow().getNodesList();
        assertThat(members).hasSize(5);
        return members.stream().filter(node -> !node.getStandby()).count();
    }
}
