package io.starling.cluster.ledger;

import static io.starling.cluster.ledger.LedgerCluster.LEDGERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Write;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Retention;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.Network;
import io.starling.cluster.wire.CopiesAt;
import io.starling.cluster.wire.Envelope;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a node has reported as stored comes back from its own disk, on the same small heap. */
class RestartAfterBurstsTest {
    private static final long HEAP_BYTES = 32 << 20;

    private final Map<String, long[]> reportedByNode = new HashMap<>();
    private LedgerCluster cluster;
    private Network.Tap fault = (from, to, message) -> message;
    private long seq;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void nodesLagInTurnAndThenLosePowerTogether(long seed) {
        start(seed);
        for (String late : LEDGERS) {
            fault = (from, to, message) -> bringsBatches(late, to, message) ? null : message;
            cluster.run(30);
            fault = (from, to, message) ->
                    bringsBatches(late, to, message) && from.slot() == Address.LEDGER ? null : message;
            burst();
            fault = (from, to, message) -> message;
            cluster.run(700);
        }

        LEDGERS.forEach(this::cutPowerAndCheckDisk);
        LEDGERS.forEach(cluster::boot);

        cluster.awaitHealth();
        cluster.finish();
    }

    @Test
    void aCopyThatWaitsForAnImageKeepsItsStateWhileTheLogIsTrimmed() {
        start(3);
        fault = (from, to, message) -> to.node().equals("d") && message.hasLedger() ? null : message;
        cluster.run(300);
        fault = (from, to, message) ->
                to.node().equals("d") && message.hasLedger() && from.slot() == Address.LEDGER ? null : message;
        cluster.run(8_000);

        cutPowerAndCheckDisk("d");
    }

    private void start(long seed) {
        cluster = new LedgerCluster(seed);
        for (String name : LEDGERS) {
            cluster.world.node(name).crash();
            cluster.world.node(name).heapBytes(HEAP_BYTES);
            cluster.boot(name);
            cluster.awaitHealth();
        }
        cluster.tap = (from, to, message) -> {
            for (CopiesAt stored : message.getCuts().getHoldings().getStoredList()) {
                long[] reported = reportedByNode.computeIfAbsent(from.node(), node -> new long[Shards.COUNT]);
                Masks.forEach(stored.getShards(), shard -> reported[shard] = stored.getStep());
            }
            return fault.pass(from, to, message);
        };
        cluster.run(500);
    }

    private static boolean bringsBatches(String node, Address to, Envelope message) {
        return to.node().equals(node) && message.getLedger().hasBatches();
    }

    /** A quarter of a heap, in small steps. The last has no tags, since the cluster records only such reports. */
    private void burst() {
        byte[] tag = new byte[60];
        for (int request = 0; request <= 128; request++) {
            Write[] writes = new Write[32];
            for (int car = 0; car < writes.length; car++) {
                var write = Write.newBuilder()
                        .setId("large-" + car)
                        .setSeq(++seq)
                        .setLon(1)
                        .setLat(2);
                for (int i = 0; i < 17 && request < 128; i++) {
                    cluster.world.random().nextBytes(tag);
                    write.getTagsBuilder().addValues(HexFormat.of().formatHex(tag));
                }
                writes[car] = write.build();
            }
            cluster.write(writes);
        }
    }

    private void cutPowerAndCheckDisk(String name) {
        cluster.world.node(name).powerLoss();
        var recovery = new LedgerRecovery(cluster.world.node(name).disk(Address.LEDGER), 1);
        recovery.run(Retention.DEFAULT);
        assertThat(recovery.backlog.bytes()).isLessThan(HEAP_BYTES / 8);
        assertThat(recovery.copies)
                .isNotEmpty()
                .allSatisfy(copy -> assertThat(copy.stored)
                        .as("shard %d on %s", copy.shard, name)
                        .isGreaterThanOrEqualTo(reportedByNode.get(name)[copy.shard]));
    }
}
