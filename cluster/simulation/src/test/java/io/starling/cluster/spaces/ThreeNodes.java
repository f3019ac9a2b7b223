package io.starling.cluster.spaces;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.Space;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Watermark;
import io.starling.cluster.node.WholeNodes;
import io.starling.cluster.port.Ports;
import io.starling.cluster.sim.World;
import java.util.List;
import org.junit.jupiter.api.Assertions;

/** Three simulated nodes, and an operator who makes and deletes spaces through the first. */
abstract class ThreeNodes {
    static final List<String> NODES = List.of("a", "b", "c");

    final WholeNodes nodes = new WholeNodes();
    final World world = nodes.world;

    ThreeNodes() {
        NODES.forEach(node -> nodes.start(node, NODES));
        awaitReady();
    }

    void awaitReady() {
        assertThat(world.runUntil(
                        () -> NODES.stream()
                                .map(nodes::ports)
                                .allMatch(ports -> ports.queries().unready().isEmpty()
                                        && ports.spaces().isCurrent()),
                        millis(20_000)))
                .isTrue();
        world.runFor(millis(1_000));
    }

    static Space.Builder named(String name) {
        return Space.newBuilder().setName(name);
    }

    Space put(Space.Builder space) {
        return nodes.<Space>ask(reply -> nodes.ports("a").spaces().put(space.build(), reply, Assertions::fail))
                .orElseThrow();
    }

    boolean delete(String name, long made) {
        var request =
                DeleteSpaceRequest.newBuilder().setName(name).setMade(made).build();
        return nodes.<Boolean>ask(reply -> nodes.ports("a").spaces().delete(request, reply))
                .orElseThrow();
    }

    VouchReply vouch(Ports ports, Watermark.Builder word) {
        var request = VouchRequest.newBuilder().addWatermarks(word).build();
        return nodes.<VouchReply>ask(reply -> ports.writes().vouch(request, reply))
                .orElseThrow();
    }

    Ports in(String node, String space) {
        return nodes.ports(node).spaces().find(space).orElseThrow();
    }
}
