package io.starling.cluster.node;

import static com.google.common.base.Preconditions.checkState;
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

    @Test
    void aNodeThatIsCutOffStopsDenyingOtherSpaces() {
        ALL.forEach(node -> nodes.start(node, ALL));
        nodes.world.runFor(millis(5000));
        checkState(hasOnlyDefault("c"));
        nodes.world.network().isolate(List.of("c"));
        nodes.world.runFor(millis(5000));

        var space = Space.newBuilder().setName("secret").build();
        checkState(nodes.<Space>ask(reply -> nodes.ports("a").spaces().put(space, reply, reply::unavailable))
                .isPresent());
        nodes.world.runFor(millis(60_000));
        checkState(!hasOnlyDefault("a"));

        assertThat(hasOnlyDefault("c")).isFalse();
    }

    private boolean hasOnlyDefault(String node) {
        return nodes.ports(node).admin().hasOnlyDefault();
    }
}
