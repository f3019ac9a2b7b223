package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.Beat;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class InflowTest {
    private final Inflow inflow = new Inflow();
    private Advice advice = advice(8, 24);

    @Test
    void reportsThatComeAllThroughARoundLengthenIt() {
        assertThat(roundMillisAfter(round -> List.of(beat(round - 1, 1)))).isEqualTo(24);
    }

    @Test
    void soDoThoseThatTakeTurnsAmongGateways() {
        assertThat(roundMillisAfter(round -> List.of(beat(round - 1, round - 1), beat(1, 1))))
                .isEqualTo(24);
    }

    @Test
    void aCallerWhoAwaitsEachReplyGetsShortRoundsBack() {
        roundMillisAfter(round -> List.of(beat(round - 1, 1)));

        assertThat(roundMillisAfter(round -> List.of(beat(round - 3, round - 4), Beat.getDefaultInstance())))
                .isEqualTo(8);
    }

    @Test
    void troubleDoesNotShortenRounds() {
        roundMillisAfter(round -> List.of(beat(round - 1, 1)));
        inflow.setOverdue(true);

        assertThat(roundMillisAfter(round -> List.of())).isEqualTo(24);
    }

    @Test
    void aLargeClustersRoundIsNotShortened() {
        advice = advice(47, 24);

        assertThat(roundMillisAfter(round -> List.of(beat(round - 1, 1)))).isEqualTo(47);
    }

    private long roundMillisAfter(IntFunction<List<Beat>> beatsOfRound) {
        for (int cut = 0; cut < 100; cut++) {
            long roundNanos = inflow.roundNanos(advice);
            beatsOfRound.apply((int) NANOSECONDS.toMillis(roundNanos)).forEach(inflow::onBeat);
            inflow.onCut(roundNanos, advice);
        }
        return NANOSECONDS.toMillis(inflow.roundNanos(advice));
    }

    private static Beat beat(int firstMillis, int lastMillis) {
        return Beat.newBuilder()
                .setFirstRequestMicros(1000 * firstMillis)
                .setLastRequestMicros(1000 * lastMillis)
                .build();
    }

    private static Advice advice(long roundMillis, long streamingMillis) {
        return Advice.newBuilder()
                .setRoundNanos(MILLISECONDS.toNanos(roundMillis))
                .setStreamingRoundNanos(MILLISECONDS.toNanos(streamingMillis))
                .build();
    }
}
