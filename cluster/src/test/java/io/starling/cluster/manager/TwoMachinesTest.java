package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.sim.SimNode;
import org.junit.jupiter.api.Test;

/** Three nodes, of which the last is alone on the second machine, so that every commit waits for it while it is well. */
class TwoMachinesTest {
    private final TestCluster cluster = new TestCluster(3);
    private final SimNode lone = cluster.world.node(name(2));

    TwoMachinesTest() {
        cluster.moveToMachine(1, name(0));
        cluster.world.runFor(millis(8_000));
        cluster.place(500, 10);
    }

    @Test
    void aDiskThatIsMerelySlowIsWaitedFor() {
        lone.laneDelay(millis(200), millis(200));
        cluster.world.runFor(millis(3_000));
        long before = cluster.world.nanos();

        assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);

        assertThat(cluster.world.nanos() - before).isGreaterThan(millis(200));
    }

    @Test
    void aStalledDiskIsNamedAndNotWaitedFor() {
        lone.laneDelay(millis(20_000), millis(20_000));
        cluster.world.runFor(millis(3_000));

        assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
        assertThat(cluster.await(s -> true).getProblemsList())
                .anyMatch(problem -> problem.startsWith("The disk of n2"))
                .anyMatch(problem -> problem.contains("share a machine"));

        lone.laneDelay(millis(1), millis(1));
        cluster.await(s -> s.getProblemsList().stream().allMatch(problem -> problem.contains("half of")));
    }

    @Test
    void aNodeThatReadsItsDiskIsNotWaitedFor() {
        lone.crash();
        cluster.world.runFor(millis(3_000));
        lone.laneDelay(millis(20_000), millis(20_000));
        cluster.start(2);
        cluster.world.runFor(millis(1_000));

        assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
    }

    @Test
    void aNodeMayTakeLongOverItsImages() {
        lone.wipe();
        cluster.world.network().tap((from, to, message) -> message.getLedger().hasImageChunk() ? null : message);
        cluster.start(2);
        cluster.world.runFor(millis(2_000));

        // More steps than the cutter keeps for a shard that stores none.
        for (int step = 0; step < 3_500; step++) {
            assertThat(cluster.place(1, 10)).containsOnly(Outcome.APPLIED);
        }
    }

    @Test
    void aBrokenLinkFromAGatewayIsGoneRound() {
        cluster.world.network().cut(name(0), name(2));
        cluster.world.network().cut(name(2), name(0));
        for (long end = cluster.world.nanos() + millis(12_000);
                cluster.world.nanos() < end;
                cluster.world.runFor(millis(100))) {
            cluster.place(10, 10);
        }

        assertThat(cluster.place(500, 10)).containsOnly(Outcome.APPLIED);
    }
}
