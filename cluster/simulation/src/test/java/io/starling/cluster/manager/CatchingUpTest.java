package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.ClusterStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Copies that are behind get what they lack, and are not called up to date before. */
class CatchingUpTest {
    @Test
    void oneBrokenLinkLeavesNoCopyBehind() {
        var cluster = new TestCluster(3);
        String leader = cluster.await(s -> true).getLeader();
        List<String> ends = IntStream.range(0, 3)
                .mapToObj(TestCluster::name)
                .filter(node -> !node.equals(leader))
                .toList();
        cluster.world.runFor(millis(6_000));
        cluster.world.network().cut(ends.get(0), ends.get(1));
        cluster.world.network().cut(ends.get(1), ends.get(0));
        int[] unanswered = {0};
        cluster.world.network().tap((from, to, message) -> {
            unanswered[0] += message.getLedger().hasWanted() && !to.node().equals(leader) ? 1 : 0;
            return message;
        });

        for (int round = 0; round < 600; round++) {
            cluster.place(ends.get(round % 2), 100, 10);
        }

        assertThat(unanswered[0]).as("asks over the broken link").isLessThan(30);
        assertThat(cluster.await(s -> true).getShardsList()).allMatch(shard -> shard.getCopies() == 3);
    }

    @Test
    void anEmptiedNodeGetsItsCopiesOverASlowLink() {
        var cluster = new TestCluster(3);
        cluster.place(2_000, 10);
        cluster.world.runFor(millis(10_000));
        cluster.world.node(name(2)).wipe();
        cluster.world.network().tap(new SlowImages(cluster.world));

        cluster.start(2);

        cluster.world.runFor(millis(45_000));
        assertThat(cluster.await(s -> true).getShardsList()).allMatch(shard -> shard.getCopies() == 3);
    }

    @Test
    void aCopyThatNeedsAnImageIsNeverCalledCaughtUp() {
        var cluster = new TestCluster(3);
        cluster.place(500, 10);
        int node = cluster.await(s -> true).getLeader().equals(name(2)) ? 1 : 2;
        cluster.world.runFor(millis(1_000));
        int process = cluster.await(s -> true).getNodes(node).getProcess();
        cluster.world.node(name(node)).crash();
        cluster.world.network().tap((from, to, message) -> message.getLedger().hasImageChunk() ? null : message);
        cluster.world.runFor(millis(3_000));

        cluster.start(node);

        for (int look = 0; look < 200; look++) {
            ClusterStatus status = cluster.status(0).orElseThrow();
            assertThat(status.getNodes(node).getProcess() != process
                            && status.getNodes(node).getCaughtUp())
                    .isFalse();
            cluster.world.runFor(millis(10));
        }
    }

    /** One link for all chunks, of which each takes as long as a full one does at 10 Mbit/s. */
    private static final class SlowImages implements Network.Tap {
        private final World world;
        private long freeNanos;
        private boolean releasing;

        SlowImages(World world) {
            this.world = world;
        }

        @Override
        public @Nullable Envelope pass(Address from, Address to, Envelope message) {
            if (message.getLedger().getImageChunk().hasQueued() && world.nanos() <= freeNanos) {
                // The sender cannot see this queue, as it would that of a link.
                Envelope.Builder truth = message.toBuilder();
                truth.getLedgerBuilder().getImageChunkBuilder().setQueued(true);
                return truth.build();
            } else if (releasing || message.getLedger().getImageChunk().getPartsCount() == 0) {
                return message;
            }
            Envelope kept = copyOf(message);
            freeNanos = Math.max(freeNanos, world.nanos()) + millis(420);
            var env = world.node(from.node()).env(from.slot());
            world.after(
                    freeNanos - world.nanos(),
                    () -> env.execute(() -> {
                        releasing = true;
                        env.send(to, kept);
                        releasing = false;
                    }));
            return null;
        }

        private static Envelope copyOf(Envelope message) {
            try {
                return Envelope.parseFrom(message.toByteArray());
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }
    }
}
