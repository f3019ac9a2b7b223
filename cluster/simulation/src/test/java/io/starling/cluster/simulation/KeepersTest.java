package io.starling.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's letter names its machine, and b1 is lost. */
class KeepersTest {
    private final Keepers keepers = new Keepers();

    @Test
    void anAcknowledgementIsJudgedByTheCopiesOfItsOwnTime() {
        keep(10, "a1", "a2", "b1");
        assertThatThrownBy(() -> acknowledge(15)).isInstanceOf(Violation.class);

        keep(20, "a1", "a2", "c1");
        acknowledge(15);

        keep(30, "a1", "a2", "a3");
        acknowledge(25);
        assertThatThrownBy(() -> acknowledge(35)).isInstanceOf(Violation.class);
    }

    private void keep(long nanos, String... nodes) {
        var shard = Shard.newBuilder().addAllReplicas(List.of(nodes));
        keepers.observe(View.newBuilder().setVersion(nanos).addShards(shard).build(), nanos);
    }

    private void acknowledge(long bornNanos) {
        keepers.requireTwoMachines(bornNanos, "b1", node -> node.substring(0, 1));
    }
}
