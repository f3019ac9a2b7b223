package io.starling.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppliedRoundsTest {
    private final AppliedRounds rounds = new AppliedRounds(2);

    @Test
    void noRoundIsRepeatedThatWasDroppedOrRefused() {
        assertThat(repeatable(1)).isEmpty();
        IntStream.of(0, 1, 2).forEach(round -> rounds.add(1, round));
        assertThat(repeatable(1)).containsExactly(0, 1, 2);

        IntStream.of(5, 6, 3).forEach(round -> rounds.add(1, round));

        assertThat(repeatable(1)).containsExactly(5, 6);
        assertThat(rounds.newest(1)).isEqualTo(6);
        assertThat(repeatable(0)).isEmpty();
    }

    private int[] repeatable(int slice) {
        return IntStream.range(-3, 10).filter(round -> rounds.has(slice, round)).toArray();
    }
}
