package io.starling.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FramePoolTest {
    @Test
    void anArrayFitsItsFrameAndComesBackForTheSameLength() {
        var pool = new FramePool(64 << 20);
        var random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            int power = 1 << random.nextInt(23);
            int bytes = random.nextBoolean() ? random.nextInt(power) : power + random.nextInt(-1, 2);
            byte[] array = pool.take(bytes);
            assertThat(array.length).isBetween(bytes, bytes + bytes / 4);
            pool.give(array);
            assertThat(pool.take(bytes) == array).isEqualTo(FramePool.keeps(bytes));
            pool.give(array);
        }
    }

    @Test
    void itKeepsNoMoreThanItsLimit() {
        var pool = new FramePool(3 << 16);
        List<byte[]> given = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            given.add(pool.take(1 << 16));
        }
        given.forEach(pool::give);
        assertThat(given.stream().filter(unused -> given.contains(pool.take(1 << 16))))
                .hasSize(3);
    }
}
