package io.starling.cluster.ledger;

import static io.starling.cluster.ledger.LedgerCluster.LEDGERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Filter;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.ledger.rows.Ids;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.Envelope;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LedgerTest {
    /** {@code -Dledger.seeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("ledger.seeds", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void outcomesStayTrueUnderFaults(long seed) {
        var cluster = new LedgerCluster(seed);
        SplittableRandom random = cluster.world.random();
        cluster.sequencer.cutLoss = random.nextDouble(0.3);
        cluster.world.network().loss(random.nextDouble(0.01));
        cluster.world.network().stalls(0.001, World.millis(400));
        for (int fault = 0; fault < 6; fault++) {
            SimNode node = cluster.world.node(LEDGERS.get(random.nextInt(LEDGERS.size())));
            node.laneDelay(100_000, World.millis(random.nextInt(1, 30)));
            inject(cluster, node, random);
            cluster.run(random.nextInt(3) == 0 ? 2500 : random.nextInt(200));
            cluster.world.network().heal();
            node.resume();
            LEDGERS.stream().filter(name -> !cluster.world.node(name).up()).forEach(cluster::boot);
            cluster.run(random.nextInt(20, 300));
        }
        cluster.world.network().loss(0);
        cluster.finish();
        assertThat(cluster.outcomes.get(Outcome.APPLIED)).isPositive();
    }

    private static void inject(LedgerCluster cluster, SimNode node, SplittableRandom random) {
        switch (random.nextInt(10)) {
            case 0 -> node.crash();
            case 1 -> node.powerLoss();
            case 2 -> LEDGERS.forEach(name -> cluster.world.node(name).powerLoss());
            case 3 -> {
                cluster.world.network().isolate(List.of(node.name()));
                cluster.run(random.nextInt(200));
                cluster.sequencer.handOver(node.name());
            }
            case 4 -> {
                node.pause();
                cluster.sequencer.handOver(node.name());
            }
            case 5 -> cluster.world.network().hold("gateway", node.name());
            case 6 -> cluster.sequencer.move(node.name(), LEDGERS.get(random.nextInt(LEDGERS.size())));
            default -> {
                // Only one disk at a time may forget.
                Runnable rollBack = node.backUp();
                cluster.run(500);
                cluster.awaitHealth();
                List.<Runnable>of(rollBack, node::wipe, node::corrupt)
                        .get(random.nextInt(3))
                        .run();
            }
        }
    }

    @Test
    void aPlannedChangeOfPrimaryLeavesNoWriteInDoubt() {
        var cluster = new LedgerCluster(1);
        for (String node : LEDGERS) {
            cluster.run(200);
            cluster.sequencer.handOver(node);
        }
        cluster.finish();
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED);
    }

    @Test
    void aBackupWithALateViewTakesNoImageFromALaterEpoch() {
        var cluster = new LedgerCluster(1);
        cluster.run(2500);
        cluster.world.node("d").wipe();
        cluster.run(50);
        List<Envelope> lateNews = new ArrayList<>();
        cluster.boot("d");
        var ledger = new Address("d", Address.LEDGER);
        // From its first ask on, which is lost, the backup hears nothing from the sequencer.
        cluster.world.network().tap((from, to, message) -> {
            if (message.getLedger().hasImageAsk()) {
                cluster.world.network().tap((source, target, later) -> {
                    boolean news = target.equals(ledger) && source.slot() == Address.AGENT;
                    if (news) {
                        lateNews.add(later);
                    }
                    return news ? null : later;
                });
                return null;
            }
            return message;
        });
        assertThat(cluster.world.runUntil(() -> !lateNews.isEmpty(), World.millis(1000)))
                .isTrue();
        for (String node : List.of("a", "b", "c")) {
            cluster.sequencer.handOver(node);
            cluster.run(20);
        }
        cluster.run(1500);

        cluster.world.network().tap((from, to, message) -> message);
        lateNews.forEach(news -> cluster.world.node("d").env(Address.AGENT).send(ledger, news));

        cluster.finish();
    }

    @Test
    void writesWaitOutAnElectionButNotALostMajority() {
        var cluster = new LedgerCluster(2);
        cluster.sequencer.stalled = true;
        cluster.run(600);
        cluster.sequencer.stalled = false;
        cluster.run(300);
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED);
        cluster.sequencer.stalled = true;
        cluster.run(1000);
        assertThat(cluster.outcomes).containsOnlyKeys(Outcome.APPLIED, Outcome.UNKNOWN, Outcome.REFUSED);
        cluster.sequencer.stalled = false;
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
        assertThat(first.getDetailsList()).extracting(WriteDetail::getIndex).containsExactly(2);
        cluster.run(2500);
        for (String node : LEDGERS) {
            cluster.world.node(node).wipe();
            cluster.boot(node);
            cluster.run(50);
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
    void aHugeRequestGoesThroughAndItsShardsAreCopiedInChunks() {
        var cluster = new LedgerCluster(4);
        cluster.loaded = false;
        int shard = 5;
        Write[] writes = IntStream.range(0, 800_000)
                .mapToObj(i -> "id-" + i)
                .filter(id -> Ids.shard(id.getBytes(StandardCharsets.UTF_8)) == shard)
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
            cluster.run(50);
            cluster.awaitHealth();
        }
        cluster.finish();
        assertThat(cluster.sequencer.writes.getShedding()).isFalse();
    }

    @Test
    void aSilentBackupIsSentNoMoreOnceItNeedsAnImage() {
        var cluster = new LedgerCluster(7);
        cluster.loaded = false;
        cluster.run(200);
        int shard = Ids.shard("car".getBytes(StandardCharsets.UTF_8));
        List<String> backups = new ArrayList<>();
        cluster.world.network().tap((from, to, message) -> {
            if (message.getLedger().getAppends().getShardsList().stream()
                    .anyMatch(append -> append.getEntries().getShard() == shard)) {
                backups.add(to.node());
            }
            return message;
        });
        cluster.write(reports(0, 1));
        cluster.run(50);
        SimNode silent = cluster.world.node(backups.get(0));
        silent.pause();
        cluster.run(600);
        // More than is kept for it, in entries of which the last are still held.
        for (int seq = 1; seq < 80_000; seq += 10_000) {
            cluster.write(reports(seq, 10_000));
        }
        cluster.run(100);

        backups.clear();
        cluster.write(reports(80_001, 1));
        assertThat(backups).isNotEmpty().doesNotContain(silent.name());
        silent.resume();
        cluster.finish();
    }

    private static Write[] reports(int firstSeq, int count) {
        return IntStream.range(firstSeq, firstSeq + count)
                .mapToObj(seq -> Write.newBuilder()
                        .setId("car")
                        .setSeq(seq)
                        .setLon(1)
                        .setLat(2)
                        .build())
                .toArray(Write[]::new);
    }

    @Test
    void diskUseLevelsOffAndAnExportUnderLoadIsExact() {
        var cluster = new LedgerCluster(5);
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
    void recoveryOutlivesRecordsThatAreWrongBehindARightChecksum() {
        var cluster = new LedgerCluster(6);
        cluster.run(2000);
        SimDisk original = cluster.world.node("a").disk(Address.LEDGER);
        var random = new SplittableRandom(6);
        for (int round = 0; round < 60; round++) {
            var disk = new SimDisk();
            original.list().forEach(name -> copyWithFlips(original.open(name), disk.open(name), random));
            var recovery = new Recovery(disk, round, 0);
            try {
                recovery.run();
            } catch (IllegalStateException stop) {
                assertThat(stop).hasMessageContaining("has format");
            }
            for (Copy copy : recovery.copies) {
                assertThat(copy.applied()).isBetween(copy.log.base(), copy.log.length());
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
            cluster.world.network().tap((from, to, message) -> {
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
            });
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
