package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.starling.api.v1.ClusterStatus;
import io.starling.cluster.sim.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class FiveClocksTest {
    private static final List<String> ALL = List.of("a", "b", "c", "d", "e");
    private static final long SECOND = 1_000_000;

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;

    @Test
    void twoSlowClocksDoNotDecideHowLongAStopWas() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(20_000));
        ALL.forEach(name -> world.node(name).crash());
        world.runFor(millis(600_000));
        List.of("a", "b").forEach(name -> world.node(name).jumpClock(-500 * SECOND));

        ALL.subList(0, 4).forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
        nodes.start("e", ALL);
        world.runFor(millis(10_000));

        ClusterStatus status = nodes.status("c").orElseThrow();
        assertThat(status.getSnapshot()).isCloseTo(world.node("c").wallMicros(), within(SECOND));
    }
}
