package io.starling.cluster.ledger;

import static io.starling.cluster.ledger.LedgerCluster.LEDGERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Filter;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Mark;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.files.SegmentWriter;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.sequencer.ShortRounds;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.LogRecord;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriterRun;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerTest {
    private static final int SMALL_HEAP = 32 << 20;

    /** {@code -Dledger.seeds=N} runs more. */
    static Stream<Arguments> seeds() {
        return LongStream.range(0, Long.getLong("ledger.seeds", 6))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
    }

    @ParameterizedTest(name = "seed {0}, long ids: {1}")
    @MethodSource("seeds")
    void outcomesStayTrueUnderFaults(long seed, boolean longIds) {
        var cluster = new LedgerCluster(seed);
        SplittableRandom random = cluster.world.random();
        cluster.idPrefix = longIds ? "long-".repeat(12) : cluster.idPrefix; // Their rows are shortened.
        double cutLoss = random.nextDouble(0.3);
        cluster.tap = (from, to, message) -> message.hasCuts() && random.nextDouble() < cutLoss ? null : message;
        cluster.world.network().loss(random.nextDouble(0.01));
        cluster.world.network().stalls(0.001, World.millis(400));
        for (int fault = 0; fault < 6; fault++) {
            SimNode node = cluster.world.node(LEDGERS.get(random.nextInt(LEDGERS.size())));
            node.laneDelay(100_000, World.millis(random.nextInt(1, 30)));
            boolean corrupted = inject(cluster, node, random);
            cluster.run(random.nextInt(3) == 0 ? 2500 : random.nextInt(200));
            cluster.world.network().heal();
            node.resume();
            if (corrupted) {
                cluster.boot(node.name());
            }
            LEDGERS.stream().filter(name -> !cluster.world.node(name).up()).forEach(cluster::boot);
            cluster.run(random.nextInt(20, 300));
        }
        cluster.world.network().loss(0);
        cluster.tap = (from, to, message) -> message;
        LEDGERS.forEach(node -> cluster.drain(node, true));
        cluster.finish();
        assertThat(cluster.outcomes.get(Outcome.APPLIED)).isPositive();
    }

    /** Returns whether it has corrupted the node's disk. */
    private static boolean inject(LedgerCluster cluster, SimNode node, SplittableRandom random) {
        switch (random.nextInt(10)) {
            case 0 -> node.crash();
            case 1 -> node.powerLoss();
            case 2 -> LEDGERS.forEach(name -> cluster.world.node(name).powerLoss());
            case 3 -> cluster.world.network().isolate(List.of(node.name()));
            case 4 -> node.pause();
            case 5 -> cluster.world.network().hold("gateway", node.name());
            case 6 -> cluster.drain(node.name(), random.nextBoolean());
            default -> {
                // Only one disk at a time may forget.
                Runnable rollBack = node.backUp();
                cluster.awaitHealth();
                int kind = random.nextInt(3);
                List.<Runnable>of(rollBack, node::wipe, node::corrupt).get(kind).run();
                return kind == 2;
            }
        }
        return false;
    }

    @Test
    void copiesMoveWithNoWriteInDoubt() {
        var cluster = new LedgerCluster(1);
        for (String node : LEDGERS.subList(0, 2)) {
            cluster.drain(node, false);
            cluster.run(8000);
            assertThat(cluster.awaitHealth().getShardsList())
                    .noneMatch(shard -> shard.getReplicasList().contains(node));
            cluster.drain(node, true);
        }
        cluster.finish();
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED);
    }

    @ParameterizedTest(name = "towards the ledger node: {0}")
    @ValueSource(booleans = {true, false})
    void aBrokenLinkToALedgerNodeDelaysNoWrite(boolean towards) {
        var cluster = new LedgerCluster(1);
        String node = cluster.awaitHealth().getLeader().equals("a") ? "b" : "a";
        cluster.world.network().cut(towards ? "gateway" : node, towards ? node : "gateway");
        cluster.run(6000);
        assertThat(cluster.longestAckNanos).isLessThan(World.millis(40));
        ClusterStatus status = cluster.call(cluster.admin::status);
        assertThat(status.getShardsList()).allMatch(shard -> shard.getCopies() == 3);
        assertThat(status.getProblemsList())
                .anyMatch(problem -> problem.startsWith("The link between " + node + " and gateway "));
        cluster.world.network().heal();
        cluster.finish();
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED);
    }

    @Test
    void aNodeThatWasAwayForASecondCatchesUpFromItsPeersLogs() {
        var cluster = new LedgerCluster(1);
        String node = cluster.awaitHealth().getLeader().equals("a") ? "b" : "a";
        cluster.tap = (from, to, message) -> to.node().equals(node) && message.hasLedger() ? null : message;
        cluster.run(1000);
        Set<LedgerMessage.OfCase> asked = new HashSet<>();
        cluster.tap = (from, to, message) -> {
            if (from.node().equals(node) && to.slot() == Address.LEDGER) {
                asked.add(message.getLedger().getOfCase());
            }
            return message;
        };

        cluster.finish();
        assertThat(asked).contains(LedgerMessage.OfCase.WANTED).doesNotContain(LedgerMessage.OfCase.IMAGE_ASK);
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED);
    }

    @Test
    void aLostNodeOfAnyRoleLeavesNoWriteInDoubtOrLate() {
        var cluster = new LedgerCluster(2);
        for (String node : LEDGERS) {
            cluster.world.node(node).pause();
            cluster.run(1500);
            cluster.world.node(node).resume();
            cluster.awaitHealth();
        }
        cluster.finish();
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED);
        assertThat(cluster.longestAckNanos).isLessThan(World.millis(500));
    }

    @Test
    void aGatewayThatWakesRefusesWhatTheOthersHaveCalledSettled() {
        var cluster = new LedgerCluster(2);
        cluster.world.node("gateway").pause();
        cluster.world.after(World.millis(600), cluster.world.node("gateway")::resume);
        cluster.run(1000);
        cluster.finish();
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED, Outcome.REFUSED);
    }

    @Test
    void soDoesOneThatIsHeardButStuckForLongerThanItsLease() {
        var cluster = new LedgerCluster(2);
        cluster.world.node("gateway").stall(Address.WRITES, World.millis(1000));
        cluster.run(1400);
        cluster.finish();
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED, Outcome.REFUSED);
    }

    @Test
    void writesWaitOutAPauseInTheCutsButNotALostMajority() {
        var cluster = new LedgerCluster(2);
        for (int millis : List.of(500, 1000)) {
            LEDGERS.forEach(node -> cluster.world.node(node).pause());
            cluster.run(millis);
            LEDGERS.forEach(node -> cluster.world.node(node).resume());
            cluster.run(300);
            assertThat(cluster.outcomes.keySet()).hasSize(millis == 500 ? 1 : 3);
        }
        cluster.finish();
    }

    @Test
    void aClaimKeepsItsFirstOutcomeWhenEveryCopyIsReplaced() {
        var cluster = new LedgerCluster(3);
        Write update =
                Write.newBuilder().setId("car").setSeq(4).setLon(1).setLat(2).build();
        WriteReply first = cluster.write(
                update, claim("ride-1"), update.toBuilder().setLat(Double.NaN).build(), claim("ride-2"));
        assertThat(first.getOutcomesList())
                .containsExactly(Outcome.APPLIED, Outcome.APPLIED, Outcome.INVALID, Outcome.CONFLICT);
        assertThat(first.getDetailsList()).extracting(WriteDetail::getIndex).containsExactly(2, 3);
        cluster.run(2500);
        for (String node : LEDGERS) {
            cluster.world.node(node).wipe();
            cluster.boot(node);
            cluster.awaitHealth();
        }
        WriteReply again = cluster.write(claim("ride-2"), claim("ride-1"), update);
        assertThat(again.getOutcomesList()).containsExactly(Outcome.CONFLICT, Outcome.APPLIED, Outcome.DUPLICATE);
        assertThat(again.getSnapshotsList()).containsOnly(first.getSnapshots(0));
        GetReply found = cluster.call(reply -> cluster.router.get("car", reply));
        assertThat(found.getObject().getMarksList()).containsExactly("claimed");
        assertThat(found.getSnapshot()).isGreaterThan(first.getSnapshots(0));
        assertThat(cluster.<GetReply>call(reply -> cluster.router.get("van", reply))
                        .hasObject())
                .isFalse();
    }

    @Test
    void aClaimKeepsItsFirstOutcomeWhenTheClocksAreAheadAfterAPowerCut() {
        var cluster = new LedgerCluster(3);
        cluster.loaded = false;
        WriteReply first = cluster.write(report().build(), claim("ride"));

        restartWithClocksAnHourAhead(cluster);
        LEDGERS.forEach(name -> cluster.world.node(name).powerLoss()); // The next start replays that step.
        LEDGERS.forEach(cluster::boot);
        cluster.awaitHealth();

        WriteReply again = cluster.write(claim("ride"));
        assertThat(again.getOutcomesList()).containsExactly(Outcome.APPLIED);
        assertThat(again.getSnapshots(0)).isEqualTo(first.getSnapshots(1));
    }

    @Test
    void clocksThatAreAheadAfterAPowerCutCountAsALongOutage() {
        var cluster = new LedgerCluster(3);
        cluster.loaded = false;
        cluster.write(report().setTtlSeconds(1800).build());

        restartWithClocksAnHourAhead(cluster);

        assertThat(cluster.<GetReply>call(reply -> cluster.router.get("car", reply))
                        .hasObject())
                .isFalse();
    }

    @Test
    void twoVotersOfThreeWaitForTheThirdAfterAPowerCut() {
        var cluster = new LedgerCluster(3);
        cluster.loaded = false;
        cluster.run(2000);
        String away = cluster.awaitHealth().getNodesList().stream()
                .filter(NodeStatus::getVoter)
                .findFirst()
                .orElseThrow()
                .getName();
        LEDGERS.forEach(name -> cluster.world.node(name).powerLoss());

        LEDGERS.stream().filter(name -> !name.equals(away)).forEach(cluster::boot);
        cluster.run(20_000);
        assertThat(cluster.write(report().build()).getOutcomesList()).containsExactly(Outcome.REFUSED);

        cluster.boot(away);
        cluster.awaitHealth();
        assertThat(cluster.write(report().build()).getOutcomesList()).containsExactly(Outcome.APPLIED);
    }

    private static void restartWithClocksAnHourAhead(LedgerCluster cluster) {
        cluster.world.node("gateway").powerLoss();
        for (String name : LEDGERS) {
            cluster.world.node(name).powerLoss();
            cluster.world.node(name).jumpClock(TimeUnit.HOURS.toMicros(1));
        }
        LEDGERS.forEach(cluster::boot);
        cluster.bootGateway();
        cluster.awaitHealth();
    }

    @Test
    void onlyAReportThatIsNotLiveMayBeOldAndNoneMayHaveAnImpossibleFixTime() {
        var cluster = new LedgerCluster(3);
        long year = TimeUnit.DAYS.toMillis(365);
        long now = SimNode.EPOCH_MICROS / 1000;
        Write[] updates = LongStream.of(0, 60_000, now + 11 * year, now - 11 * year)
                .mapToObj(time -> report().setFixTime(time).setTtlSeconds(60).build())
                .toArray(Write[]::new);
        assertThat(cluster.write(updates).getOutcomesList()).containsOnly(Outcome.INVALID);

        List<WriteReply> replies = new ArrayList<>();
        cluster.router.write(
                WriteRequest.newBuilder().addAllWrites(List.of(updates)).build(),
                new Arrival(cluster.router.nanos(), Arrival.Kind.BULK),
                replies::add);
        cluster.run(200);
        assertThat(replies.get(0).getOutcomesList())
                .containsExactly(Outcome.INVALID, Outcome.INVALID, Outcome.INVALID, Outcome.APPLIED);
    }

    @Test
    void aHugeRequestGoesThroughAndItsShardsAreCopiedInChunks() {
        var cluster = new LedgerCluster(4);
        cluster.loaded = false;
        int shard = 5;
        Write[] writes = IntStream.range(0, 800_000)
                .mapToObj(i -> "id-" + i)
                .filter(id -> IdBytes.shard(id.getBytes(StandardCharsets.UTF_8)) == shard)
                .map(id -> Write.newBuilder()
                        .setId(id)
                        .setSeq(1)
                        .setLon(1)
                        .setLat(2)
                        .build())
                .toArray(Write[]::new);
        assertThat(cluster.write(writes).getOutcomesList()).containsOnly(Outcome.APPLIED);
        cluster.run(2500);
        cluster.world.network().loss(0.02);
        for (String node : LEDGERS) {
            cluster.world.node(node).wipe();
            cluster.boot(node);
            cluster.awaitHealth();
        }
        cluster.world.network().loss(0);
        cluster.finish();
    }

    @Test
    void outcomesComeInMessagesOfBoundedSize() {
        var cluster = new LedgerCluster(4);
        cluster.loaded = false;
        var largest = new AtomicInteger();
        cluster.tap = (from, to, message) -> {
            largest.accumulateAndGet(message.getLedger().getOutcomes().getSerializedSize(), Math::max);
            return message;
        };
        Write[] late = IntStream.range(0, 150_000)
                .mapToObj(i -> Write.newBuilder()
                        .setId("id-" + i % 1000)
                        .setEpoch(Long.MAX_VALUE - i)
                        .setSeq(Long.MAX_VALUE)
                        .setLon(1)
                        .setLat(2)
                        .build())
                .toArray(Write[]::new);

        assertThat(cluster.write(late).getDetailsCount()).isEqualTo(149_000);
        assertThat(largest.get()).isBetween(Mail.ENOUGH_BYTES / 2, Mail.ENOUGH_BYTES * 5 / 4);
    }

    @Test
    void aBriefReplyStandsOnlyForWritesThatAllApplied() {
        var cluster = new LedgerCluster(3);
        Write update =
                Write.newBuilder().setId("car").setSeq(1).setLon(1).setLat(2).build();
        List<WriteReply> replies = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            cluster.router.write(
                    WriteRequest.newBuilder()
                            .addWrites(update)
                            .setBriefReply(true)
                            .build(),
                    replies::add);
            cluster.run(100);
        }
        assertThat(replies.get(0).getOutcomesList()).isEmpty();
        assertThat(replies.get(1).getOutcomesList()).containsExactly(Outcome.DUPLICATE);
        assertThat(replies.get(1).getSnapshots(0)).isEqualTo(replies.get(0).getAllAppliedAt());
        assertThat(replies.get(1).getAllAppliedAt()).isZero();
    }

    @Test
    void marksThatAreNotLiveLeaveRoomForReports() {
        var cluster = new LedgerCluster(3);
        var marks = WriteRequest.newBuilder();
        IntStream.range(0, 30_000)
                .forEach(i -> marks.addWrites(claim("key").toBuilder().setId("car-" + i)));
        List<WriteReply> replies = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            cluster.router.write(marks.build(), new Arrival(cluster.router.nanos(), Arrival.Kind.BULK), replies::add);
        }

        cluster.run(1000);
        cluster.finish();
        assertThat(replies)
                .hasSize(2)
                .flatExtracting(WriteReply::getOutcomesList)
                .containsOnly(Outcome.CONFLICT);
        assertThat(cluster.longestAckNanos).isLessThan(World.millis(100));
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED);
    }

    @Test
    void aBurstOnSlowDisksIsSentOnceAndSurvivesAPowerCut() {
        var cluster = new LedgerCluster(3);
        LEDGERS.forEach(node -> cluster.world.node(node).laneDelay(World.millis(40), World.millis(50)));
        Set<String> sent = new HashSet<>();
        var sentBytes = new AtomicInteger();
        cluster.tap = (from, to, message) -> {
            for (WriteBatch batch : message.getLedger().getBatches().getBatchesList()) {
                assertThat(from.slot() != Address.WRITES
                                || sent.add(to.node() + batch.getWriter() + " " + batch.getNumber()))
                        .isTrue();
                sentBytes.addAndGet(batch.getSerializedSize());
            }
            return message;
        };
        var request = WriteRequest.newBuilder();
        var report = Write.newBuilder()
                .setSeq(1)
                .setLon(1)
                .setLat(2)
                .setTags(Tags.newBuilder().addValues("x".repeat(128)));
        List<WriteReply> replies = new ArrayList<>();
        for (int i = 1; i <= 60_000; i++) {
            request.addWrites(report.setId("burst-" + i));
            if (i % 6000 == 0) {
                cluster.router.write(request.build(), replies::add);
                request.clear();
            }
        }
        cluster.run(600);
        assertThat(sentBytes.get() / 3 / 60_000)
                .as("bytes for each copy of a row")
                .isLessThan(60);
        assertThat(replies)
                .hasSize(10)
                .allMatch(reply -> Set.copyOf(reply.getOutcomesList()).equals(Set.of(Outcome.APPLIED)));

        cluster.tap = (from, to, message) -> message;
        LEDGERS.forEach(name -> cluster.world.node(name).powerLoss());
        LEDGERS.forEach(cluster::boot);
        cluster.awaitHealth();
        assertThat(cluster.write(report.build(), report.setId("burst-1").build())
                        .getOutcomesList())
                .containsOnly(Outcome.DUPLICATE);
    }

    @Test
    void diskUseLevelsOffAndAnExportUnderLoadIsExact() {
        var cluster = new LedgerCluster(5);
        cluster.tap = ShortRounds::pass; // The log of so light a load is mostly steps, and must level off in time.
        SimDisk disk = cluster.world.node("a").disk(Address.LEDGER);
        cluster.run(10_000);
        long early = disk.bytes();
        cluster.checkExport();
        cluster.run(15_000);
        assertThat(disk.bytes()).isLessThan(early * 5 / 4);
        LEDGERS.forEach(name -> cluster.world.node(name).powerLoss());
        LEDGERS.forEach(cluster::boot);
        cluster.finish();
    }

    @Test
    void checkpointsCatchUpAfterABurst() {
        var cluster = new LedgerCluster(5);
        SimDisk disk = cluster.world.node("a").disk(Address.LEDGER);
        cluster.writesPerRequest = 300;
        cluster.run(2_500);
        cluster.loaded = false;
        long peak = disk.bytes();

        cluster.run(7_000);

        assertThat(disk.bytes()).isLessThan(peak * 3 / 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 200})
    void theLogLevelsOffAtAFewTimesTheCheckpoints(int writesPerRequest) {
        var cluster = new LedgerCluster(5);
        SimDisk disk = cluster.world.node("a").disk(Address.LEDGER);
        cluster.objects = 20_000;
        cluster.writesPerRequest = writesPerRequest;

        cluster.run(25_000);

        // The node has three quarters of the ids, and each takes 60 bytes and its length.
        double tableBytes = 0.75 * cluster.objects * (60 + "object-19999".length());
        assertThat(bytesOf(disk, "batches-")).isBetween(3 * bytesOf(disk, "table-"), 2 * tableBytes);
    }

    private static double bytesOf(SimDisk disk, String prefix) {
        return disk.list().stream()
                .filter(name -> name.startsWith(prefix))
                .mapToDouble(name -> (double) disk.open(name).size())
                .sum();
    }

    @Test
    void theLogOfANodeThatIsLeftAloneDoesNotGrow() {
        var cluster = new LedgerCluster(5);
        SimDisk disk = cluster.world.node("a").disk(Address.LEDGER);
        cluster.run(2_000);
        cluster.world.network().isolate(List.of("a"));
        cluster.world.runFor(World.millis(10_000));
        long level = disk.bytes();

        cluster.world.runFor(World.millis(60_000));

        assertThat(disk.bytes()).isEqualTo(level);
    }

    @Test
    void restartsDoNotMakeTheLogGrow() {
        var cluster = new LedgerCluster(5);
        cluster.tap = ShortRounds::pass; // The log of so light a load is mostly steps, and must level off in time.
        SimDisk disk = cluster.world.node("a").disk(Address.LEDGER);
        cluster.run(15_000);
        long level = disk.bytes();

        for (int restart = 0; restart < 10; restart++) {
            LEDGERS.forEach(name -> cluster.world.node(name).crash());
            LEDGERS.forEach(cluster::boot);
            cluster.run(3_000);
        }

        assertThat(disk.bytes()).isLessThan(level * 3 / 2);
    }

    @Test
    void aNodeWhoseDiskStallsTakesNoMoreThanItHasRoomFor() {
        var cluster = new LedgerCluster(5);
        SimNode node = cluster.world.node("d");
        node.crash();
        node.heapBytes(SMALL_HEAP);
        cluster.boot("d");
        cluster.awaitHealth();
        var pulled = new AtomicInteger();
        cluster.tap = (from, to, message) -> {
            if (from.slot() == Address.LEDGER && to.node().equals("d")) {
                pulled.addAndGet(message.getLedger().getBatches().getSerializedSize());
            }
            return message;
        };

        node.laneDelay(World.millis(12_000), World.millis(12_001));
        writeLargeRows(cluster, 200);
        assertThat(pulled.get()).isLessThan(SMALL_HEAP / 4);

        node.laneDelay(100_000, World.millis(1));
        cluster.run(24_000);
        cluster.finish();
    }

    @Test
    void nodesThatAreShortGoOnTakingWrites() {
        var cluster = new LedgerCluster(5);
        for (String name : LEDGERS) {
            cluster.world.node(name).crash();
            cluster.world.node(name).heapBytes(SMALL_HEAP);
            cluster.boot(name);
            cluster.awaitHealth();
        }
        List<String> all = Stream.concat(LEDGERS.stream(), Stream.of("gateway")).toList();
        all.forEach(name -> cluster.world.node(name).room().onMeasured(1L << 40));
        cluster.outcomes.clear();
        cluster.run(2000);
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED);
        all.forEach(name -> cluster.world.node(name).room().onMeasured(0));
        cluster.finish();
    }

    private static void logLargeSteps(SimDisk disk, int first, int last) {
        var log = new SegmentWriter(disk);
        for (int step = first; step <= last; step++) {
            // No second copy has stored more than the first step, so a peer may ask for any other.
            var record = LogRecord.newBuilder().setFormat(DiskFormat.CURRENT).setSegment(1);
            record.addFactsBuilder().setFounded(1);
            record.addFactsBuilder()
                    .getBatchBuilder()
                    .setWriter(1)
                    .setOpened(1)
                    .setNumber(step)
                    .setFormat(DiskFormat.CURRENT)
                    .setShards(1)
                    .addEntries(ByteString.copyFrom(new byte[100_000]));
            record.addFactsBuilder()
                    .getStepBuilder()
                    .setNumber(step)
                    .setSnapshot(step * 100_000L)
                    .setKept(1)
                    .addWriters(WriterRun.newBuilder()
                            .setWriter(1)
                            .setAfter(step - 1)
                            .setThrough(step));
            log.write(List.of(record.build()), null, new long[1]);
        }
    }

    @Test
    void aReplayStaysWithinItsRoomIfTheLogBeginsAfterWhatALaggardNeeds() {
        SimDisk disk = new World(1).node("a").disk(Address.LEDGER);
        logLargeSteps(disk, 20, 200);
        var recovery = new LedgerRecovery(disk, 1);

        recovery.run(Retention.DEFAULT);

        assertThat(recovery.backlog.head().getNumber()).isEqualTo(200);
        assertThat(recovery.backlog.bytes()).isLessThanOrEqualTo(1 << 20);
    }

    @Test
    void aReplayKeepsInMemoryOnlyWhatItHasRoomForAndServesTheRestFromTheLog() {
        var world = new World(1);
        SimDisk disk = world.node("a").disk(Address.LEDGER);
        int steps = 200;
        logLargeSteps(disk, 1, steps);
        var recovery = new LedgerRecovery(disk, 1);

        recovery.run(Retention.DEFAULT);

        assertThat(recovery.copies.get(0).step).isEqualTo(steps);
        assertThat(recovery.backlog.bytes()).isLessThanOrEqualTo(1 << 20);
        List<WriteBatch> served = new ArrayList<>();
        world.node("a").boot().spawn(Address.LEDGER, env -> {
            new LoggedBatches(env, env.newLane("reads"), recovery.logged)
                    .read(Map.of(new BatchName(1, 7), 1L), served::addAll);
            return (from, message) -> {};
        });
        world.runFor(World.millis(100));
        assertThat(served).extracting(WriteBatch::getNumber).containsExactly(7L);
    }

    /** Each request takes about 500 KB. */
    private static void writeLargeRows(LedgerCluster cluster, int requests) {
        for (int seq = 1; seq <= requests; seq++) {
            List<Write> writes = new ArrayList<>();
            for (int car = 0; car < 64; car++) {
                var write = report().setId("large-" + car).setSeq(seq);
                for (int tag = 0; tag < 64; tag++) {
                    write.getTagsBuilder().addValues(car + "-" + tag + "x".repeat(120));
                }
                writes.add(write.build());
            }
            assertThat(cluster.write(writes.toArray(Write[]::new)).getOutcomesList())
                    .containsOnly(Outcome.APPLIED);
            cluster.run(40);
        }
    }

    @Test
    void anExportEndsBeforeWhatChangesBehindItFillsTheHeap() {
        var cluster = new LedgerCluster(5);
        for (String name : LEDGERS) {
            cluster.world.node(name).crash();
            cluster.world.node(name).heapBytes(SMALL_HEAP);
            cluster.boot(name);
            cluster.awaitHealth();
        }
        WritePort.Export export = cluster.router.export();
        cluster.<ExportPart>call(export::next);

        LEDGERS.forEach(name -> cluster.world.node(name).room().onMeasured(SMALL_HEAP));
        cluster.run(1000);

        assertThatThrownBy(() -> {
                    while (cluster.<ExportPart>call(export::next).getObjectsCount() > 0) {}
                })
                .hasMessageContaining("short of memory");
    }

    @Test
    void recoveryOutlivesRecordsThatAreWrongBehindARightChecksum() {
        var cluster = new LedgerCluster(6);
        cluster.run(2000);
        SimDisk original = cluster.world.node("a").disk(Address.LEDGER);
        var random = new SplittableRandom(6);
        for (int round = 0; round < 60; round++) {
            var disk = new SimDisk();
            original.list().forEach(name -> copyWithFlips(original.open(name), disk.open(name), random));
            var recovery = new LedgerRecovery(disk, round);
            try {
                recovery.run(Retention.DEFAULT);
            } catch (IllegalStateException stop) {
                assertThat(stop).hasMessageFindingMatch("has format|is of level|Step .* was at|cannot follow");
            }
            for (ShardCopy copy : recovery.copies) {
                assertThat(copy.stored).isLessThanOrEqualTo(copy.step);
            }
        }
    }

    @Test
    void aMangledMessageStopsNoNode() {
        for (long seed = 0; seed < 3; seed++) {
            var cluster = new LedgerCluster(seed);
            SplittableRandom random = cluster.world.random();
            List<Address> targets = new ArrayList<>();
            cluster.loaded = false;
            cluster.tap = (from, to, message) -> {
                if (!message.hasLedger() || random.nextInt(4) != 0) {
                    return message;
                }
                targets.add(to);
                byte[] bytes = message.toByteArray();
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
                try {
                    return message.getParserForType().parseFrom(bytes);
                } catch (InvalidProtocolBufferException e) {
                    return null;
                }
            };
            for (int i = 0; i < 150; i++) {
                cluster.write(claim("key-" + i));
            }
            assertThat(targets).contains(new Address("gateway", Address.WRITES), new Address("a", Address.LEDGER));
        }
    }

    private static void copyWithFlips(Disk.File from, Disk.File to, SplittableRandom random) {
        var reader = new Records.Reader(from, 0);
        long offset = 0;
        for (ByteBuffer record = reader.next(); record != null; record = reader.next()) {
            if (record.hasRemaining() && random.nextInt(40) == 0) {
                record.put(random.nextInt(Math.min(record.limit(), 400)), (byte) random.nextInt());
            }
            offset = Records.append(to, offset, record);
        }
    }

    private static Write.Builder report() {
        return Write.newBuilder().setId("car").setSeq(1).setLon(1).setLat(2);
    }

    private static Write claim(String key) {
        return Write.newBuilder()
                .setOp(Write.Op.MARK)
                .setId("car")
                .setMark(Mark.newBuilder()
                        .addAdd("claimed")
                        .setCondition(Filter.newBuilder().addNone("claimed"))
                        .setKey(key))
                .build();
    }
}
