package io.starling.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Disk;
import io.starling.cluster.sim.SimDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecordsTest {
    @Test
    void powerLossKeepsSyncedRecordsAndYieldsOnlyAPrefix() {
        for (int seed = 0; seed < 500; seed++) {
            var random = new SplittableRandom(seed);
            var disk = new SimDisk();
            Disk.File file = disk.open("log");
            List<ByteBuffer> written = append(file, 5, random);
            file.sync();
            written.addAll(append(file, 5, random));
            disk.losePower(random);

            var reader = new Records.Reader(file, 0);
            List<ByteBuffer> read = readAll(reader);
            assertThat(read).as("seed %d", seed).hasSizeGreaterThanOrEqualTo(5);
            assertThat(read).as("seed %d", seed).isEqualTo(written.subList(0, read.size()));
        }
    }

    @Test
    void anyFlippedBitEndsTheReadingAsTorn() {
        for (int seed = 0; seed < 500; seed++) {
            var random = new SplittableRandom(seed);
            var disk = new SimDisk();
            Disk.File file = disk.open("log");
            List<ByteBuffer> written = append(file, 4, random);
            var whole = new Records.Reader(file, 0);
            assertThat(readAll(whole)).isEqualTo(written);
            assertThat(whole.torn()).isFalse();
            disk.corrupt(random);

            var reader = new Records.Reader(file, 0);
            List<ByteBuffer> read = readAll(reader);
            assertThat(reader.torn()).as("seed %d", seed).isTrue();
            assertThat(read).as("seed %d", seed).isEqualTo(written.subList(0, read.size()));
        }
    }

    private static List<ByteBuffer> append(Disk.File file, int count, SplittableRandom random) {
        List<ByteBuffer> payloads = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            byte[] bytes = new byte[random.nextInt(40)];
            random.nextBytes(bytes);
            int split = random.nextInt(bytes.length + 1);
            ByteBuffer payload = ByteBuffer.wrap(bytes);
            Records.append(file, file.size(), payload.slice(0, split), payload.slice(split, bytes.length - split));
            payloads.add(payload);
        }
        return payloads;
    }

    private static List<ByteBuffer> readAll(Records.Reader reader) {
        List<ByteBuffer> payloads = new ArrayList<>();
        for (ByteBuffer next = reader.next(); next != null; next = reader.next()) {
            payloads.add(next);
        }
        return payloads;
    }
}
