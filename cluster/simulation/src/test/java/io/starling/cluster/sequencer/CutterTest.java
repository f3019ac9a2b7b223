package io.starling.cluster.sequencer;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.NodeSettings.Role;
import io.starling.cluster.node.Node;
import io.starling.cluster.node.Operator;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** Three voters, two gateways and three ledger nodes, in simulated time. */
class CutterTest {
    private static final List<String> VOTERS = List.of("a", "b", "c");
    private static final List<String> GATEWAYS = List.of("g", "h");
    private static final List<String> LEDGERS = List.of("x", "y", "z");
    private static final long ROUND_MS = 8;
    private static final long STREAMING_ROUND_MS = 20;

    /** By ledger node and gateway, the newest batch on disk. */
    private final Map<String, Map<Object, Long>> syncedBatches = new HashMap<>();

    private final List<Long> unspreadAckNanos = new ArrayList<>();
    private long spreadNanos;
    private final Operator operator = new Operator();
    private final Map<String, Node> nodes = new HashMap<>();
    private final Map<Long, Long> longestAckByCut = new HashMap<>();
    private World world;
    private String leader;
    private long newestCut;
    private long seq;
    private long longestAckNanos;
    private boolean shortRounds;

    /** The most by which the proof of freshness has lagged at the gateway g. */
    private long longestUnprovedNanos;

    private void found(long seed) {
        world = new World(seed);
        world.network().delay(millis(1) / 10, millis(1) / 5);
        world.network().tap(this::observe);
        VOTERS.forEach(name -> start(name, Role.VOTER));
        GATEWAYS.forEach(name -> start(name, Role.REGIONS));
        LEDGERS.forEach(name -> start(name, Role.LEDGER));
        world.runFor(millis(20_000));
        assertThat(write()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aQuietClusterCutsAtOnce() {
        found(1);
        for (int i = 0; i < 20; i++) {
            world.runFor(millis(37));
            write();
        }
        assertThat(longestAckNanos).isLessThan(millis(ROUND_MS));
    }

    @CartesianTest(name = "syncs of {0} ms, seed {1}")
    void aBusyClusterCutsOnceARoundAndWaitsForNothingButItsDisks(
            @Values(ints = {1, 5, 9, 20}) int syncMs, @IntRangeSource(from = 1, to = 12, closed = true) int seed) {
        found(seed);
        if (syncMs > ROUND_MS) {
            world.network().tap(this::keepARoundsBatchesTogether);
        }

        runBusily(syncMs);

        assertThat(longestAckNanos).isLessThan(usualAckNanos(syncMs));
    }

    /** Here nothing holds a round's batches together. The bound holds for each write that met no round spread over two syncs. */
    @CartesianTest(name = "syncs of {0} ms, seed {1}")
    void soDoesOneWhoseBatchesComeAsTheyWill(
            @Values(ints = {9, 20}) int syncMs, @IntRangeSource(from = 1, to = 6, closed = true) int seed) {
        found(seed);
        world.network().tap(this::noteSpreadRounds);

        runBusily(syncMs);

        assertThat(unspreadAckNanos).hasSizeGreaterThan(3_000).allMatch(nanos -> nanos < usualAckNanos(syncMs));
    }

    /** A disk that is never idle may begin a sync between two batches of a round. The first then waits for the other. */
    @CartesianTest(name = "syncs of {0} ms, seed {1}")
    void aRoundThatIsSpreadOverTwoSyncsIsRareAndCostsOneMoreRoundAtMost(
            @Values(ints = {9, 20}) int syncMs, @IntRangeSource(from = 1, to = 12, closed = true) int seed) {
        found(seed);

        runBusily(syncMs);

        assertThat(longestAckNanos).isLessThan(usualAckNanos(syncMs) + millis(ROUND_MS));
        assertThat(longestAckByCut.values())
                .filteredOn(nanos -> nanos >= usualAckNanos(syncMs))
                .hasSizeLessThan(5);
    }

    @Test
    void aStreamOfWritesGetsLongRoundsAndACallerWhoAwaitsEachReplyShortOnes() {
        found(1);
        GATEWAYS.forEach(gateway -> keepWriting(gateway, world.nanos() + millis(3000)));
        world.runFor(millis(1000));
        long before = newestCut;
        world.runFor(millis(50 * STREAMING_ROUND_MS));
        assertThat(newestCut - before).isBetween(49L, 51L);
        assertThat(longestAckNanos).isLessThan(millis(STREAMING_ROUND_MS + 5));

        for (long end = world.nanos() + millis(2000); world.nanos() < end; ) {
            write();
        }
        longestAckNanos = 0;
        for (int i = 0; i < 50; i++) {
            write();
        }
        assertThat(longestAckNanos).isLessThan(usualAckNanos(1));
    }

    private void runBusily(int syncMs) {
        shortRounds = true;
        LEDGERS.forEach(name -> world.node(name).laneDelay(millis(syncMs), millis(syncMs)));
        GATEWAYS.forEach(gateway -> keepWriting(gateway, Long.MAX_VALUE));
        world.runFor(millis(1000));
        long before = newestCut;
        longestAckNanos = 0;
        longestAckByCut.clear();
        unspreadAckNanos.clear();
        world.runFor(millis(250 * ROUND_MS));
        assertThat(newestCut - before).isLessThanOrEqualTo(251);
        assertThat(longestAckByCut).hasSizeGreaterThan(50);
    }

    /** A sync that begins while another is under way waits for that one, so a slow disk counts twice. */
    private static long usualAckNanos(int syncMs) {
        return millis(ROUND_MS + (syncMs < ROUND_MS ? 1L : 2L) * syncMs + 4);
    }

    /** A sync that has spread a round has stored more batches of one gateway than of the other. */
    private Envelope noteSpreadRounds(Address from, Address to, Envelope message) {
        if (message.getCuts().hasHoldings()) {
            Map<Object, Long> synced = syncedBatches.computeIfAbsent(from.node(), node -> new HashMap<>());
            Map<Object, Long> before = Map.copyOf(synced);
            message.getCuts().getHoldings().getBatchesList().stream()
                    .filter(batch -> batch.getShards() != 0)
                    .forEach(batch -> synced.merge(batch.getWriter(), batch.getNumber(), Math::max));
            if (before.keySet().stream()
                            .map(writer -> synced.get(writer) - before.get(writer))
                            .distinct()
                            .count()
                    > 1) {
                spreadNanos = world.nanos();
            }
        }
        return observe(from, to, message);
    }

    /** The ledger sleeps until both gateways' batches have come. That delay counts against the bound. */
    private Envelope keepARoundsBatchesTogether(Address from, Address to, Envelope message) {
        if (from.slot() == Address.WRITES && message.getLedger().hasBatches()) {
            world.node(to.node()).stall(Address.LEDGER, millis(1));
        }
        return observe(from, to, message);
    }

    @Test
    void aGatewayThatReachesNoLedgerNodeMakesNobodyStaleOnceItsClientsHaveLeft() {
        found(1);
        keepWriting("g", Long.MAX_VALUE);
        keepWriting("h", world.nanos() + millis(1150));
        world.runFor(millis(1000));
        LEDGERS.forEach(name -> world.network().cut("h", name));
        longestUnprovedNanos = 0;
        world.runFor(millis(5000));
        assertThat(longestUnprovedNanos).isBetween(millis(200), millis(450));
    }

    @ParameterizedTest
    @CsvSource({"LIVE, true", "BULK, true", "LIVE, false", "BULK, false"})
    void aLargeRequestGetsTimeToReachTheLedgerAndOnlyALiveOneIsWaitedFor(Arrival.Kind kind, boolean far) {
        found(1);
        keepWriting("h", Long.MAX_VALUE);
        world.runFor(millis(1000));
        var request = WriteRequest.newBuilder();
        for (int i = 0; i < 50_000; i++) {
            request.addWrites(Write.newBuilder()
                    .setId("%064d".formatted(i))
                    .setSeq(1)
                    .setLon(13)
                    .setLat(52));
        }
        List<Outcome> outcomes = new ArrayList<>();
        if (far) {
            LEDGERS.forEach(ledger -> world.network().lengthen("g", ledger, millis(500)));
        } else {
            LEDGERS.forEach(ledger -> world.network().narrow("g", ledger, 4));
        }
        longestUnprovedNanos = 0;

        var writes = nodes.get("g").ports().orElseThrow().writes();
        writes.write(
                request.build(), new Arrival(writes.nanos(), kind), reply -> outcomes.addAll(reply.getOutcomesList()));
        world.runUntil(() -> !outcomes.isEmpty(), millis(5000));

        assertThat(Set.copyOf(outcomes)).containsOnly(Outcome.APPLIED);
        assertThat(longestUnprovedNanos > millis(400)).isEqualTo(kind == Arrival.Kind.LIVE);
    }

    @Test
    void aLoadThatIsNotLiveMayWaitBehindWhatFillsItsLinks() {
        found(1);
        keepWriting("h", Long.MAX_VALUE);
        world.runFor(millis(1000));
        var request = WriteRequest.newBuilder()
                .addWrites(Write.newBuilder().setId("car").setSeq(1).setLon(13).setLat(52));
        List<Outcome> outcomes = new ArrayList<>();
        LEDGERS.forEach(ledger -> world.network().lengthen("g", ledger, millis(500)));
        longestUnprovedNanos = 0;

        var writes = nodes.get("g").ports().orElseThrow().writes();
        var arrival = new Arrival(writes.nanos(), Arrival.Kind.BULK);
        writes.write(request.build(), arrival, reply -> outcomes.add(reply.getOutcomes(0)));
        world.runUntil(() -> !outcomes.isEmpty(), millis(5000));

        assertThat(outcomes).containsExactly(Outcome.APPLIED);
        assertThat(longestUnprovedNanos).isLessThan(millis(400));
    }

    @Test
    void aLeaderWithATenthOfItsCpuMakesNobodyStaleAndHandsOver() {
        found(1);
        GATEWAYS.forEach(gateway -> keepWriting(gateway, Long.MAX_VALUE));
        world.runFor(millis(1000));
        String slow = leader;
        longestUnprovedNanos = 0;
        // Each pause is too short for an election.
        for (int i = 0; i < 200; i++) {
            longestAckNanos = i == 150 ? 0 : longestAckNanos;
            world.node(slow).pause();
            world.runFor(millis(54));
            world.node(slow).resume();
            world.runFor(millis(6));
            assertThat(longestAckNanos).isLessThan(millis(200));
        }
        assertThat(longestUnprovedNanos).isLessThan(millis(450));
        assertThat(leader).isNotEqualTo(slow);
        assertThat(longestAckNanos).isLessThan(millis(30));
    }

    @Test
    void aLeaderWhoseSequencerAloneIsLateHandsOver() {
        found(1);
        GATEWAYS.forEach(gateway -> keepWriting(gateway, Long.MAX_VALUE));
        String slow = leader;

        for (int i = 0; i < 250; i++) {
            world.node(slow).stall(Address.SEQUENCER, millis(54));
            world.runFor(millis(60));
        }

        assertThat(leader).isNotEqualTo(slow);
    }

    @Test
    void aLeaderBehindASlowNetworkHandsOver() {
        found(1);
        String slow = leader;
        for (String other : nodes.keySet()) {
            if (!other.equals(slow)) {
                world.network().lengthen(slow, other, millis(25));
                world.network().lengthen(other, slow, millis(25));
            }
        }

        world.runFor(millis(10_000));

        assertThat(leader).isNotEqualTo(slow);
    }

    @Test
    void aNetworkThatIsSlowForAllMovesNoLead() {
        found(1);
        String first = leader;
        world.network().delay(millis(20), millis(25));

        world.runFor(millis(20_000));

        assertThat(leader).isEqualTo(first);
    }

    @Test
    void theLeadGoesRoundEverMoreSlowlyIfLeadingMakesANodeSlow() {
        assertThat(lateHandOversOfSlowLeaders(4_000))
                .as("in the third and fourth minutes")
                .isLessThanOrEqualTo(4);
    }

    @Test
    void andComesToRest() {
        assertThat(lateHandOversOfSlowLeaders(7_000))
                .as("in the third to seventh minutes")
                .isZero();
    }

    @Test
    void afterEachVoterHasHadOneTurn() {
        found(1);
        List<String> leaders = new ArrayList<>(List.of(leader));
        for (int i = 0; i < 1_000; i++) {
            String before = leader;
            world.node(before).pause();
            world.runFor(millis(45));
            world.node(before).resume();
            world.runFor(millis(15));
            if (!leader.equals(before)) {
                leaders.add(leader);
            }
        }

        assertThat(leaders).containsExactlyInAnyOrderElementsOf(VOTERS);
    }

    @Test
    void butMovesAgainOnceALeaderHasKeptUp() {
        lateHandOversOfSlowLeaders(1_000);
        world.runFor(millis(30_000));
        String slow = leader;

        for (int i = 0; i < 250; i++) {
            world.node(slow).stall(Address.SEQUENCER, millis(54));
            world.runFor(millis(60));
        }

        assertThat(leader).isNotEqualTo(slow);
    }

    /** Pauses whoever leads so many times, and counts from the third minute on. */
    private int lateHandOversOfSlowLeaders(int pauses) {
        found(1);
        int handOvers = 0;
        for (int i = 0; i < pauses; i++) {
            String before = leader;
            world.node(before).pause();
            world.runFor(millis(54));
            world.node(before).resume();
            world.runFor(millis(6));
            handOvers += i >= 2_000 && !leader.equals(before) ? 1 : 0;
        }
        return handOvers;
    }

    /** The cutter must keep every step for them, so after a while it stops. */
    @Test
    void cutsResumeWhenTwoLedgerNodesReturnAfterLong() {
        found(1);
        world.node("y").powerLoss();
        world.node("z").powerLoss();
        long before;
        do {
            before = newestCut;
            world.runFor(millis(10_000));
        } while (newestCut > before && world.nanos() < millis(1_000_000));
        assertThat(newestCut).as("the cuts have stopped").isEqualTo(before);

        // Each misses the cut that admits it, since it still reads its disk.
        for (String name : List.of("y", "z")) {
            world.node(name).laneDelay(millis(1000), millis(1000));
            start(name, Role.LEDGER);
            world.runFor(millis(1));
            world.node(name).laneDelay(millis(1) / 10, millis(1));
            world.runFor(millis(10_000));
            assertThat(write()).isEqualTo(Outcome.APPLIED);
        }
    }

    private void start(String name, Role role) {
        String api = GATEWAYS.contains(name) ? name + ":7000" : "";
        var settings = new NodeSettings(name, VOTERS, api, name, "", 1, EnumSet.of(role));
        nodes.put(name, operator.start(settings, world.node(name).boot()));
    }

    private Envelope observe(Address from, Address to, Envelope message) {
        leader = message.getCuts().hasNotice() ? from.node() : leader;
        newestCut = Math.max(newestCut, message.getCuts().getNotice().getNumber());
        if (to.node().equals("g") && message.getCut().hasCoveredNanos()) {
            long nowNanos = nodes.get("g").ports().orElseThrow().writes().nanos();
            longestUnprovedNanos =
                    Math.max(longestUnprovedNanos, nowNanos - message.getCut().getCoveredNanos());
        }
        return shortRounds ? ShortRounds.pass(from, to, message) : message;
    }

    private void keepWriting(String gateway, long untilNanos) {
        send(gateway, outcome -> {});
        if (world.nanos() < untilNanos) {
            world.after(millis(1), () -> keepWriting(gateway, untilNanos));
        }
    }

    private Outcome write() {
        List<Outcome> outcomes = new ArrayList<>();
        send("g", outcomes::add);
        world.runUntil(() -> !outcomes.isEmpty(), millis(10_000));
        return outcomes.get(0);
    }

    private void send(String gateway, Consumer<Outcome> then) {
        var request = WriteRequest.newBuilder()
                .addWrites(Write.newBuilder()
                        .setId(gateway)
                        .setSeq(++seq)
                        .setLon(13)
                        .setLat(52));
        long sentNanos = world.nanos();
        nodes.get(gateway).ports().orElseThrow().writes().write(request.build(), reply -> {
            longestAckNanos = Math.max(longestAckNanos, world.nanos() - sentNanos);
            longestAckByCut.merge(reply.getSnapshots(0), world.nanos() - sentNanos, Math::max);
            if (spreadNanos < sentNanos) {
                unspreadAckNanos.add(world.nanos() - sentNanos);
            }
            then.accept(reply.getOutcomes(0));
        });
    }
}
