package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import io.starling.client.WriteBuffer;
import io.starling.client.Writes;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A Java client writes more to three nodes than some link carries. Its writes are removals, which make no feeds. */
class FlowControlTest {
    private static final int WRITES_PER_SECOND = 20_000;
    private static final int WRITES_PER_TICK = WRITES_PER_SECOND / 100;
    private static final int ID_BYTES = 64;

    /** Each link between nodes takes a third of the writes, so it needs over 3.4 Mbit/s. */
    private static final int NARROW_MBIT = 2;

    private static final int CARRIED_PER_SECOND = 3 * NARROW_MBIT * 125_000 / ID_BYTES;

    private final World world = new World(1);
    private final Network network = world.network();
    private final Cluster cluster = new Cluster(world, 3, 1);
    private final Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);
    private final List<Boolean> staleCuts = new ArrayList<>();
    private boolean anySealed;
    private long longestNanos;

    /** How far the last fresh cut held pongs back. */
    private long doubtNanos;

    /** When some car's last report was last given up. */
    private long droppedNanos;

    /** Unless it is 0, the writes are reports of so many cars, whose tags are as long as the ids were. */
    private int cars;

    private boolean sendsTags = true;
    private boolean keepsTags;
    private long seq;

    FlowControlTest() {
        world.runFor(millis(15_000));
        network.tap((from, to, message) -> {
            if (message.hasCut()) {
                staleCuts.add(message.getCut().getClear().getOverdue());
                doubtNanos = staleCuts.contains(true) ? doubtNanos : ClearAges.of(message.getCut());
            }
            anySealed |= message.getCuts().getNotice().getWriter().getSealed();
            return message;
        });
    }

    @Test
    void narrowLinksCarryWhatTheyCanOnceAndLeaveNoStallBehind() {
        StarlingClient client = connect(Duration.ZERO);
        narrowAll(NARROW_MBIT);
        write(client, 3);

        long sentBefore = network.bytesFrom(Cluster.CLIENTS);
        write(client, 2);
        assertThat(outcomes).containsOnlyKeys(Outcome.APPLIED, Outcome.REFUSED);
        assertThat(applied()).isBetween(2 * CARRIED_PER_SECOND * 8 / 10, 2 * CARRIED_PER_SECOND * 11 / 10);
        assertThat(network.bytesFrom(Cluster.CLIENTS) - sentBefore).isLessThan(13L * applied() * ID_BYTES / 10);
        assertThat(staleCuts).containsOnly(true);

        narrowAll(5);
        write(client, 2);
        write(client, 1);
        assertWritesFlow();
        assertThat(network.bytes(Traffic.REPEAT).getOrDefault("batches", 0L))
                .isLessThan(network.bytes(Traffic.LIVE).getOrDefault("batches", 0L) / 10);
        assertThat(staleCuts).as("without the removals that were refused").containsOnly(true);

        write(client, 8);
        write(client, 1);
        assertCalm();
    }

    @Test
    void resultsAreSoonFreshIfTheNextReportsMakeUpForThoseThatWereDropped() {
        StarlingClient client = connect(Duration.ZERO);
        cars = 5000;
        narrowAll(NARROW_MBIT);
        write(client, 5);
        assertThat(outcomes).containsKey(Outcome.REFUSED);

        narrowAll(5);
        write(client, 2);
        write(client, 1);
        assertCalm();
    }

    @Test
    void aClientThatRetriesLosesNothingAndResultsAreStaleUntilItHasCaughtUp() {
        StarlingClient client = connect(Duration.ofSeconds(10));
        narrowAll(NARROW_MBIT);
        write(client, 4);
        assertThat(outcomes).containsOnlyKeys(Outcome.APPLIED);

        narrowAll(5);
        write(client, 1);
        assertThat(staleCuts).containsOnly(true);
        narrowAll(100);
        write(client, 2);
        assertThat(outcomes).containsOnlyKeys(Outcome.APPLIED);
        write(client, 1);
        assertCalm();
    }

    @Test
    void writesThatWaitBehindOthersToTheirObjectsAreGivenUpAsSoon() {
        StarlingClient client = connect(Duration.ZERO);
        cars = 500;
        narrowAll(NARROW_MBIT);
        write(client, 5);
        write(client, 2);
        assertThat(outcomes).containsKeys(Outcome.APPLIED, Outcome.REFUSED);
        assertThat(longestNanos).isLessThan(millis(2000));
        assertThat(staleCuts).containsOnly(true);
    }

    @Test
    void resultsStayStaleUntilTheTagsThatTheClientDroppedAreSentAgain() {
        StarlingClient client = dropTagsInAnOverload();
        sendsTags = false;
        write(client, 4);
        assertThat(staleCuts).containsOnly(true);

        sendsTags = true;
        write(client, 1);
        write(client, 1);
        assertCalm();
    }

    @Test
    void evenIfTheClusterHasEqualTagsThatAreOlder() {
        StarlingClient client = connect(Duration.ZERO);
        cars = 5000;
        keepsTags = true;
        write(client, 1);
        dropLastReportsInAnOverload(client);

        sendsTags = false;
        write(client, 1);
        write(client, 1);
        assertWritesFlow();
        assertThat(staleCuts).containsOnly(true);

        sendsTags = true;
        write(client, 1);
        write(client, 1);
        assertCalm();
    }

    @Test
    void resultsAreFreshAsSoonAsTheLastDroppedWriteIsMadeGood() {
        StarlingClient client = dropTagsInAnOverload();
        world.runFor(millis(1000));
        var all = new WriteBuffer();
        for (int car = 0; car < cars; car++) {
            all.update("car-" + car, ++seq, 13, 52).tags(List.of("free"));
        }

        assertThat(staleCuts).endsWith(true);
        client.write(all, results -> {});
        world.runFor(millis(300));

        assertThat(staleCuts).endsWith(false);
    }

    @Test
    void orUntilTheTimeForARetryIsOver() {
        dropTagsInAnOverload();
        staleCuts.clear();
        world.runFor(droppedNanos + millis(9_500) - world.nanos());
        assertThat(staleCuts).containsOnly(true);
        world.runFor(millis(2_000));
        assertThat(staleCuts).endsWith(false);
    }

    private StarlingClient dropTagsInAnOverload() {
        StarlingClient client = connect(Duration.ZERO);
        cars = 5000;
        dropLastReportsInAnOverload(client);
        return client;
    }

    /**
     * The last reports of all cars come at once, and would take the links over twice as long as a client waits in an overload. So some are
     * dropped, whichever it prefers. The links widen only after that.
     */
    private void dropLastReportsInAnOverload(StarlingClient client) {
        narrowAll(NARROW_MBIT);
        write(client, 4);
        assertThat(outcomes).containsKey(Outcome.REFUSED);

        narrowAll(NARROW_MBIT / 2);
        List<Outcome> last = new ArrayList<>();
        for (int reports = 0; reports < cars; reports += WRITES_PER_TICK) {
            client.write(nextWrites(), results -> {
                for (int i = 0; i < results.size(); i++) {
                    last.add(results.outcome(i));
                    droppedNanos = results.outcome(i) == Outcome.REFUSED ? world.nanos() : droppedNanos;
                }
            });
        }
        assertThat(world.runUntil(() -> last.contains(Outcome.REFUSED), millis(2000)))
                .isTrue();
        narrowAll(100);
        assertThat(world.runUntil(() -> last.size() == cars, millis(2000))).isTrue();
    }

    @Test
    void pongsWaitForWhatIsHeldBackBeforeThatMakesResultsStale() {
        StarlingClient client = connect(Duration.ZERO);
        narrowAll(3);
        write(client, 4);
        assertThat(staleCuts).startsWith(false).endsWith(true);
        assertThat(doubtNanos).isGreaterThan(millis(50));
    }

    @Test
    void oneSlowCopyHoldsNoWriteBack() {
        StarlingClient client = connect(Duration.ZERO);
        network.narrow("n0", "n2", 1);
        network.narrow("n1", "n2", 1);
        write(client, 3);
        assertCalm();
    }

    @Test
    void noLinkCarriesBatchesToANodeThatStillReadsItsDisk() {
        StarlingClient client = connect(Duration.ofSeconds(10));
        long before = network.bytesTo("n2");
        write(client, 1);
        long usualBytes = network.bytesTo("n2") - before;
        world.node("n2").crash();
        world.node("n2").laneDelay(millis(4000), millis(4000));
        cluster.start("n2");
        world.runFor(millis(10));
        world.node("n2").laneDelay(millis(1), millis(1));
        write(client, 2);

        before = network.bytesTo("n2");
        write(client, 1);
        assertThat(network.bytesTo("n2") - before).isLessThan(usualBytes / 5);

        write(client, 3);
        world.node("n1").crash();
        write(client, 1);
        write(client, 1);
        assertThat(applied()).isGreaterThan(WRITES_PER_SECOND * 9 / 10);
    }

    @Test
    void aClientWhoseOwnLinkIsTooNarrowMakesItsSpaceStale() {
        StarlingClient client = connect(Duration.ZERO);
        network.capacity(Cluster.CLIENTS, 5);
        write(client, 3);
        write(client, 2);
        assertThat(outcomes).containsOnlyKeys(Outcome.APPLIED, Outcome.REFUSED);
        assertThat(staleCuts).containsOnly(true);

        network.capacity(Cluster.CLIENTS, 1000);
        write(client, 12);
        write(client, 1);
        assertThat(staleCuts).containsOnly(false);
    }

    private void assertCalm() {
        assertWritesFlow();
        assertThat(staleCuts).containsOnly(false);
    }

    private void assertWritesFlow() {
        assertThat(outcomes).containsOnlyKeys(Outcome.APPLIED);
        assertThat(longestNanos).isLessThan(millis(50));
        assertThat(anySealed).isFalse();
    }

    private int applied() {
        return outcomes.getOrDefault(Outcome.APPLIED, 0);
    }

    private StarlingClient connect(Duration retryFor) {
        StarlingClient client =
                cluster.connect(servers -> ClientOptions.servers(servers).retryFor(retryFor));
        write(client, 1);
        return client;
    }

    private void narrowAll(int mbit) {
        cluster.names().forEach(from -> cluster.names().forEach(to -> network.narrow(from, to, mbit)));
    }

    /** Forgets what was seen before. */
    private void write(StarlingClient client, int seconds) {
        outcomes.clear();
        staleCuts.clear();
        longestNanos = 0;
        for (int tick = 0; tick < 100 * seconds; tick++) {
            long dueNanos = world.nanos();
            client.write(nextWrites(), results -> {
                longestNanos = Math.max(longestNanos, world.nanos() - dueNanos);
                for (int i = 0; i < results.size(); i++) {
                    outcomes.merge(results.get(i).isApplied() ? Outcome.APPLIED : results.outcome(i), 1, Integer::sum);
                }
            });
            world.runFor(millis(10));
        }
    }

    private WriteBuffer nextWrites() {
        byte[] id = new byte[ID_BYTES / 2];
        var buffer = new WriteBuffer();
        for (int i = 0; i < WRITES_PER_TICK; i++) {
            (keepsTags ? new SplittableRandom(seq % cars) : world.random()).nextBytes(id);
            String text = HexFormat.of().formatHex(id);
            if (cars == 0) {
                buffer.add(Writes.remove(text, 1).build());
            } else if (sendsTags) {
                buffer.update("car-" + ++seq % cars, seq, 13, 52).tags(List.of(text));
            } else {
                buffer.update("car-" + ++seq % cars, seq, 13, 52);
            }
        }
        return buffer;
    }
}
