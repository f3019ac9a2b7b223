package io.starling.cluster.node;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.sim.World;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Step;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest(name = "the last machine boots {0} ms later")
    @ValueSource(ints = {0, 8_000})
    void norAreCopiesThatAreStillBeingRead(int lateMillis) {
        List<String> six = List.of("a", "b", "c", "d", "e", "f");
        six.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(15_000));
        checkState(nodes.place("a", 1) == Outcome.APPLIED);

        six.forEach(name -> world.node(name).powerLoss());
        for (String name : six) {
            // The last machine is slower to boot.
            world.runFor(millis(name.equals("f") ? lateMillis : 0));
            // Only the lanes' first jobs take long, and the ledger's is to read its disk.
            world.node(name).laneDelay(millis(20_000), millis(20_000));
            nodes.start(name, ALL);
            world.node(name).laneDelay(millis(1) / 10, millis(1));
        }
        world.runFor(millis(6_000));
        List<String> problems = nodes.status("a").orElseThrow().getProblemsList();
        world.runFor(millis(20_000));
        checkState(nodes.place("a", 1) == Outcome.DUPLICATE, "It needed no help");

        assertThat(problems).noneMatch(problem -> problem.contains("starling recover"));
        assertThat(problems.get(0)).contains("Nodes are reading their logs").endsWith("a, b, c, d, e, f.");
    }
}
