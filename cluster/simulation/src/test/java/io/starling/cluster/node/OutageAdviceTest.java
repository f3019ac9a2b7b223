package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.sim.World;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageAdviceTest {
    private static final List<String> ALL = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private long withheld;

    @Test
    void copiesThatAreOnlyHeldUpAreNoReasonToRecover() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(8_000));
        assertThat(nodes.place("a", 1)).isEqualTo(Outcome.APPLIED);

        world.network().tap((from, to, message) -> {
            List<Long> steps = message.getCuts().getSteps().getStepsList().stream()
                    .map(Step::getNumber)
                    .toList();
            withheld = withheld == 0 && !steps.isEmpty() ? steps.get(steps.size() - 1) + 1 : withheld;
            return steps.contains(withheld) ? null : message;
        });
        world.runFor(millis(3_000));

        assertThat(nodes.status("a").orElseThrow().getProblems(0))
                .startsWith(Configuration.LACKS_SHARDS)
                .contains("links")
                .doesNotContain("recover");
        world.network().tap((from, to, message) -> message);
        world.runFor(millis(3_000));
        assertThat(nodes.place("a", 1)).isEqualTo(Outcome.DUPLICATE);
    }
}
