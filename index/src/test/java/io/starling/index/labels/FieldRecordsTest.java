package io.starling.index.labels;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FieldRecordsTest {
    private static final int CARS = 20_000;

    @Test
    void aFleetThatChangesItsNumberOfFieldsKeepsItsValuesAndGivesTheFormerMemoryBack() {
        var random = new Random(1);
        long[] bits = random.longs(CARS + 8).toArray();
        int[] cars = IntStream.range(0, CARS).toArray();
        var records = new FieldRecords();
        int straggler = records.add(CARS, 8, bits, CARS, 8);
        int[] held =
                IntStream.of(cars).map(car -> records.add(car, 1, bits, car, 1)).toArray();
        long firstBytes = records.bytes();

        for (int count : new int[] {8, 3, 5, 8, 2, 1}) {
            for (int car : IntArrays.shuffle(cars, random)) {
                int former = held[car];
                held[car] = records.add(car, count, bits, car, count);
                records.free(former);
                records.fetch(held, 16);
            }
            assertThat(IntStream.of(cars)).allMatch(car -> records.has(held[car], car, count, bits, car, count));
        }

        assertThat(records.has(straggler, CARS, 8, bits, CARS, 8)).isTrue();
        assertThat(records.bytes()).isLessThan(firstBytes * 3 / 2);
    }
}
