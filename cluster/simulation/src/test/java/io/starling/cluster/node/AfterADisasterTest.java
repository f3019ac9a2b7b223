package io.starling.cluster.node;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Space;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.SpacePort;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What must still be there once all nodes have restarted, or most are lost. */
class AfterADisasterTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceStillCountsAfterARecoveryWithoutAVoter(boolean restarts) {
        var cluster = new Disaster(1, 4);
        WholeNodes nodes = cluster.nodes;
        vouch(nodes, nodes.ports("a"), vouch(nodes, nodes.ports("a"), 0));
        ClusterStatus before = cluster.awaitWhole("a", 4);
        checkState(before.getSourcesCount() == 1);
        String survivor = before.getNodesList().stream()
                .filter(node -> !node.getVoter())
                .findAny()
                .orElseThrow()
                .getName();

        cluster.leaveOnly(survivor);
        if (restarts) {
            cluster.world.node(survivor).powerLoss();
            cluster.start(survivor);
        }
        cluster.recover(survivor);

        assertThat(nodes.status(survivor).orElseThrow().getSourcesList()).hasSize(1);
    }

    @Test
    void theSourceOfASpaceThatARecoveryLosesDoesNotPassToTheNext() {
        var cluster = new Disaster(1, 3);
        WholeNodes nodes = cluster.nodes;
        cluster.move("a", 10);
        cluster.world
                .network()
                .tap((from, to, message) -> to.node().equals("c") && message.hasLedger() ? null : message);
        cluster.world.runFor(millis(2_000));
        Ports lost = makeSpace(nodes, "a", "lost");
        vouch(nodes, lost, vouch(nodes, lost, 0));
        cluster.leaveOnly("c");
        cluster.world.network().tap((from, to, message) -> message);
        cluster.recover("c");
        checkState(nodes.ports("c").spaces().find("lost").isEmpty());
        cluster.addSecondDisk("c");

        makeSpace(nodes, "c", "next");

        assertThat(nodes.status("c").orElseThrow().getSourcesList()).isEmpty();
    }

    private static Ports makeSpace(WholeNodes nodes, String gateway, String name) {
        SpacePort spaces = nodes.ports(gateway).spaces();
        Space space = Space.newBuilder().setName(name).build();
        checkState(nodes.<Space>ask(reply -> spaces.put(space, reply, Assertions::fail))
                .isPresent());
        nodes.world.runFor(millis(1_000));
        return spaces.find(name).orElseThrow();
    }

    private static long vouch(WholeNodes nodes, Ports space, long snapshot) {
        var request = VouchRequest.newBuilder();
        request.addWatermarksBuilder().setSource("fixes").setSnapshot(snapshot);
        return nodes.<VouchReply>ask(reply -> space.writes().vouch(request.build(), reply))
                .orElseThrow()
                .getSnapshot();
    }
}
