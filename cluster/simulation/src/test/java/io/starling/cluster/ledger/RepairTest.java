package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.ImageAsk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A copy catches up while its node's link or disk has little to spare. */
class RepairTest {
    private final LedgerCluster cluster = new LedgerCluster(1);
    private final Network network = cluster.world.network();
    private final String victim = cluster.awaitHealth().getLeader().equals("d") ? "c" : "d";

    @Test
    void aCopyThatWasAwayForSecondsNeedsNoImageEvenOnASmallHeap() {
        SimNode node = cluster.world.node(victim);
        fill(150_000);
        node.crash();
        node.heapBytes(32 << 20);
        cluster.writesPerRequest = 50;
        cluster.run(5000);
        // Once it has caught up, others take over the copies that its heap is too small for, and those do need images.
        cluster.tap = (from, to, message) -> {
            assertThat(to.node().equals(victim) && message.getLedger().hasImageChunk())
                    .as("it is sent an image")
                    .isFalse();
            return message;
        };

        network.capacity(victim, 8);
        cluster.longestAckNanos = 0;
        cluster.boot(victim);
        cluster.awaitHealth();

        assertThat(cluster.longestAckNanos).isLessThan(World.millis(50));
        network.capacity(victim, 1000);
        cluster.finish();
    }

    @Test
    void aCopyTakesAnImageIfThatIsLessThanItHasMissed() {
        cluster.world.node(victim).crash();
        SplittableRandom random = cluster.world.random();
        for (int seq = 1; seq <= 100; seq++) {
            Write[] writes = new Write[1000];
            for (int car = 0; car < writes.length; car++) {
                byte[] tag = new byte[60];
                random.nextBytes(tag);
                var write = Write.newBuilder()
                        .setId("car-" + car)
                        .setSeq(seq)
                        .setLon(1)
                        .setLat(2);
                write.getTagsBuilder().addValues(HexFormat.of().formatHex(tag));
                writes[car] = write.build();
            }
            cluster.write(writes);
        }
        cluster.run(1000);

        cluster.boot(victim);
        cluster.awaitHealth();

        assertThat(imageBytes()).isBetween(1L, 1L << 20);
    }

    @Test
    void imagesBeginOneAfterAnother() {
        fill(1_000);
        List<Long> begunNanos = new ArrayList<>();
        cluster.tap = (from, to, message) -> {
            ImageAsk ask = message.getLedger().getImageAsk();
            if (message.getLedger().hasImageAsk() && !ask.getReminder() && ask.getAfter() == 0) {
                begunNanos.add(cluster.world.nanos());
            }
            return message;
        };

        cluster.world.node(victim).wipe();
        cluster.boot(victim);
        cluster.awaitHealth();

        assertThat(begunNanos).hasSizeGreaterThanOrEqualTo(48).doesNotHaveDuplicates();
    }

    @Test
    void anEmptiedNodeOnASlowLinkGetsEachImageOnce() {
        fill(50_000);
        Set<String> chunks = new HashSet<>();
        cluster.tap = (from, to, message) -> {
            ImageAsk ask = message.getLedger().getImageAsk();
            if (message.getLedger().hasImageAsk() && !ask.getReminder()) {
                assertThat(chunks.add(from.node() + ask.getShard() + " " + ask.getAfter()))
                        .isTrue();
            }
            return message;
        };
        network.capacity(victim, 3);

        cluster.world.node(victim).wipe();
        cluster.boot(victim);
        cluster.awaitHealth();

        assertThat(chunks).hasSizeGreaterThanOrEqualTo(48);
    }

    @Test
    void aDiskThatIsTooSlowIsNamed() {
        fill(50_000);
        cluster.writesPerRequest = 50;
        cluster.run(15_000);
        SimNode node = cluster.world.node(victim);
        long before = node.bytesWritten();
        cluster.run(5000);
        double need = (node.bytesWritten() - before) / 5e6;

        node.diskCapacity(need / 2);
        cluster.run(3000);

        assertThat(cluster.<ClusterStatus>call(cluster.admin::status).getNodesList())
                .allSatisfy(each -> assertThat(each.getShortOfList())
                        .isEqualTo(each.getName().equals(victim) ? List.of("disk") : List.of()));
    }

    private void fill(int objects) {
        cluster.objects = objects;
        cluster.writesPerRequest = objects / 250;
        cluster.run(2000);
        cluster.writesPerRequest = 10;
        cluster.run(1000);
    }

    private long imageBytes() {
        return network.bytes(Traffic.REPAIR).getOrDefault("images", 0L);
    }
}
