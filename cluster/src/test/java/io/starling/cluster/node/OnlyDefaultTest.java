package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Space;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class OnlyDefaultTest {
    private static final List<String> ALL = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();

    @Test
    void aNodeDeniesOtherSpacesOnlyWhileTheLedgerHasNone() {
        ALL.forEach(node -> nodes.start(node, ALL));
        assertThat(ALL).noneMatch(this::hasOnlyDefault);
        nodes.world.runFor(millis(5000));
        assertThat(ALL).allMatch(this::hasOnlyDefault);

        var space = Space.newBuilder().setName("secret").build();
        assertThat(nodes.<Space>ask(reply -> nodes.ports("a").spaces().put(space, reply, Assertions::fail)))
                .isPresent();
        nodes.world.runFor(millis(500));
        assertThat(ALL).noneMatch(this::hasOnlyDefault);

        ALL.forEach(node -> nodes.world.node(node).crash());
        ALL.forEach(node -> nodes.start(node, ALL));
        for (int ms = 0; ms < 5000; ms += 10) {
            nodes.world.runFor(millis(10));
            assertThat(ALL).noneMatch(this::hasOnlyDefault);
        }
    }

    private boolean hasOnlyDefault(String node) {
        return nodes.ports(node).admin().hasOnlyDefault();
    }
}
