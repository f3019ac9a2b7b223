package io.starling.cluster.ledger;

import static io.starling.cluster.ledger.LedgerCluster.LEDGERS;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Retention;
import io.starling.cluster.sim.SimDisk;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplayedEventsTest {
    private static final int CARS = 1_000;

    private final LedgerCluster cluster = new LedgerCluster(1);
    private final SimDisk disk = cluster.world.node("a").disk(Address.LEDGER);

    @Test
    void aRestartNeedsLittleMoreDiskThanTheNodeHadTaken() {
        cluster.loaded = false;
        cluster.retention = new Retention(Retention.DEFAULT.micros(), 1 << 20);
        restartAll();
        cluster.awaitHealth();
        for (int zone = 0; zone < 10; zone++) {
            var fence = Fence.newBuilder()
                    .setName("zone-" + zone)
                    .setVersion(1)
                    .setChannel("all")
                    .setCircle(Circle.newBuilder().setLon(1).setLat(0).setMeters(100));
            cluster.change(FenceOp.newBuilder().setPut(fence).build());
        }
        IntStream.rangeClosed(1, 30).forEach(this::driveInOrOut);
        cluster.run(1_000);
        long mostBytes = 2 * disk.bytes();

        restartAll();
        cluster.world.runUntil(() -> disk.bytes() > mostBytes, millis(3_000));

        assertThat(disk.bytes()).isLessThanOrEqualTo(mostBytes);
    }

    private void driveInOrOut(int seq) {
        cluster.write(IntStream.range(0, CARS)
                .mapToObj(car -> Write.newBuilder()
                        .setId("car-" + car)
                        .setSeq(seq)
                        .setLon(seq % 2)
                        .setLat(0)
                        .build())
                .toArray(Write[]::new));
    }

    private void restartAll() {
        LEDGERS.forEach(node -> cluster.world.node(node).crash());
        LEDGERS.forEach(cluster::boot);
    }
}
