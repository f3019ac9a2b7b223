package io.starling.cluster.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.shards.Shards;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HintTableTest {
    private record Hint(int slot, long period) {}

    @ParameterizedTest(name = "shard {0}")
    @ValueSource(ints = {0, 31, 63})
    void itKeepsEveryLiveHintAndNeverMakesAnOldOneYoung(int shard) {
        var random = new SplittableRandom(shard);
        var table = new HintTable(shard, new NodeRoom(Long.MAX_VALUE));
        long[] keys = random.longs(2000).map(key -> key | 1).toArray();
        Map<Long, Hint> expected = new HashMap<>();
        long period = 200_000_000;
        for (int step = 0; step < 300; step++) {
            period += random.nextInt(step % 50 == 0 ? 300 : 4);
            for (int i = random.nextInt(100); i > 0; i--) {
                long key = keys[random.nextInt(keys.length)];
                expected.put(key, new Hint(random.nextInt(1 << 25), period));
                table.put(key, expected.get(key).slot, period);
            }
            long oldest = period - HintTable.periodOf(Handles.LIFE_MICROS);
            expected.forEach((key, hint) -> {
                int found = table.find(key);
                if (found != HintTable.NONE || hint.period >= oldest) {
                    assertThat(new Hint(HintTable.slot(found), table.period(found)))
                            .isEqualTo(hint);
                }
            });
        }
    }

    @Test
    void itKeepsToItsShareAndGivesMemoryBack() {
        var room = new NodeRoom(64 << 20);
        var table = new HintTable(0, room);

        new SplittableRandom(1).longs(100_000).forEach(key -> table.put(key | 1, 7, 1000));

        assertThat((long) table.bytes() * Shards.COUNT).isBetween(room.limitBytes() / 20, room.limitBytes() / 16);
        LongStream.range(1000, 1200).forEach(period -> table.put(1, 7, period));
        assertThat(table.bytes()).isLessThan(1000);
        assertThat(HintTable.slot(table.find(1))).isEqualTo(7);
    }
}
