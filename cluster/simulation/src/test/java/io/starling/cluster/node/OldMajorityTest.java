package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator has recovered one node of three, while the others run out of its reach. */
class OldMajorityTest {
    private final Disaster cluster = new Disaster(1, 3);

    @BeforeEach
    void recoverBehindAPartition() {
        cluster.move("a", 10);
        cluster.world.network().isolate(List.of("a", "spare"));
        cluster.world.runFor(millis(5_000));
        cluster.recover("a");
        cluster.addSecondDisk("a");
    }

    @Test
    void theyServeOnAsAClusterOfAnotherIdWhoseWritesNeverReachTheRecoveredOne() {
        assertThat(cluster.nodes.place("b", 2)).isEqualTo(Outcome.APPLIED);

        assertThat(cluster.nodes.status("b").orElseThrow().getClusterId())
                .isNotEqualTo(cluster.nodes.status("a").orElseThrow().getClusterId());
        assertThat(cluster.nodes.place("a", 1)).isEqualTo(Outcome.APPLIED);
    }
}
