package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A batch reaches a node once, unless it is lost. */
class ResendTest {
    private final LedgerCluster cluster = new LedgerCluster(1);
    private final List<String> delivered = new ArrayList<>();
    private boolean losing;
    private boolean anyFull;
    private int pulled;

    ResendTest() {
        cluster.tap = (from, to, message) -> {
            anyFull |= message.getLedger().getReceipt().getFull();
            var batches = message.getLedger().getBatches().getBatchesList();
            if (from.slot() != Address.WRITES) {
                pulled += batches.size();
            } else if (losing && !batches.isEmpty()) {
                return null;
            } else {
                batches.forEach(batch -> delivered.add(to.node() + " " + batch.getNumber()));
            }
            return message;
        };
    }

    @Test
    void whatIsOnlyHeldUpIsNotSentAgain() {
        LedgerCluster.LEDGERS.forEach(node -> cluster.world.node(node).stall(Address.LEDGER, World.millis(600)));
        cluster.run(1000);
        assertEachCameOnce();
    }

    @Test
    void aNodeThatIsFullGetsNoBatchesUntilItHasRoom() {
        String victim = cluster.awaitHealth().getLeader().equals("c") ? "b" : "c";
        var node = cluster.world.node(victim);
        cluster.world.node("d").crash(); // So that the copies have nowhere to move.
        cluster.run(10_000);
        node.crash();
        node.heapBytes(8 << 20);
        cluster.boot(victim);
        cluster.run(2000);
        node.laneDelay(World.millis(3000), World.millis(3000));
        cluster.objects = 10_000;
        cluster.writesPerRequest = 1000;
        assertThat(cluster.world.runUntil(() -> anyFull, World.millis(2500))).isTrue();
        cluster.writesPerRequest = 10;
        cluster.run(20);
        delivered.clear();
        cluster.run(200);
        assertThat(delivered).isNotEmpty().noneMatch(batch -> batch.startsWith(victim));

        node.laneDelay(0, 0);
        cluster.run(6000);
        assertThat(delivered).anyMatch(batch -> batch.startsWith(victim));
    }

    @Test
    void whatIsLostIsSentAgainOnce() {
        losing = true;
        cluster.run(30);
        losing = false;
        cluster.run(500);
        assertEachCameOnce();
        assertThat(cluster.longestAckNanos).isLessThan(World.millis(250));
    }

    @Test
    @ExpectedToFail(value = "it asks them in a burst once in about 40 stalls", withExceptions = AssertionError.class)
    void aCopyThatKeepsGettingItsBatchesLateSoonStopsAskingItsPeersForThem() {
        assertFewPullsInEach(10, 600); // So many that no timing gets through without a burst.
    }

    @Test
    void inTheLongRunItAsksThemForFew() {
        assertFewPullsInEach(60, 60);
    }

    /** After twenty stalls, the bound holds for each span of so many among those that follow. */
    private void assertFewPullsInEach(int span, int all) {
        String victim = cluster.awaitHealth().getLeader().equals("d") ? "c" : "d";
        cluster.objects = 100_000;
        cluster.writesPerRequest = 200;
        stall(victim, 20);

        for (int stalls = 0; stalls < all; stalls += span) {
            pulled = 0;
            delivered.clear();
            stall(victim, span);
            assertThat(pulled).isLessThan(delivered.size() / 20);
        }
    }

    private void stall(String victim, int times) {
        for (int stalls = 0; stalls < times; stalls++) {
            cluster.world.network().hold("gateway", victim);
            cluster.run(150);
            cluster.world.network().heal();
        }
    }

    private void assertEachCameOnce() {
        cluster.finish();
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED);
        assertThat(delivered).isNotEmpty().doesNotHaveDuplicates();
    }
}
