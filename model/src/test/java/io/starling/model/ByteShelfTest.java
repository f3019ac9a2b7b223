package io.starling.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteShelfTest {
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void keepsWhatAMapWouldAndAFrozenCopyNeverChanges(long seed) {
        var random = new Random(seed);
        var shelf = new ByteShelf();
        Map<Integer, byte[]> expected = new HashMap<>();
        for (int round = 0; round < 12; round++) {
            ByteShelf frozen = shelf.frozen();
            Map<Integer, byte[]> before = Map.copyOf(expected);
            for (int step = 0; step < 10_000; step++) {
                int number = random.nextInt(3000);
                if (expected.remove(number) != null) {
                    shelf.remove(number);
                    assertThat(shelf.touch(new int[] {number}, 1)).isZero();
                }
                if (random.nextInt(3) < round % 4) {
                    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(11))];
                    random.nextBytes(bytes);
                    shelf.add(number, bytes.length);
                    System.arraycopy(bytes, 0, shelf.page(number), shelf.offset(number), bytes.length);
                    expected.put(number, bytes);
                }
            }
            expected.forEach(
                    (number, bytes) -> assertThat(shelf.toArray(number)).isEqualTo(bytes));
            before.forEach((number, bytes) -> assertThat(frozen.toArray(number)).isEqualTo(bytes));
        }
    }
}
