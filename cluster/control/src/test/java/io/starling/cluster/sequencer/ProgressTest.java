package io.starling.cluster.sequencer;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Five gateways follow a cut every 8 ms, each so many milliseconds behind. */
class ProgressTest {
    private static final int ROUND_MS = 8;
    private static final int DEAD = 1_000_000;

    private final List<Progress> gateways =
            Stream.generate(() -> new Progress(0, 0)).limit(5).toList();
    private long nowMs;

    @Test
    void aDeadOneTrailsWithinAQuarterOfASecondAndNoLongerOnceItIsBack() {
        assertThat(run(1000, 10, 10, 10, 10, 10)).isEmpty();
        assertThat(run(180, 10, 10, DEAD, DEAD, 10)).isEmpty();
        assertThat(run(60, 10, 10, DEAD, DEAD, 10)).containsExactly(2, 3);
        assertThat(gateways).noneMatch(Progress::keepsTrailing);
        assertThat(run(ROUND_MS, 10, 10, 10, DEAD, 10)).containsExactly(3);
    }

    @Test
    void aShortageThatHitsAllUnevenlyMakesNoneTrail() {
        for (int part = 1; part < 50; part++) {
            assertThat(run(40, 5 * part, 6 * part, 8 * part, 10 * part, 14 * part))
                    .isEmpty();
        }
        assertThat(run(5000, 250, 300, 400, 500, 700)).isEmpty();
    }

    @Test
    void norDoesOneThatLetsTheOthersOffForAMoment() {
        run(1000, 300, 300, 300, 300, 300);
        for (int part = 1; part <= 10; part++) {
            int others = 300 - 20 * part;
            assertThat(run(40, others, others, others, others, 300 + 30 * part)).isEmpty();
        }

        assertThat(run(1000, 10, 10, 10, 10, 600)).containsExactly(4);
    }

    @Test
    void oneThatMovesMayBeLaterThanOneThatStands() {
        run(1000, 10, 10, 10, 10, 280); // It stands still until it is that late.
        assertThat(run(1000, 10, 10, 10, 10, 280)).isEmpty();
        assertThat(run(1000, 10, 10, 10, 10, 400)).containsExactly(4);
        assertThat(gateways.get(4).keepsTrailing()).isTrue();
    }

    /** Returns those that have trailed at any cut. */
    private Set<Integer> run(int forMs, int... behindMs) {
        Set<Integer> trailing = new TreeSet<>();
        for (long endMs = nowMs + forMs; nowMs < endMs; ) {
            nowMs += ROUND_MS;
            for (int i = 0; i < gateways.size(); i++) {
                gateways.get(i).reach(1000 * (nowMs - behindMs[i]), millis(nowMs));
            }
            Progress.compare(gateways, 1000 * nowMs, millis(ROUND_MS), millis(nowMs));
            for (int i = 0; i < gateways.size(); i++) {
                if (gateways.get(i).trails()) {
                    trailing.add(i);
                }
            }
        }
        return trailing;
    }
}
