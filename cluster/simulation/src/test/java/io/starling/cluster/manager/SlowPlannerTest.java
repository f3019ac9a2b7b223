package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Address;
import org.junit.jupiter.api.Test;

/** Each turn of the planner takes two seconds, as it may among a thousand nodes on busy cores. */
class SlowPlannerTest {
    private final TestCluster cluster = new TestCluster(7);

    @Test
    void noWriteIsRefusedAndNobodyIsTakenForSilent() {
        cluster.place(10, 10);
        slowDownPlanners();

        assertServes(name(0));

        cluster.world.nodes().forEach(node -> node.asideDelay(0));
        assertThat(cluster.await(status -> true).getProblemsList()).isEmpty();
    }

    @Test
    void aNewLeaderRenewsTheLeasesBeforeItHasPlanned() {
        cluster.place(10, 10);
        String leader = cluster.await(status -> true).getLeader();
        slowDownPlanners();

        cluster.world.node(leader).stall(Address.SEQUENCER, millis(1_000));
        cluster.world.runFor(millis(600));

        assertServes(name(leader.equals(name(0)) ? 1 : 0));
    }

    private void slowDownPlanners() {
        cluster.world.nodes().forEach(node -> node.asideDelay(millis(2_000)));
    }

    private void assertServes(String gateway) {
        for (long endNanos = cluster.world.nanos() + millis(6_000); cluster.world.nanos() < endNanos; ) {
            assertThat(cluster.refusal(gateway)).isEmpty();
            assertThat(cluster.place(gateway, 10, 10)).containsOnly(Outcome.APPLIED);
            cluster.world.runFor(millis(50));
        }
    }
}
