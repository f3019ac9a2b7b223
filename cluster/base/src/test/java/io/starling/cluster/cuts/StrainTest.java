package io.starling.cluster.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StrainTest {
    private static final long TURN_NANOS = 200_000_000;

    @Test
    void queriesAreRankedOnlyOnceSomeMustGo() {
        var strain = new Strain(0);
        List<Integer> rankedIn = new ArrayList<>();
        List<Integer> shed = new ArrayList<>();
        for (int turn = 0; turn <= 3; turn++) {
            long now = (turn + 1) * TURN_NANOS;
            strain.onWork(TURN_NANOS);
            strain.onSnapshot(now / 2000, now);
            if (strain.review(now)) {
                Integer present = turn;
                List<Double> gone = strain.toShed(
                        () -> {
                            rankedIn.add(present);
                            return List.of(0.3, 0.2);
                        },
                        load -> load,
                        0.5);
                shed.add(gone.size());
            }
        }

        assertThat(shed).containsExactly(0, 0, 2);
        assertThat(rankedIn).containsExactly(3);
    }
}
