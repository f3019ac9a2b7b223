package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PausedTimeTest {
    private static final List<String> ALL = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;

    @ParameterizedTest
    @CsvSource({"30000, 1", "1500, 4", "700, 6"})
    void snapshotTimeCountsThePausesOfMostNodes(int pauseMs, int pauses) {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
        long before = aheadMs();

        for (int pause = 0; pause < pauses; pause++) {
            String leader = nodes.status("a").orElseThrow().getLeader();
            List<SimNode> paused = ALL.stream()
                    .filter(name -> !name.equals(leader))
                    .map(world::node)
                    .toList();
            paused.forEach(SimNode::pause);
            world.runFor(millis(pauseMs));
            paused.forEach(SimNode::resume);
            world.runFor(millis(1500));
        }

        assertThat(aheadMs()).isCloseTo(before, within(300L));
    }

    private long aheadMs() {
        return nodes.status("a").orElseThrow().getSnapshot() / 1000 - world.nanos() / 1_000_000;
    }
}
