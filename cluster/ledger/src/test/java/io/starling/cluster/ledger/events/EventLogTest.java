package io.starling.cluster.ledger.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Retention;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventLogTest {
    /** The events at 10, 20 and 30 share one record. */
    @ParameterizedTest
    @ValueSource(longs = {0, 10, 20, 30, 40})
    void theEventsOfLostStepsMakeWayForNewOnes(long last) {
        var disk = new SimDisk();
        EventLog log = open(disk);
        LongStream.of(10, 20, 30).forEach(snapshot -> log.add(step(snapshot - 10, snapshot)));
        log.sync();
        log.add(step(30, 40));
        log.sync();

        EventLog recovered = open(disk);
        recovered.endAt(last);
        recovered.add(step(last, 99));
        recovered.sync();

        assertThat(snapshotsIn(open(disk)))
                .isEqualTo(LongStream.of(10, 20, 30, 40, 99)
                        .filter(snapshot -> snapshot <= last || snapshot == 99)
                        .boxed()
                        .toList());
    }

    private static EventLog open(SimDisk disk) {
        return new EventStore(disk, Retention.DEFAULT).log(0);
    }

    private static EventRecord step(long after, long snapshot) {
        return EventRecord.newBuilder()
                .setAfter(after)
                .setThrough(snapshot)
                .addRuns(EventRun.newBuilder().setSnapshot(snapshot))
                .build();
    }

    private static List<Long> snapshotsIn(EventLog log) {
        List<Long> snapshots = new ArrayList<>();
        while (log.read(
                Iterables.getLast(snapshots, 0L),
                record -> snapshots.addAll(
                        record.getRunsList().stream().map(EventRun::getSnapshot).toList()),
                () -> {})) {}
        return snapshots;
    }

    /** Each of five records has one event, and every byte of the file is damaged in turn. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageCostsOnlyTheRecordThatItHit(boolean wasClosed) {
        for (int at = 0; ; at++) {
            var disk = new SimDisk();
            EventLog log = open(disk);
            for (long snapshot = 20; snapshot <= 60; snapshot += 10) {
                log.add(step(snapshot - 10, snapshot));
                log.sync();
            }
            if (wasClosed) {
                open(disk);
            }
            long size = disk.bytes();
            if (at == size) {
                return;
            }
            try (Disk.File file = disk.open(disk.list().get(0))) {
                byte[] one = new byte[1];
                file.read(at, ByteBuffer.wrap(one));
                one[0] ^= 4;
                file.write(at, ByteBuffer.wrap(one));
            }
            long hit = 20 + 10 * (5L * at / size);
            List<Long> others = LongStream.of(20, 30, 40, 50, 60)
                    .filter(each -> each != hit)
                    .boxed()
                    .toList();

            EventLog damaged = open(disk);
            readable(damaged);

            assertThat(readable(damaged)).as("byte %d", at).isEqualTo(others);
            disk.losePower(new SplittableRandom(at));
            assertThat(readable(open(disk)))
                    .as("byte %d, after a power cut", at)
                    .isEqualTo(others);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
    void aDamagedOpenFileNeedsRoomForOneRecordAndSurvivesAPowerCut(int powerFailsAtSync) {
        SimNode node = new World(powerFailsAtSync).node("a");
        SimDisk disk = node.disk(Address.LEDGER);
        EventLog log = open(disk);
        for (long snapshot = 20; snapshot <= 60; snapshot += 10) {
            log.add(step(snapshot - 10, snapshot));
            log.sync();
        }
        try (Disk.File file = disk.open(disk.list().get(0))) {
            file.write(0, ByteBuffer.wrap(new byte[] {-1}));
            file.sync();
        }
        node.diskBytes(1 << 30, (1 << 30) - node.usedBytes() * 6 / 5);

        disk.failPowerAtSync(powerFailsAtSync, () -> disk.losePower(new SplittableRandom(powerFailsAtSync)));
        if (powerFailsAtSync > 0) {
            assertThatThrownBy(() -> open(disk)).isInstanceOf(SimDisk.PowerFailure.class);
        }

        assertThat(readable(open(disk))).containsExactly(30L, 40L, 50L, 60L);
    }

    private static List<Long> readable(EventLog log) {
        List<Long> snapshots = new ArrayList<>();
        for (long after = 10; after < 60; after += 10) {
            log.read(after, record -> !snapshots.add(record.getThrough()), () -> {});
        }
        return snapshots;
    }
}
