package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.api.rows.Legend;
import io.starling.api.rows.RunReader;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.client.internal.writes.Batch;
import io.starling.client.internal.writes.Packing;
import io.starling.client.internal.writes.Submission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteBufferTest {
    private final WriteBuffer buffer = new WriteBuffer();

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void encodesWhatProtobufReadsAndHashesAnIdAlikeHoweverItCame(long seed) throws IOException {
        var random = new Random(seed);
        Map<String, Long> hashes = new HashMap<>();
        for (int round = 0; round < 50; round++) {
            List<Write> expected = new ArrayList<>();
            buffer.clear();
            for (int count = random.nextInt(100); count > 0; count--) {
                expected.add(addAny(random));
            }

            Submission submission = buffer.submit(results -> {}, 0);

            var batch = new Batch(0);
            List<Write> chosen = new ArrayList<>();
            for (int index = 0; index < submission.size(); index++) {
                long hash = submission.idHash(index);
                assertThat(hashes.computeIfAbsent(expected.get(index).getId(), id -> hash))
                        .isEqualTo(hash);
                if (random.nextInt(4) > 0) {
                    batch.add(submission, index);
                    chosen.add(expected.get(index));
                }
            }
            assertThat(submission.size()).isEqualTo(expected.size());
            assertThat(sent(batch)).isEqualTo(chosen);
        }
    }

    @Test
    void submittedWritesStayAsTheyWereWhileTheBufferGoesOn() throws IOException {
        var random = new Random(5);
        Map<Submission, List<Write>> open = new LinkedHashMap<>();
        List<Write> held = new ArrayList<>();
        for (int round = 0; round < 200; round++) {
            if (random.nextInt(5) > 0) {
                buffer.clear();
                held.clear();
            }
            for (int count = random.nextInt(1, 300); count > 0; count--) {
                held.add(addAny(random));
            }
            open.put(buffer.submit(results -> {}, 0), List.copyOf(held));
            while (open.size() > random.nextInt(2, 6)) {
                Submission settled = List.copyOf(open.keySet()).get(random.nextInt(2));
                var batch = new Batch(0);
                batch.add(settled, 0, settled.size());
                assertThat(sent(batch)).isEqualTo(open.remove(settled));
                settled.release();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"%d", "car-%d", "%08x-0000-4000-8000-000000000000", "berlin/taxi/%d/phone"})
    void similarIdsGetDifferentHashes(String format) {
        IntStream.range(0, 100_000).forEach(number -> buffer.update(format.formatted(number), 1, 0, 0));
        Submission submission = buffer.submit(results -> {}, 0);

        assertThat(IntStream.range(0, 100_000)
                        .mapToLong(submission::idHash)
                        .distinct()
                        .count())
                .isEqualTo(100_000);
    }

    @Test
    void refusesWhatWouldSpoilTheRequest() {
        assertThatThrownBy(() -> buffer.speed(1)).hasMessageContaining("Call update first");
        assertThatThrownBy(() -> buffer.update(new byte[] {'a', -1}, 0, 2, 1, 0, 0))
                .hasMessageContaining("UTF-8");
        assertThat(buffer.size()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lon:nan lat:1",
                "lon:1 lat:90.00000001",
                "lon:1",
                "speed:-2",
                "speed:1e30",
                "heading:360.00000001",
                "heading:-0.5",
                "ttl_seconds:0",
                "ttl_seconds:inf",
                "fix_time:-5",
                "seq:9223372036854775808",
                "epoch:9223372036854775808",
                "op:REMOVE lon:1 lat:2 tags{}",
                "mark{add:'a'}"
            })
    void anInvalidValueReachesTheGatewayAsItWasGiven(String fields) throws IOException {
        Write write = TextFormat.parse("id:'car' " + fields, Write.class);
        Write next = Writes.update("van", 1, 2, 3).build();
        var batch = new Batch(0);
        batch.add(buffer.add(write).add(next).submit(results -> {}, 0), 0, 2);

        assertThat(sent(batch)).containsExactly(write, next);
    }

    /** A gateway that reads no packed request must get the same. */
    private static List<Write> sent(Batch batch) throws IOException {
        var packing = new Packing();
        Cursor in = new Cursor()
                .open(Bytes.of(
                        WriteRequest.parseFrom(packing.encode(WriteRequest.newBuilder(), batch, WriteRows.PACKING))
                                .getPacked()));
        var sheet = new Sheet();
        new RunReader(WriteRows.MOST_ROWS, WriteRows.MOST_TEXT_BYTES)
                .read(Legend.read(in, WriteRows.COLUMNS), in, sheet);
        List<Write> writes = new ArrayList<>();
        for (int row = 0; row < sheet.rows(); row++) {
            writes.add(Write.parseFrom(WriteRows.spell(sheet, row)));
        }
        assertThat(WriteRequest.parseFrom(packing.encode(WriteRequest.newBuilder(), batch, 0))
                        .getWritesList())
                .isEqualTo(writes);
        return writes;
    }

    private Write addAny(Random random) {
        String id = (random.nextBoolean() ? "x" : "é").repeat(random.nextInt(70));
        var write = Writes.update(id, random.nextLong() >>> random.nextInt(64), random.nextInt() / 1e7, 0);
        if (random.nextBoolean()) {
            buffer.add(write.setOpValue(random.nextInt(2)).build());
            return write.build();
        }
        buffer.update(id, write.getSeq(), write.getLon(), write.getLat());
        if (random.nextBoolean()) {
            buffer.epoch(9).speed(0).heading(270).ttlSeconds(0.5);
            write.setEpoch(9).setSpeed(0).setHeading(270).setTtlSeconds(0.5);
        }
        if (random.nextBoolean()) {
            write.setTags(Writes.tags("t".repeat(random.nextInt(1 << random.nextInt(16)))));
            buffer.tags(write.getTags());
        } else if (random.nextBoolean()) {
            List<String> tags = IntStream.range(0, random.nextInt(5))
                    .mapToObj(tag -> (random.nextInt(8) > 0 ? "t" : "é").repeat(random.nextInt(140)))
                    .toList();
            write.getTagsBuilder().addAllValues(tags);
            buffer.tags(tags);
        }
        return write.build();
    }
}
