package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ComplaintsTest {
    private static final List<String> SEEDS = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();

    @Test
    void anyNodesStatusListsAComplaintUntilItIsWithdrawn() {
        SEEDS.forEach(name -> nodes.start(name, SEEDS));
        nodes.world.runFor(millis(10_000));

        assertThat(problemsAfter("keeps its earlier tokens")).containsExactly("Node c keeps its earlier tokens.");
        assertThat(problemsAfter("")).isEmpty();
    }

    private List<String> problemsAfter(String complaint) {
        nodes.ports("c").admin().complain(complaint);
        nodes.world.runFor(millis(3000));
        return nodes.status("a").orElseThrow().getProblemsList();
    }
}
