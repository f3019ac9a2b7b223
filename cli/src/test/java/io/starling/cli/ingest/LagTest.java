package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class LagTest {
    private static final long MILLI = 1_000_000;
    private static final TopicPartition FIXES = new TopicPartition("fixes", 0);

    private final Lag lag = new Lag();

    LagTest() {
        lag.track(Set.of(FIXES), 0);
        lag.onLeaders(Map.of(FIXES, new Lag.Leader(0, 1_000_000 * MILLI, false))); // No leader is in doubt here.
    }

    private static Map<TopicPartition, ListOffsetsResultInfo> endAt(long offset) {
        return Map.of(FIXES, new ListOffsetsResultInfo(offset, -1, Optional.of(0)));
    }

    @Test
    void isBehindFromItsStartUntilItHasDoneWhatWasThereAMomentAgo() {
        lag.onOwn(Map.of(FIXES, 0L));
        assertThat(lag.isBehind(0)).isTrue();
        lag.onEnds(endAt(1000), 0, 0);
        lag.onEnds(endAt(1010), 900 * MILLI, 900 * MILLI);
        lag.onEnds(endAt(1020), 1000 * MILLI, 1000 * MILLI);

        lag.onOwn(Map.of(FIXES, 1000L));
        assertThat(lag.isBehind(1000 * MILLI)).isTrue();
        lag.onOwn(Map.of(FIXES, 1010L));
        assertThat(lag.isBehind(1000 * MILLI)).isFalse();
    }

    @Test
    void isBehindWhileTheBrokersAreSilentFromItsStart() {
        var starting = new Lag();
        starting.onFirstQuestion(0);
        assertThat(starting.isBehind(Lag.OTHERS_NANOS - 1)).isFalse();
        assertThat(starting.isBehind(Lag.OTHERS_NANOS)).isTrue();
    }

    @Test
    void aQuietPartitionIsBehindOnlyOnceTheBrokersAreSilent() {
        lag.onOwn(Map.of(FIXES, 7L));
        lag.onEnds(endAt(7), 5000 * MILLI, 5000 * MILLI);

        assertThat(lag.isBehind(5100 * MILLI)).isFalse();
        assertThat(lag.isBehind(5000 * MILLI + Lag.OWN_NANOS)).isTrue();
    }

    @Test
    void aQuestionsWayToDistantBrokersIsNoLagUpToABound() {
        lag.onOwn(Map.of(FIXES, 7L));
        lag.onEnds(endAt(7), 1000 * MILLI, 1200 * MILLI);
        assertThat(lag.isBehind(1349 * MILLI)).isFalse();
        assertThat(lag.isBehind(1350 * MILLI)).isTrue();

        lag.onEnds(endAt(7), 2000 * MILLI, 2020 * MILLI);
        lag.onEnds(endAt(7), 3000 * MILLI, 3200 * MILLI);
        assertThat(lag.isBehind(3310 * MILLI))
                .as("a slow answer is no longer way")
                .isTrue();
    }

    @Test
    void anAnswerThatWasOvertakenTakesNothingBack() {
        lag.onOwn(Map.of(FIXES, 7L));
        lag.onEnds(endAt(7), 1000 * MILLI, 1000 * MILLI);
        lag.onEnds(endAt(6), 500 * MILLI, 1010 * MILLI);

        assertThat(lag.isBehind(1200 * MILLI)).isFalse();
    }

    @Test
    void anotherProcessIsJudgedByItsCommits() {
        lag.onEnds(endAt(7), 0, 0);
        lag.onCommitted(Map.of(FIXES, 6L));
        assertThat(lag.isBehind(1000 * MILLI)).isFalse();
        assertThat(lag.isBehind(Lag.OTHERS_NANOS)).isTrue();
        assertThat(lag.hasReachedFirstEnds()).isFalse();

        lag.onCommitted(Map.of(FIXES, 7L));
        assertThat(lag.hasReachedFirstEnds()).isTrue();
    }
}
