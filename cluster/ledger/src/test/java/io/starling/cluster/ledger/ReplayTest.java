package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.files.SegmentWriter;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs of one shard and two writers, which are many times as large as the room for their replay. */
class ReplayTest {
    private static final int STEPS = 200;
    private static final int WRITERS = 2;
    private static final int ROOM_BYTES = 1 << 20;

    private final List<LogFact> facts =
            new ArrayList<>(List.of(LogFact.newBuilder().setFounded(1).build()));

    @Test
    void aBatchMayLieFarBehindItsStep() {
        addSteps(1);
        facts.remove(batch(1, 5));
        facts.add(batch(1, 5));

        assertThat(replay().copies.get(0).stored).isEqualTo(STEPS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theOrderOfTheLogDoesNotMatter(long seed) {
        addSteps(1);
        facts.addAll(List.copyOf(facts.subList(100, 200)));
        Collections.shuffle(facts, new Random(seed));

        assertThat(replay().copies.get(0).stored).isEqualTo(STEPS);
    }

    @Test
    void aYoungClusterThatKeepsAllItsStepsStaysWithinItsRoom() {
        addSteps(0);

        assertThat(replay().copies.get(0).stored).isEqualTo(STEPS);
    }

    @Test
    void aCopyThatLacksABatchKeepsWhatItHasAndNeedsNoPeerForTheRest() {
        addSteps(1);
        facts.remove(batch(1, 5));

        LedgerRecovery recovery = replay();

        assertThat(recovery.copies.get(0).stored).isEqualTo(4);
        assertThat(recovery.backlog.heldShards(1, 5)).isZero();
        for (int number = 6; number <= STEPS; number++) {
            assertThat(recovery.backlog.heldShards(1, number)).isEqualTo(1);
        }
    }

    @Test
    void theNodeVouchesAgainForWhatNoStepHasCommitted() {
        facts.add(batch(2, STEPS + 1));
        addSteps(1);
        facts.add(batch(1, STEPS + 1));

        assertThat(replay().backlog.undecided())
                .hasSize(2)
                .allMatch(batch -> batch.number == STEPS + 1 && batch.synced == 1);
    }

    private void addSteps(long kept) {
        for (int number = 1; number <= STEPS; number++) {
            var fact = LogFact.newBuilder();
            var step = fact.getStepBuilder()
                    .setNumber(number)
                    .setSnapshot(number * 100_000L)
                    .setStored(number - 1)
                    .setKept(kept);
            for (int writer = 1; writer <= WRITERS; writer++) {
                facts.add(batch(writer, number));
                step.addWritersBuilder().setWriter(writer).setAfter(number - 1).setThrough(number);
            }
            facts.add(fact.build());
        }
    }

    private static LogFact batch(long writer, long number) {
        var fact = LogFact.newBuilder();
        fact.getBatchBuilder()
                .setWriter(writer)
                .setOpened(1)
                .setNumber(number)
                .setFormat(DiskFormat.CURRENT)
                .setShards(1)
                .addEntries(ByteString.copyFrom(new byte[30_000]));
        return fact.build();
    }

    private LedgerRecovery replay() {
        var disk = new SimDisk();
        var log = new SegmentWriter(disk);
        for (int i = 0; i < facts.size(); i++) {
            var record = LogRecord.newBuilder()
                    .setFormat(DiskFormat.CURRENT)
                    .setSegment(1 + i / 100)
                    .setLast(i % 100 == 99)
                    .addFacts(facts.get(i));
            log.write(List.of(record.build()), null, new long[1]);
        }
        var recovery = new LedgerRecovery(disk, 1);
        recovery.run(Retention.DEFAULT);
        assertThat(recovery.backlog.bytes()).isLessThanOrEqualTo(ROOM_BYTES);
        return recovery;
    }
}
